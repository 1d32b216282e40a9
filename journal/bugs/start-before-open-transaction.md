# An open transaction moved a source's start back

**Found by** an independent tester of the Kafka connectors. With `start: latest` or a start time, 300 messages from before the start counted.

**Cause.** Offsets were looked up with `READ_COMMITTED`, for which a partition ends at its first open transaction.

**Fix.** They are looked up with `READ_UNCOMMITTED`. That also applies after a truncation, where the same lookup could move a reader back over messages that it had counted.

**Test.** `SourceTopicTest`.
