# A suspended job stayed suspended after its rack returned

**Found by** the independent tester of the workers.

**Cause.** A successor took over only after reading the whole backlog. Flow control paused it until the oldest window finished, which needed the suspended worker, which waited for the move.

**Fix.** If the oldest closed window has paused a worker for 10 s, its successors that have read all they may take over. `PartitionsReady.stalled` marks that, so the partitions are not yet ready and no recovery ends.
A record for suspensions, as the tester proposed, was rejected to keep a rolling upgrade possible. [Other fixes ended that](rolling-upgrade-refused.md), and control records now have version 3.

**Test.** `WorkerMemoryTest.movesPartitionsOfSuspendedJobWhoseBacklogPausesSuccessors`, which timed out before.
