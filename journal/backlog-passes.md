# A backlog is read in passes that fit

## The problem

Five scripts showed jobs that fitted their workers, and never recovered from a backlog. Each had its own cause, and one thing in common: what a worker held
at once followed the backlog and not the pool, and a retry repeated the attempt that had failed.

## The rules

1. **A pass is bounded by the pool.** An assembler keeps 8 open panes, and all further ones take at most a quarter of the pool (`OpenPaneLimit`). It used to be 16 MB for each partition, whatever the heap.
2. **What can be read again is dropped before a suspension:** open panes by halves, the keys that no segment has, and cached steps of a `CUMULATE`, which are merged (`StepMerger`).
3. **A retry needs less than the attempt that failed** (`PassPolicy`). `SEQUENTIAL` starts live processing at the oldest unfinished window, so replay needs no second state, and runs no hedge.
   `MINIMAL` also waits at each window's end until the window is finished. The job returns to `CONCURRENT` once it has caught up, or at a retry after memory was freed.

None changes what a pane contains: dropped panes take the path that unordered input already took, and a manifest still verifies each.

## Options

| option | outcome |
| --- | --- |
| Read the manifest first, and seal each pane as it completes | Not built. It saves the repeated fetches, but needs partial seals, and does not help while the panes are open. |
| Answer 429 to a producer that leads too far | Not built. The log has room for that input, and live readings cannot wait. |
| Replay a few partitions at a time | Not built. No window finishes until all partitions have been read, so the partials pile up instead. |
| Always retry sequentially | Rejected. After workers are added, live windows should come first again. |
| Retry every first suspension after 2 s | Built, and `HeapGuardTest` failed: without a backlog, a smaller policy gains nothing. The early retry needs a closed, unfinished window. |
| Rules 1 to 3, with `MINIMAL` only limiting the open panes | On pools that the steady state fills to 95%, 6 of 32 generated backlogs never recovered. A worker ran ahead of a slower one, and kept up to 8 steps of a `CUMULATE` apart. |
| **The same, with the pause at each window, and a check at each new pane** | 1 of 48 at 95%, and none of 48 at 85%. The last release failed 11 of the first 16 at 95%. |

The first version of `ResourcePressureTest` sized the pools from the measured reservation, and failed for two reasons that were the test's: row buffers grow only in a catch-up, which matters
in a pool of 500 kB, and the room for a step doubles once a partition exceeds an eighth of the pool, so a smaller pool needs more. It now applies the manual's rule.

Small passes also exposed a livelock, in `RevisionFlowControlTest`. A revision pass ended, the cache evicted its panes, and the next pass read them again, so none reached the late rows
further on. Passes for revisions now continue where the last one ended, and start again only at the end.

A pass still holds blocks that wait for their commit, up to an eighth of the pool. That is why the manual asks for a sixth to be free.

## Cost

The machine was shared, and each figure is from one run.

- Each pass fetches the log from its first pane to its manifest, so the fetched bytes grow with the square of a backlog that has only one manifest. 800 windows of 100,000 keys on heaps of 128 MB took at most 11 s.
- In a sequential retry, live windows have no result until the backlog is read. With 5M meters, 75 of 104 MiB in use and an outage of 30 s, all windows were exact about 20 s after the workers' return.
- A job that fits with room to spare runs none of this, except a sum over its open panes when it opens one.

## The main job on full heaps

The job ran scaled down: 1.5M readings/s, long windows of 60 s, and three workers of 128 MB, whose pools have 104 MiB. It was not run at 8M readings/s.
An extra producer held the watermark for 70 s, and later all workers were killed for about 75 s. Each row is one run at 936cae88, at a load of 55 to 120 on 32 cores.

| meters | steady state | exact again after the lag | after the outage | suspensions, on all workers |
| --- | --- | --- | --- | --- |
| 3M | 64 MiB | 82 s | 33 s | 12 |
| 3.5M | 70 MiB | 59 s | 27 s | 9 |
| 4M | never reached: suspended from the start, also under `MINIMAL` | | | |

In the first two, no node exited, the job ended as `running`, and the checker found no violation in 1.3 billion readings. Live windows were `unavailable` meanwhile.
The first showed that [cursors exceeded their budget](bugs/cursors-exceed-read-budget.md). With 48 log partitions and long windows of 30 s, the outage took 54 s and one suspension before that fix, and 32 s and none after it, in one run each.
No run reached an `OutOfMemoryError`, although the live heap was once 120 of 124 MiB.
