# The upgrade accepted a replica without its synced end

**Found by** the independent tester of the operator's tools. An input segment of 0.1.0 was truncated or deleted on every replica.
0.1.0 refuses such a directory. The upgrade accepted it, and an exact result had 1,483 of 2,000 rows.

**Cause.** The scan took every short last segment for a torn write, and every missing first segment for a trim. It ignored 0.1.0's [synced ranges](../broker-disk-rollback.md#synced-ranges).

**Fix.** A replica that ends below its synced offset, or whose directory is missing, has a corrupt end. The existing rule then refuses the only replica, or two.
Records above the synced start never count as trimmed.

**Cost.** Accepting a loss also takes deleting `log/synced-ranges`. If that file is lost too, a truncation still looks like a torn write.

**Tests.** `CopyPlanTest.refusesTheOnlyReplicaTruncatedBelowItsSyncedOffset` and the three after it, with a range that 0.1.0 wrote.
