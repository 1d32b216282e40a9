# Many equal backfills left no memory for reads

**Found by** a reviewer, on real processes. Twelve backfills on gateways of 128 MB were admitted 334,000 windows, and another job's reads then got 429.

**Cause.** Each job may take 40% of what the others leave. For 12 equal jobs that is 89% of the pool in all.

**Fix.** Backfills and live backlogs also pause once all indexes and pending windows take 75% of the pool. Their minimum shares remain. The rerun admitted 292,800 windows, and served all reads.

**Cost.** A backlog gets 429 sooner while other jobs need over 58% of the pool.

**Test.** `ResultIndexMemoryTest.leavesMemoryForReadsBesideManyEqualBackfills` saw 89% before.
