# A worker updated every job for each job's control record

**Found by** an independent tester of the core, as a lead, and reproduced by a developer. With 36 jobs on saturated cores, many were still recovering five minutes after the last fault.

**Cause.** `WorkerNode.applyClusterState` called `handleJobChange` on all jobs after any change. Each job appends closes and progress reports, so the work grew with the square of their number.
The pause between two applications counts from the start of the first, and so has no effect once one takes longer than the pause. No job was stalled.

**Fix.** `ClusterState.listChangedJobs` omits the jobs for which all new records concerned other jobs. Membership changes, rebalances, submissions, updates, deletions and snapshots still reach all jobs.
The versions that it compares are not stored.

| 36 jobs, nine processes and the load on two cores, six kills, one run each | before | after |
| --- | --- | --- |
| thread dumps of a worker in `handleJobChange` | 77 of 240 | 25 of 240 |
| all jobs exact or final, after the last restart | 13 were not after 300 s, and 11 after 370 s | 191 s |

On four cores the old code took 56 s.

**Test.** `ClusterStateTest.listsOnlyTheJobOfASingleJobRecordAsChanged`.

**Not changed.** Memory measurement was in 9 to 13% of the dumps. It is linear in the number of jobs.
