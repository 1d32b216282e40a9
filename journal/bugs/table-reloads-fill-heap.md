# Reloading a table suspended its job

**Found by** a model that tested tables. A second load of the same 500,000 rows suspended a job for good (`reload-suspends-job`), as did 30 loads of 200,000 rows beside a daily window (`unchanged-rows-fill-heap`).

**Cause.** Every text was appended to the table's arena. Rows were compared by the offsets of their texts, so each unchanged row became a version. Only a rebuild, which needs twice the table's memory, freed texts.

**Fix.** A row shares each text that equals that of the key's latest row. With `valid_from`, a repeated row replaces the previous repetition once the effective time has passed it.
Where the arena would grow for an existing key, it copies only the texts that rows still have. Versions that no window needs are also dropped during a shard's first read.

**Test.** `TableMemoryTest.doesNotGrowWithUnchangedRows` and `freesReplacedTextsAndKeepsEveryNeededVersion`.

**Cost.** Two comparisons for each rewritten text, and two passes over the keys whenever the arena is full.
