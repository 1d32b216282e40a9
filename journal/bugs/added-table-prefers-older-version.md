# An older version outranked a newer one in a Kafka table that an update added

**Found by** a model that fixed Kafka tables, from the code. A test then showed it: a key's version of January, read one batch after that of February, became its row.

**Cause.** A first load applied batch by batch. In a job that has records, each batch can get a later `effective_at`, and `valid_from` orders only the rows that start together.

**Fix.** If an update has added the table and it has `valid_from`, `TableSession` stages its first load, as it does a reload. The tables of a new job load as before, since that job has no record yet.

**Cost.** Not timed. As in a reload, the workers hold the staged rows until the load ends, the status shows no progress, and another gateway starts the load again. Rows that an earlier release has loaded are not repaired.

**Test.** `TableTopicReaderTest`, with a real Kafka and a table in memory, failed before the fix. `TablesIT` runs the staged load on real processes, but does not force two batches.
