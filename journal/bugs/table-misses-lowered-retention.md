# A briefly lowered `delete.retention.ms` hides a deletion from a table's load (open)

**Found by** a model that fixed Kafka tables, from the code, and then shown on a real Kafka. A load reads a row. The retention goes from a day to 1 ms, Kafka removes the row and its tombstone, and the retention goes back. The loaded table keeps the row, without an error.

**Cause.** `CompactionCheck` reads the setting only at the start and the end of the load, and so skips the second pass.

**Not fixed.** Always making that pass [could fail forever](../kafka-tables.md#missed-deletions-without-a-clock) on a topic that is always being cleaned. Reading the setting more often only shortens the interval.

**Test.** `TableTopicReaderTest.repeatsALoadDuringWhichTheDeleteRetentionIsLoweredAndRaisedAgain` is expected to fail.
