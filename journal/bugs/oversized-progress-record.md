# A round's progress exceeded one log record

**Found by** the independent tester of the guards, from the code. The simulation confirmed it with a `RevisionProgress` of 1,678,023 bytes, which the log refuses with an exception on the root's event loop.

**Cause.** Every progress record repeated all finished ranges of all queries.

**Fix.** It has only the windows that are not reported yet, and at most 8,192 ranges. These are all records of the two topics:

| record | bound |
| --- | --- |
| `JobProgress`, `RevisionProgress`, and the results topic's progress and finalization | now 8,192 ranges; the rest follows in the next record |
| `PanesLost` | now 8,192 ranges, and the first 4,096 of a partition |
| `LateRecordsSealed` | 32 arrivals of 256 ranges |
| `JobSubmitted`, `JobUpdated` | refused by size before the append |
| `JobClosed`, `PartitionsReady` | one number for each of at most 4,096 partitions |
| snapshots of both topics, candidates | split |
| node records, deletions, ticks, barriers | a node's identity, or one number for each query |

**Test.** `RevisionBacklogTest.reportsProgressOfRoundThatExceedsOneRecord`. No test reaches the limits of finalization and `PanesLost`.
