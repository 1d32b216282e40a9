# A Kafka upgrade that assigned topic IDs counted open windows twice

**Found by** an independent tester of the Kafka connectors. On Kafka 3.9 with ZooKeeper, raising the protocol version turned a count of 3,000 into 5,000.

**Cause.** A Kafka without IDs reports the zero UUID, so the first real ID looked like a new topic.

**Fix.** A change from or to the zero UUID keeps the checkpoints. Entries of ledger format 2 keep their old effect, so that an existing ledger replays to the same state.

**Test.** `SourceStateTest.keepsTheOffsetsWhileKafkaAssignsTheFirstTopicId`.
