# A source never read again once its topic returned after a substitute

**Found by** an independent tester of the Kafka connectors. Kafka started once on an empty directory, where the topic was created, and then on its own directory again.

**Cause.** The ledger ignored the ID of a replaced topic for good, to guard against readers with old metadata.

**Fix.** It keeps the checkpoints of the last 8 replaced topics, in format 3, and resumes them. A reader confirms a changed ID with a new request first. If the checkpoints are
gone, `source_error` says so.

**Test.** `SourceStateTest.resumesATopicThatReturnsAfterASubstitute`.
