# Above the partials limit, a revision round finished one window at a time

**Found by** an independent tester of the revision fixes, by reading.

**Symptom.** One request added a late record to each of 3,000 windows with 400 groups, after a restart of the only worker (`-Xmx512m`, 12 log partitions).
Four windows were revised a second, and 1,907 were still outdated after 5 minutes. In the simulation it also happens without a restart, once the cache is too small.

**Cause.** The first partitions to be replayed filled the limit with partials, and out of order, because the cache evicts slices during a scan.
Above the limit every partition read and emitted only the oldest window, so each window took its own scans and its own progress record.

**Fix.** Above the limit a partition continues, but in order, until it has added its share of half the limit. Only then is it restricted to the oldest window.
The same run took 33 s.

**Failed attempt.** A share of all retained bytes for each partition changed nothing: every partition had filled its share with other windows.

**Cost.** Revision partials may take 12% of a job's free memory instead of 8%, and 48 MB instead of 32 MB.

**Test.** `RevisionFlowControlTest.revisesRoundAbovePartialsLimitWithinDeadline`.

## Deep merge trees

With `fan_in: 2`, 12 partitions and a simulated heap of 8 MB, about three windows finished a second: only the oldest window passed, once for each progress record.
The first guess, the first change below, gained almost nothing by itself. A trace of the deliveries showed the other two causes.

| changes, in `revisesRoundInDeepMergeTreeWithinDeadline` | 1,400 windows |
| --- | --- |
| none | 474 left after 300 s |
| 1. Each merger has a share of the limit, which the output of lower levels had filled. | 401 left after 300 s |
| 1, and 2. A round is always emitted in order. Partitions had emitted whatever they had cached. | 153 s |
| 2, and 3. A lane is ordered by window. A refused batch of a fast input had blocked older windows. | 176 s |
| all three | 49 to 56 s |

**Cost.** A worker with several mergers may hold up to twice the backlog limit.
