# One watermark that closes many steps suspends a job

Open. A model that tested replay found it, in three of three runs. Commit 00fc8218 fails too.

A backfill with `CUMULATE`, `HOP` and `TUMBLE`, and 30,000 rows in each step, fits workers of 88 MB. One watermark then closes 19 steps.
The workers ask for 85 to 94 MiB and suspend the job, and the first retry waits 30 s instead of 2 s. The results follow.

In the test, each partition has sealed the whole backlog when it is suspended, and holds no open pane. The slices of its `HOP` or `CUMULATE` then take up to 390 kB with the dictionary, and the reserve for a step is 2.5 times that.
Open panes can be dropped and read again, but sealed slices cannot, and nothing limits how many one manifest seals. A fix must seal a backlog in parts, or make such slices expendable; neither was tried.
The long wait means that `JobRunner.hasOverdueWindow` was false at the suspension, probably because the worker had read the manifest before the control topic's close.

`WideCloseTest` is expected to fail. It shows the suspension, but not the long wait.
