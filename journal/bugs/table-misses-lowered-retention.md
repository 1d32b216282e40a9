# A briefly lowered `delete.retention.ms` hid a deletion from a table's load

**Found by** a model that fixed Kafka tables, from the code, and then shown on a real Kafka. A load reads a row. The retention goes from a day to 1 ms, Kafka removes the row and its tombstone, and the retention goes back. The loaded table keeps the row, without an error.

**Cause.** `CompactionCheck` read the setting only at the start and the end of the load, and so skipped the second pass.

**Fix.** Every load with a gap makes that pass, and no setting or clock is read. [The design](../kafka-tables.md#missed-deletions-without-a-clock) says why that ends on a topic that is always being cleaned.

**Cost.** A compacted topic is fetched twice, though parsed once. A cleaning or a change of leader during the first load repeats it.

**Tests.** `TableTopicReaderTest`, `TableTopicFaultTest`.
