# A sink that had never written stops after a restart

**Found by** a model that tried to break [the stop without evidence](sink-without-evidence.md), which causes it. **Open.**

**Symptom.** A job is submitted while its Kafka is down, with an existing topic whose oldest messages have expired. The cluster restarts before the sink's first transaction.
The sink stops with `sink_error` until an operator runs the command that the error names. Nothing is lost.

**Cause.** The log and Kafka are then the same as after the restore of a backup from before that transaction, once Kafka has expired the group and the sink's messages.

| option | why not |
| --- | --- |
| Continue if the log has no reservation | That restore would continue in a topic whose consumers have discarded results. |
| Continue if the job is younger than Kafka's `offsets.retention.minutes` | It is right, and the fix to try next. But the log does not store when a job was submitted, and reading the setting needs a further ACL. |
| Continue if each partition's first message is older than the job | It needs that time too, and producers choose timestamps. |

**Change.** The error no longer claims that Kafka has deleted a position.

**Test.** `SinkFeedTest.startsInATopicWithDeletedMessagesAfterARestartBeforeItsFirstTransaction`, which is expected to fail.
