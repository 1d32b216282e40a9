# One watermark that closes many steps suspends a job

Open. A model that tested replay found it, in three of three runs. Commit 00fc8218 fails too.

A backfill with `CUMULATE`, `HOP` and `TUMBLE`, and 30,000 rows in each step, fits workers of 88 MB. One watermark then closes 19 steps.
The workers ask for 85 to 94 MiB and suspend the job, and the first retry waits 30 s instead of 2 s. The results follow.

The cause is not verified. The seal probably expands all open panes into slices in one step.
The long wait means that `JobRunner.hasOverdueWindow` was false at the suspension, probably because the worker had read the manifest before the control topic's close.

`WideCloseTest` is expected to fail. It shows the suspension, but not the long wait.
