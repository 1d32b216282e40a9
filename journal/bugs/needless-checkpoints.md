# Five-minute windows got checkpoints that they did not need

## How it showed

With [600 workers](../fleet.md#after-the-redesign-of-backups-and-takeovers), the control topic grew by about 30 records a second after the first surge and loss, in waves of a minute.
Each worker then read 8 to 15 KB/s of it, against 0.1 KB/s before and at 9f0999b9, and was about twice as busy between closes. The records' types were not logged.
That they were reports of checkpoints is inferred from their rate, which is near the limit of `CheckpointReporter`, and from the code.

## Cause

A window of at most 10 minutes gets checkpoints only if its input would exceed `max_log_size`. A partition estimated that from all bytes that it had read, over the event time that it had sealed live.

- Just after a window's start, the bytes of the open pane doubled the estimate.
- After a takeover, the replay of up to 5 minutes was divided by 10 s.

One partition's checkpoint enables those of all others, since the log is trimmed only when all have one. So the main job wrote them after any loss, although its log was at most half full.

## Fix

`SealedInput` counts the bytes and the event time of the same panes, live or replayed. `CheckpointTest` has a window at 72% of the limit, which got a checkpoint before, and one at 131%, which still gets it.
With 600 workers, [the control traffic was then gone](../fleet.md#with-the-fix).

A first version counted only the time of panes with rows. Readings that all arrive at the start of a minute then looked 60 times too dense.
