# A sink that had never written stopped after a restart

**Found by** a model that tried to break [the stop without evidence](sink-without-evidence.md), which causes it.

**Symptom.** A job is submitted while its Kafka is down, with an existing topic whose oldest messages have expired. The cluster restarts before the sink's first transaction.
The sink stops with `sink_error` until an operator runs the command that the error names. Nothing is lost.

**Cause.** The log and Kafka are then the same as after the restore of a backup from before that transaction, once Kafka has expired the group and the sink's messages.

| option | verdict |
| --- | --- |
| Continue if the log has no reservation | That restore would continue in a topic whose consumers have discarded results. |
| Continue if the job is younger than Kafka's `offsets.retention.minutes` | **Chosen.** Kafka would still have the group of any writer. |
| Continue if each partition's first message is older than the job | It needs that time too, and producers choose timestamps. |

**Fix.** The plan of a job with a sink stores its submission time, and an update has one already. The sink continues if the job has had the topic for less than half of the retention; the other half is left for clock errors.

**Limits.** It still stops without the right `DescribeConfigs` on the cluster, and for a job that an earlier release submitted. An operator who deletes the group accepts the risk, as with a reset.

**A further attempt.** Continuing whenever the log has no reservation was built. It passes the expected failure in `SinkFeedTest`, but that test's inputs are also those of the restore above, so it was dropped.
A backup's marker cannot tell the two apart, because an unmarked copy starts too. The time of the log's last record cannot either: Kafka may expire the group after the restore.

**Tests.** `SinkSessionTest`, `SinkTopicTest`. The tester's script exits with 0.
