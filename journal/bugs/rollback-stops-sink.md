# A rollback of the upgrade stopped a Kafka sink

**Found by** the independent tester of the operator's tools. After the new release had run once and the copies were restored, the earlier release wrote no result to the topic again.

**Cause.** The sink's position is in the user's Kafka, which no copy includes. [Its new layout](sink-after-restore.md) replaced the old one, and the earlier releases refuse it.

**Fix.** The new layout goes to another consumer group. The old group is read only while the new one has no position, and is never written.

**Rejected option.** The old layout in the old group would be readable, but ahead of the restored log, so the earlier release would skip results.

**Test.** `SinkTopicTest`. In the tester's script, the sink of 37541fa now resumes.
