# The revision interval doubles while the watermark does not advance

**Found by** the independent testers of bounds and of durability. With 1 s panes and a 1 s interval, revisions came every 2 s after a minute, and every 8 s after 8 minutes. **It is not fixed.**

**Cause.** A late row's position is a millisecond of the oldest open pane, and each revision uses one. `LateInputTable` doubles the interval for each sixteenth that is used, so that they never run out.

**What a fix needs.** A counter apart from event time. Positions are compared with times in blocks, manifests, the ledger, the control topic and backups, so all those formats would change. That was not attempted.
Doubling later would pass the testers' scripts, but only postpones the fault. Letting positions pass the pane's end would leave acknowledged rows out of a longer window's first result.

**Test.** `RevisionIntervalTest`, which is expected to fail.
