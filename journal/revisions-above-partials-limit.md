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

**Not traced.** One simulated worker with a heap of 32 MB, `fan_in: 2`, 12 partitions and three queries still revised four windows a second, and its backfill was as slow.
With the default fan-in, its 2,400 windows took 100 s.
`RevisionFlowControlTest.revisesRoundInDeepMergeTreeWithinDeadline` is expected to fail: with 8 MB and one query, 474 of 1,400 windows are outdated after 5 minutes. It passes with the default fan-in.
On real processes with `fan_in: 2` and three workers of 128 MB, about 1,500 outdated windows were revised within 45 s.
