# The upgrade took a trimmed prefix for lost input

Found by a reading of the history, where its test had been deleted.

**Symptom.** With Kafka as the log, a stale start offset made the open windows of a job from 0.1.0 `unavailable`.

**Cause.** `InputUpgrade` declared a record lost after eight reads, about a second, had skipped it. A deposed leader can report an offset
before a trim for longer.

**Fix.** Before a partition's first record, it now asks again for 15 minutes. The log offers no proof that a prefix was trimmed, and 0.1.0
stored no trim offset, so this remains a timeout. A first record that every replica skips is reported that much later.

The deleted test did not fail in 60 runs with other random draws, because its stale reads also stall the cursor. The new one makes only the
range stale.

**Test.** `InputUpgradeTest.doesNotTakeTrimmedPrefixForLossWhileOffsetRangeIsStale`.
