# A Kafka table diverged from its topic, or stopped for good

**Found by** a model that tested tables, and one that listed the known bugs.

- Key 1,000,001 froze the table without an error, because a refused commit was only logged.
- After partitions were added, a new job gave 58 of 100 meters their old rows.
- A corrupt batch offset skipped changes.
- A wrong clock, a raised `delete.retention.ms` or a missing right hid a compacted deletion.
- A harmless gap, a truncation or a recreated topic stopped the table for good.

**Cause.** Tables had a second reader, without the source's checks, any order among partitions, or a way to replace their rows.

**Fix and cost.** See [the design](../kafka-tables.md).

**Test.** `TableTopicReaderTest`, `TablesIT.loadsATopicAgainThatHasLostMessages`.
