# A running total with over 8 unfinished steps had no backup

**Found by** the design of [cumulative windows](../cumulative-windows.md), which left it open.

**Symptom.** While one worker replayed for over 8 steps, the loss of another left the following steps without any result until its replay had ended.

**Cause.** A partition merges its emitted steps once more than 8 are unfinished. A standby could not emit those steps again from the merged slice, so the primary did not send it.

**Fix.** The primary sends it. The standby restores it for the later steps, and computes the steps that end inside it in a second state, by replay (`SkippedWindowReplay`).
Those steps have their result from the former primary's partials already, unless their merger is lost too.

**Cost.** Until those steps are finished, the partition holds its keys twice, and aggregates their panes twice. Such slices now take backup traffic, within the cap.

**Tests.** `WindowOperatorTest.backsUpCumulativeWindowWithMoreUnfinishedSteps` and `UnfinishedStepsBackupTest` failed before.
