# Split panes

## Problem

Panes closed only at window ends, and a checkpoint replaces only closed panes. A job whose only window is a day had one pane, so the log held the whole day.
Shorter panes alone do not help: a row of 01:00 that arrives at 23:00 is on time, and its pane would have closed.

## Options

| option | verdict |
| --- | --- |
| A hidden query with a short window | It makes that row late. |
| A durable backup of the open pane, with its block set | Nothing changes for producers. But the store trims by timestamp, which is equal for all blocks of a pane. It also needs a second checkpoint format, with every block ID of the day, and a restore in each kind of assembler. |
| Short panes by each row's own time | A sparse or unsorted batch makes up to 1,440 blocks where it made one. |
| **Short panes by each batch's earliest row, and late blocks for closed ones** | Chosen. A batch has as many blocks as before, and workers already add late rows to the slice in which they arrive. |

A pane is split if it would take half of `max_log_size` at 32 MB/s and exceeds 10 s, which is 18 minutes by default. So Gridwell's jobs are unchanged.

## What had to hold

- **Two attempts at a batch must not both count.** A late attempt waits for the close of the pane that an earlier attempt used, which voids that attempt or makes its response visible.
  So the pane follows the batch's earliest row even if that row is rejected. Otherwise the first attempt could choose a pane that is still open.
- **A repeat no longer yields the same blocks**, so the ledger keeps responses until their window is final, as it does with lateness.
- **A block has rows beyond its pane.** Simulation seed 83 found a table change that took effect before an acknowledged row. A commit's stored panes and a manifest's table version now reach the unsplit pane's end.

A quarter of the simulation's jobs have panes of 250 or 700 ms.

## Open

Only the watermark closes a pane. Unsorted input holds it at the window's start, or moves it to the last pane at once. A ledger command that closes the next pane by the log's size would cover that,
but the watermark must then leave it some panes.
`ForceClose` to the next pane's end could be that command, since it closes no window. It would not help input that spans several windows, whose later blocks no close releases, nor a watermark in the last pane. So it was not built.

That command was later tried from outside, with a `POST /watermark` of one further second after each batch. The job had a daily window and a `max_log_size` of 64 MiB, and each batch 200,000 rows in random order. One run each:

| input | accepted rows |
| --- | --- |
| one day, without these closes | 6.8M of 10M, then 429 |
| one day | all 30M |
| one day, with the watermark in the last pane | 3.2M of 10M, then 429 |
| three days | all 30M, about 600 MB |

So it helps only while the watermark has panes left. In the last case, no close can release the blocks of the later days. They probably passed because each release renews the holder's allowance beyond the limit, which would leave the limit without effect; the log's size was not read.
Every accepted row was counted. A complete fix needs the second option above, a checkpoint of an open pane, so none was made.
