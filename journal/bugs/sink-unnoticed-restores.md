# A sink continued after two kinds of restore

**Found by** a model that tested the operator's tools.

**Symptom.** A restored job continued in a topic that its resubmission had written. A restored backup of 37541fa stopped its sink, which resumed once the log had grown. Both topics kept discarded values.

**Cause.** The resubmission had another consumer group. The old position has no time, and was compared with the log anew in each session.

**Fix.** The successor, or the session that first sees the conflict, stores a reservation that no log has. See [the design](../sink-topic-content.md).

**Test.** `SinkTopicTest.marksOnlyTheTopicThatACancelledJobHasWritten`. A log that passes the old position before any session reaches Kafka needed [a further fix](sink-restore-past-old-position.md).

**Cost.** A job's first session in a topic lists the offsets of the cancelled jobs, in one batch.
