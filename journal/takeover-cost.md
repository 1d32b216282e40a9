# What a takeover costs on a loaded worker

## Problem

In `trade`, three workers share two cores at about half load, and one is killed 1 s before a window ends. The first result took
2.0 to 4.0 s with 9M meters, although every checkpoint was under 3 s old. With cores to spare the same loss takes 0.9 s.

## Profile

One survivor's CPU in milliseconds, from the kill until 1.8 s (9M meters) or 4 s (50M) after the window's end, at about 58% load on a busy machine:

| | 9M meters, 3 workers, 10M readings/s | 50M meters, 6 workers, 6M readings/s |
| --- | --- | --- |
| restoring | 180 | 480 |
| folding, its own input included | 484 | 616 |
| closing | 84 | 112 |
| fetching | 296 | 368 |
| compilers | 628 | 524 |
| collector | 180 | 224 |

The event loop had under half of the process's CPU, and needed most of that for the input that it had before the loss.

## Changes

Pairs ran alternately on an idle 32-core VM unless stated, with `trade --modes adaptive --saturation-span 0s --long-window 1m --second-window --worker-cores 2`.

| change | load | delay before (s) | after (s) | verdict |
| --- | --- | --- | --- | --- |
| ec2564a, aba29bc: one snapshot for a window's partials, and no backups for 3 s after a takeover | 30%, 8M/s | 1.22, 1.40, 1.16 | 1.62, 1.25, 1.23 | No gain that we could measure. Kept, as it does less work. In `surge`: 1.04, 0.96, 0.85 against 0.81, 0.82, 0.88. |
| a60cea7: the closed pane and its merges precede the next pane's input | 44%, 13M/s | 2.45, 1.47, 1.78 | 1.29, 2.24, 1.58 | Within the noise. One pair at 54% on a busy machine gave 2.93 and 2.59. Kept. |
| d9572c4: needed key dictionaries precede repeated backups | 58%, 50M meters, busy machine | 24.1, with 400 groups unavailable | 6.1 and 7.9 | Kept. Each of the two later runs also had one of the options below. |
| compiler threads at nice 10 | 58%, busy machine | 2.0, 3.3, 4.0 | 2.96 | No gain here. Later kept for [a new job](new-job.md). |
| `-Xms3g -XX:+AlwaysPreTouch` | the same | the same | 3.63 | Not kept. |
| a CPU cap that falls linearly with load | the same | the same | 2.74 | Not kept. |

The third row was a starvation: partitions whose keys had arrived spent the cap on checkpoints, and the others' keys, which counted as
background work, never found a full bucket. No automated test covers it.

The expected delay in `job status` now counts three rows for each restored key. The decisions to back up do not: a backup cannot shorten the restore.

Two loops of ec2564a were later timed alone, inside `operators availability --meters 1500000 --partitions 8 --rate 333000` with a window of 1 minute.
Each value is the median call for one partition in one JVM, and the versions alternated. Both are kept, although together they save a survivor only about 25 ms.

| loop | before (ms) | after (ms) |
| --- | --- | --- |
| `Snapshot.addOmittedBounds`, with columns by group | 3.09, 2.63, 2.41 | 1.85, 1.74, 1.98 |
| the bound of unlisted members, with `MemberTable.listRunningMaxima` | 1.39, 1.53, 1.30 | 0.54, 0.40, 0.56 |

## Wrong guesses

- **That the CPU cap starved the checkpoints.** A trace of every backup showed that they went out as soon as they were due.
- **That the first change had gained a second.** Single runs on different days gave 2.35 and 1.35 s. The same code took 75 ns a reading on
  the idle VM and 120 on the busy one, which is far more than any of these changes.

## 50M meters

`adaptive` still misses 2 s there: 2.79 s at 36% load (650fdb1), and 2.86 s at 44% with a long window of 40 s. In the second run, a survivor with three quarters of a core
restored its four partitions in 1.1 to 1.2 s. In both, the 10 s windows were exact at once, so the standbys probably had no checkpoint and read the whole open pane again.
`exact` has four times the cap and took 1.31 s. At 12M readings/s and 47% load, `adaptive` took 5.12 s and `exact` 0.95 s (2ffd2e0).
With the fourfold cap, one run of `adaptive` there took 3.06 s at 54% load and sent 0.66 bytes a reading. So the cap explains only part of the miss.
We did not keep that, because the cap is what holds a surge's backups under 10%.

`full` at 3 s costs about 1.4 cores at any rate. On the other modes' four cores it ran at 74% load, and two of its windows took up to 2.2 s without a fault (09c511d).
`--mode-cores` now gives it more cores at the same rate.

## A new job's first window

It has [its own entry](new-job.md). `trade` warms the cluster before each mode, so that no mode starts with a cold worker.

## Not tried

A standby that keeps its dictionary decoded and indexed would save most of the restore, for about 20 more bytes a key.
