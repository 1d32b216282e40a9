# A suspended job stayed suspended after its rack returned

**Found by** the independent tester of the workers.

**Cause.** A successor took over only after reading the whole backlog. Flow control paused it until the oldest window finished, which needed the suspended worker, which waited for the move.

**Fix.** If the oldest closed window has paused a worker for 10 s, its successors that have read all they may take over. `PartitionsReady.stalled` marks that, so the partitions are not yet ready and no recovery ends.
A record for suspensions, as the tester proposed, was rejected to keep a rolling upgrade possible. [Other fixes ended that](rolling-upgrade-refused.md), and control records now have version 3.

**Test.** `WorkerMemoryTest.movesPartitionsOfSuspendedJobWhoseBacklogPausesSuccessors`, which timed out before.

**The test was wrong at first.** Its first window could close before a worker had measured the job, and an unrelated change of timing made it do so. It now waits for the suspension.
Its root also had 6 MiB, where the job was suspended again after the moves, and finished only after the test's limit. With 32 MiB for the root, 12 seeds pass, and all time out without the fix.
Still unexplained: in variants with other sizes, a root of 6 MiB was suspended while it held under 2 MB, nearly all of it partials.
