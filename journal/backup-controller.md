# The backup controller

## Problem

Each operator instance needs the cheapest frequency and completeness that still gives a usable result
within 2 s if its rack dies at the worst moment.

## Options

| option | verdict |
| --- | --- |
| A fixed interval (`fixed_interval`) | Built as a baseline. It pays all through a window for a result that matters only at its end, and takes no notice of a surge. |
| A fixed divergence (`fixed_divergence`), as in the approximate-backup literature | Built as a baseline. Four times the input gives four times the backups. |
| Solving for an interval from the rates | Not built. The right interval shrinks towards the window's end, so one number is wrong for most of it. |
| **Asking at each pane whether waiting for the next would be too late** | Chosen. It compares the time that replay would need with the time left. Backups then come at geometrically shorter distances from the window's end, and not at all where replay is fast enough. |

The same ratio orders the work under the [cap](backup-cap.md). Both baselines are measured in `surge`, in
[the benchmarks](../docs/benchmarks.md).

## What each input gains

Each row switches one input off with `backup.ignored_inputs`, which commit 9f0999b9 was the last release to have: `benchmarks/run trade --modes adaptive --saturation-span 0s
--long-window 2m --second-window --worker-cores 2 --rate 3000000 --warm-up 120s --set 'backup.ignored_inputs=[NAME]'`, at
34a6390. Each is one run with one loss, on its own 8-core VM, at about 28% load. The VMs differ in speed, so the delays and
differences under a tenth mean little.

| input switched off | replaced by | bytes a reading | backups' share of busy time | delay after the loss |
| --- | --- | --- | --- | --- |
| none | | 0.342 | 23% | 1,824 ms |
| window phase | always the last pane; no omitted keys | 0.694 | 36% | 1,393 ms |
| replay speed | no replay | 0.524 | 42% | 1,535 ms |
| error budget | exact values | 0.457 | 17% | 1,020 ms |
| position | no time for mergers | 0.348 | 24% | 1,394 ms |
| rate ratio | 1 | 0.329 | 22% | 1,639 ms |

- The window's phase halves the bytes, and the replay speed saves a third.
- The error budget saves a quarter of the bytes, but costs CPU: rounding and selecting are slower than copying.
- Position and rate ratio gain nothing measurable on this job. It has one merge level, and the feeder sums that the rate
  ratio backs up at every pane are small. `BackupControllerTest` shows the cases in which each changes the decision.
- Fan-in shows in availability, not in cost. In `fan-in` at 1M readings/s, switching it off left 943 groups unavailable with
  20 partitions restored and 1,989 with all 200, against none with it.

A first attempt put the three workers on one core at 2.5M readings/s. At over 70% load they evicted each other, and
results came up to 59 s late, so those runs say nothing about the inputs.

## Leaving keys out of a checkpoint

The checkpoint of the open pane was most of Gridwell's backup traffic (see the first wrong guess). Late in the pane, a light key can no
longer reach the 10-second ranking. Its size for 9M meters, by how much of the pane has passed:

| readings/s | all keys, exact | all keys, rounded | 80% | 83% | 86% | 93% |
| --- | --- | --- | --- | --- | --- | --- |
| 8M | | | 5.1 to 6.0 MB | 2.5 | 1.3 | 0.9 |
| 2M | 16.6 MB | 6.1 to 6.8 | | 4.5 to 4.9 | 3.0 to 3.4 | 1.6 |

No group was unavailable at 8M/s. At 2M/s and 93%, 1 of 200 was: with two readings a key, one more reading can lift any key to the top.
So keys are left out only from 6 rows a key. Such a checkpoint is useless to the long windows, so it is taken only while they have time
to read that pane again.

By itself this saved nothing in `trade`: 0.276 bytes a reading before, and 0.277 after. Checkpoints were sent as soon as they were due,
which is too early to leave keys out. It pays only together with the [cap's reserve](backup-cap.md#the-burst-went-to-the-wrong-backups).

## Wrong guesses

- **That the long windows would dominate the cost.** They are nearly free: a heavy-key backup late in the window is 0.6 MB
  for 9M meters. What costs is the checkpoint of the open pane for the 10-second windows, once catching up is too slow. A
  meter has two or three readings in that pane, so no key can be left out. A checkpoint is then 6.5 MB against 16.6 MB exact,
  and is taken about once a pane. This is why the byte ratios in `trade` miss their targets.
- **That a backup is cheap beside a replay.** Encoding costs 11 to 35 ns a key, and folding 35 to 50 ns a reading. With a few
  readings for each key, the two are of the same order.
- **That any backup is better than none.** With 50M meters the dictionary is 450 MB, and takes minutes under the cap. Until
  it has arrived, the controller has paid for keys and recovers no faster than `mode: none`.
