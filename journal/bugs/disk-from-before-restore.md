# A disk from before a restore overwrote the restored log

**Found by** an independent tester of the operator's tools. After a restore, one broker returned on the disk that it had before. The records that had been acknowledged since the restore were lost.

**Cause.** A restore keeps the cluster's ID and uses Raft's terms and indexes again. The discarded log had the higher term, so it won the election. Only clients compared the terms' random IDs.

**Fix.** Each report between brokers names the term ID at the lower of their commit indexes (`HistoryComparison`). Brokers that differ there ignore each other, as those of different clusters do.
Unless both disks are known to be current, a report counts only once it has been compared. So the old disk is never admitted, and the other two continue.

**Rejected.** Deriving a restored cluster's first term from the clock. The old disk would lose the election, but keep the state that it had applied.

**Test.** `ClusterIdentityTest.diskFromBeforeARestoreOverwritesNothing`, whose four cases fail without the fix.

**Cost.** A start may take one more report interval. If the other two reboot meanwhile, they wait until that directory is deleted (`DiscardedDiskTest.resumesAfterRebootsBesideADiscardedDisk`, expected to fail).
Counting the ignored broker as an empty disk would end that wait, and was not built. A log that cannot be compared is ignored in the same way, and may be the only one with the latest commits.

## The rest of the log

That comparison missed three cases. `DiscardedDiskTest` reproduced the first two.

| case | without the fix | fix |
| --- | --- | --- |
| The disk differs only in an uncommitted entry of a higher term. | It won the election in 3 of 3 seeds, and the library then failed an assertion. | Before its admission, a member drops uncommitted terms that contradict a peer's committed entry (`UncommittedTerms`). |
| Over 1,024 terms follow the backup, so the ID at the shared index is gone. | An unknown ID counted as a match, and the brokers elected a leader with that disk. | An expired ID is a mismatch unless both disks are known to be current. The history has 16,384 terms, about 200 KB at most, so that this is rare for a disk that is merely old. |
| Only one side has a term ID, because the other entry is of format version 1. | A match. | A mismatch: one entry has one ID. |

If neither has an ID, [nothing can be compared](../proof-reverted-brokers.md#a-disk-that-was-discarded-without-term-ids).

**Rejected.**

- Ignoring a peer whose last term is at least our committed term, but lacks that term's ID. An entry can be committed in a later term than its own, so a healthy peer can look like that, and two healthy voters could then ignore each other.
- Dropping every uncommitted term at a start. If two voters do so together, they can undo a commit, and with it the commit of earlier entries.
- Keeping every term's ID. With an election every 150 ms, a snapshot would grow by about 8 MB a day.
