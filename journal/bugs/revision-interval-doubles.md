# The revision interval doubled while the watermark did not advance

**Found by** the independent testers of bounds and of durability. With 1 s panes and a 1 s interval, revisions came every 2 s after a minute, and every 8 s after 8 minutes.

**Cause.** A late row's position was a millisecond of the oldest open pane, and each revision used one. The interval doubled for each sixteenth that was used, so that they never ran out.

**Rejected.** Doubling later only postpones the fault. Letting positions pass the pane's end would leave acknowledged rows out of a longer window's first result.

**Fix.** The pane's last millisecond has any number of *steps* (`LatePosition`). A position without a step is stored as before, and ledger entries before version 3 still double the interval.
The doubling had also bounded three tables, so each needed another bound:

- All steps share one series, and a block has its step in the upper half of its sequence field. So the manifests do not grow.
- A worker merges the steps that every remaining revision counts. Two readers may have merged different steps, so an operator replaces its copy of that millisecond at each revision.
- The ledger merges the arrivals that are over 1,024 steps old.

**Test.** `RevisionIntervalTest`, which failed before. No seed of the simulation runs long enough to reach a step. With a temporary change that starts steps at once, 1,000 seeds checked 83,950 revisions without a violation.

**Cost.** Once steps are in use, each revision copies the late state of that millisecond.

## An upgraded ledger whose positions had run out

**Found by** an independent tester of the fix. Each window that becomes final also uses a position, so commit 37541fa could reach the pane's last millisecond, for example after an update had removed a query of 1 s windows.
Such a job got no revision until its next close, and the upgrade did not change that.

**Cause.** Steps started only on entering the last millisecond.

**Fix.** From version 3 on, that position and its unsealed arrivals count as step 1. Their blocks keep step 0, which precedes every step.

**Test.** `LateInputTableTest`, which failed before.
