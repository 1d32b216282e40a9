# An interrupted load of a table kept a deleted row

**Found by** a model that read the load's proof while it fixed [another bug](table-loads-deleted-row-from-follower.md). A model that tested the connectors found it too, on real processes.

**Symptom.** Kafka removed a row and its tombstone during a first load, and the reader was replaced before its second pass. The table kept the row, without an error.

**Cause.** The successor resumed at the stored offsets, met no further gap, and finished. Nothing stored that the earlier gaps were unproven.

**Fix.** An interrupted first load of a compacted topic starts again. Storing whether it has passed a gap would have changed the ledger's format.

**Cost.** Such a load now restarts also if no gap lies ahead.

**Test.** `CompactedTableLoadTest.repeatsAnInterruptedLoadOfACompactedTopic` failed before.
