# A disk from before a restore overwrote the restored log

**Found by** an independent tester of the operator's tools. After a restore, one broker returned on the disk that it had before. The records that had been acknowledged since the restore were lost.

**Cause.** A restore keeps the cluster's ID and uses Raft's terms and indexes again. The discarded log had the higher term, so it won the election. Only clients compared the terms' random IDs.

**Fix.** Each report between brokers names the term ID at the lower of their commit indexes (`HistoryComparison`). Brokers that differ there ignore each other, as those of different clusters do.
Unless both disks are known to be current, a report counts only once it has been compared. So the old disk is never admitted, and the other two continue.

**Rejected.** Deriving a restored cluster's first term from the clock. The old disk would lose the election, but keep the state that it had applied.

**Test.** `ClusterIdentityTest.diskFromBeforeARestoreOverwritesNothing`, whose four cases fail without the fix.

**Cost.** A start may take one more report interval. If the other two reboot meanwhile, they wait until that directory is deleted.

**Limit.** By the code, the comparison misses a disk that diverged only in entries that it did not know as committed, or before the last 1,024 terms, or under an earlier release.
