# The upgrade took a trimmed prefix for lost input

Found by a reading of the history, where its test had been deleted.

**Symptom.** With Kafka as the log, a stale start offset made the open windows of a job from 0.1.0 `unavailable`.

**Cause.** `InputUpgrade` declared a record lost after eight reads, about a second, had skipped it. A deposed leader can report an offset
before a trim for longer.

**Fix.** It accepts only an offset range that includes the marker that it has just appended, which a deposed leader lacks, and waits for one without a timeout.
A first fix only asked again for 15 minutes. That wait remains for a first record that the current leader claims and every read skips.

The deleted test did not fail in 60 runs with other random draws, because its stale reads also stall the cursor. The new one makes only the
range stale.

**Test.** `InputUpgradeTest.doesNotTakeTrimmedPrefixForLossWhileOffsetRangeIsStale` and `waitsWithoutATimeoutWhileADeposedLeaderReportsTheOffsetRange`.
