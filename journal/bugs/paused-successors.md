# A suspended job stayed suspended after its rack returned

**Found by** the independent tester of the workers.

**Cause.** A successor took over only after reading the whole backlog. Flow control paused it until the oldest window finished, which needed the suspended worker, which waited for the move.

**Fix.** If the oldest closed window has paused a worker for 10 s, its successors that have read all they may take over. `PartitionsReady.stalled` marks that, so the partitions are not yet ready and no recovery ends.
A record for suspensions, as the tester proposed, was rejected to keep a rolling upgrade possible. [Other fixes ended that](rolling-upgrade-refused.md), and control records now have version 3.

**Test.** `WorkerMemoryTest.movesPartitionsOfSuspendedJobWhoseBacklogPausesSuccessors`, which timed out before.

**The test was wrong at first.** Its first window could close before a worker had measured the job, and an unrelated change of timing made it do so. It now waits for the suspension.
Its root also had 6 MiB, where the job was suspended again after the moves, and finished only after the test's limit. With 32 MiB for the root, 12 seeds pass, and all time out without the fix.

## A root that only just fits

That case took up to 574 s. A partition of 1 MB reserves 2.5 MB more for its next step, and a merge of the oldest window asked for its temporary memory on top, although the two never run together.
Each suspension then doubled the retry delay, even if the retry had finished dozens of windows.

**Fix.** Merges and inline builds may use the step's reserve. That alone left 10 of 20 seeds with a further suspension, and one over 5 minutes. So a suspension after progress is retried after 2 s. 40 seeds now end within 119 s.

**Test.** `WorkerMemoryTest.finishesBacklogWithinFiveMinutesOnRootThatOnlyJustFits`. Its seed 20 fails without the second change.
