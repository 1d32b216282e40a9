# A truncation before the first read skipped messages

**Found by** a model that tested the Kafka connectors. A job had started at offset 100. Kafka lost the offsets from 50, and new messages passed 100. The job counted 50 of 100.

**Cause.** An offset from a lookup had no leader epoch, so Kafka could not report a divergence. The same held after a reset, and once retention had emptied a partition.

**Fix.** The ledger stores the leader's epoch at the lookup, with a flag. The flag is needed because followers learn an epoch only from its messages: after an ordinary change of leader in an idle partition, Kafka reports a divergence that ends at or after the offset (`Partition.readRecords`). That is no loss.

**Test.** `SourceCursorTest.pausesBeforeTheFirstMessageOnlyIfAnEarlierOffsetIsLost`, `SourceStateTest.storesTheLeaderEpochOfEachOffsetThatWasLookedUp`.
