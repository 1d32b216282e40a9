# A sink continued when it could not tell what it had written

**Found by** a review of the fault model.

**Symptom.** Once Kafka had deleted the consumer group and the last messages, a transaction could repeat, and a restore went unnoticed.

**Cause.** [The cases cannot be told apart](../proof-sink-without-evidence.md), and the sink chose to continue.

**Fix.** It stops with `sink_error` if a partition has deleted messages and none of the job, and either the last commit is unknown or the gateway started after the topic was named. Resetting the consumer group, which leaves an offset without metadata, accepts the risk, so no setting was needed.

**Test.** `SinkFeedTest.stopsWithoutEvidenceOfTheLastTransactionOrOfARestore`, `SinkTopicTest.reportsDeletedMessagesUntilAnOperatorResetsTheGroup`.

**Cost.** A cluster that was stopped for longer than Kafka's retention needs that command.
