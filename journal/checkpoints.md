# Durable checkpoints

## Problem

No state outlived the raw input. The log held the longest window plus the lateness, and a restart replayed all of it. At 2M readings/s
the default log was full after 41 minutes, and a day needed 2.4 TB for each replica.

## Design

A checkpoint is one operator's exact state in one partition at a pane boundary T. It is a function of the log, so it needs no barrier, and each
partition chooses its own T.

| step | who | what |
| --- | --- | --- |
| write | the primary | stores parts and an index as checksummed objects in `ridethrough.JOB_ID.checkpoints`, which the block stores keep like input |
| report | the primary | reports `CheckpointWritten` once every window up to T is finished, and no revision round can leave out one of its late rows |
| verify | the standby | reads back and decodes the new objects, and reports `CheckpointVerified` |
| release | every node | derives the input floor: for each operator, the earliest *previous* checkpoint of any partition |
| load | any replica | ignores input before T, and loads the parts that a window or a revision lacks |

The control state machine repeats the writer's checks, and refuses a checkpoint with an object below the topic's trim time. So a paused writer cannot
record objects that were deleted meanwhile. An object's name is its hash, so a restored cluster cannot take one from another history.

Only exact rows are stored: the capture selects panes that are exact, and `SegmentCodec` throws for any other segment.

## Options

| question | options | choice |
| --- | --- | --- |
| Who computes it? | the live state; or a background task that adds the log to the last checkpoint | The live state. The other would aggregate every row twice. |
| One T for the job? | a common T, combined up the merge tree; or one for each partition | One for each. A common T must be met exactly by every partition, which a recovering one cannot do. The cost is two reports for each checkpoint. |
| Cumulative or incremental? | | Both. The open slice is rewritten. A closed slice is written once, and later indexes share it, so 96 windows of a day are not rewritten every few minutes. |
| How is an object found and deleted? | a key-value interface in the store; or the timestamp | The timestamp, which the store already selects and trims by. A closed slice has the time at which it becomes final, so it does not hold back the trim. |
| State that overlaps a stored slice | subtract; keep both; discard | Discard the slice, and replay from T. The usual takeover does not need this: the checkpoint becomes the repair of the approximate part. |
| Late rows | deltas for each slice on disk; or one sum in each checkpoint | One sum, which also stays in the heap. It is simple, and small unless most keys are late in most windows. |
| `CUMULATE` with lateness | store each step; or wait until the steps before T are final | Wait. A step of per-meter state is about 40% of its input, so storing steps would gain little. |

## Failures and wrong guesses

- **A partition without rows never became due**, by a rule on its own bytes, and would have held the log. Each checkpoint now reports its input bytes, from which the others estimate the job's.
- **Small operators wrote all the time.** By size alone, a sum for each feeder is due every 9 s, although the per-meter operator holds the log. An operator is now due only if it holds the oldest quarter of the log, or is overdue.
- **A full log refused the input that would have made the next checkpoint due.** After an outage, one interval can fill the log, and releasing it takes two checkpoints. A second one may now follow at the same T.
  I first took this for the cause of a stall in the fault test. It was a real gap, but the stall stayed.
- **The cause of that stall was the gradual release.** A live job's input is released at twice real time, from one longest window before the floor. With a period of an hour, it spent minutes on time without rows. It now skips that time.
- **The first pane was not counted.** The interval restarted when the operator's first window became known, which in a backfill is after its first pane.
- `SourceProgress.floorMillis` means "every earlier row is late", and a table's history is pruned by the same time. Both had read the input floor. They now read `findNonFinalStartMillis`.
- **Two control records for each checkpoint** were 350 a second with 1,000 workers, and delayed the closes in the simulation. A worker now sends all its reports in one record, at most every 20 ms for each worker of the cluster.
- **A `CUMULATE` checkpoint waited in its writer** until its steps were final, so restarts within the lateness kept the log from being trimmed. About eight now wait in the control state.
- **The fault test's anonymous producer got no answer for over a minute**, twice on an overloaded machine, with a log of 64 MiB. A third run passed, and no run recorded the log's size, so the cause is inferred.
  A partition counted only the blocks that it aggregated, while gateways refuse by the stored bytes, which include failed attempts. Workers now poll that size (`LogPressure`). A small log is also released without the gradual lag.
  `FullLogAfterOutageTest` later reproduced such a stall with a live job. After 300 s without workers, anonymous requests were refused for another 85 s without the two changes, and for under 10 s with them.
  The log then shrank at the pace of the gradual release, so the lag was the cause there. After 40 s without a ledger, in which retries filled the log, it was about 30 s against under 15 s.
  The fault test then failed once more, for [another cause](bugs/short-windows-defer-checkpoints.md), which probably explains the first two failures as well.

[Split panes](split-panes.md) and [multiplied partitions](multiplying-partitions.md) have their own entries.

## Evidence

In half of the simulation's seeds, checkpoints are due at every close or every few seconds. `CheckpointTest` covers missing and corrupt copies, the read-back, and lateness.
The planted bugs `input-trimmed-early` and `checkpoint-counted-twice` show that the checks see both kinds of error.

## Measurements

With the interval at a twelfth of the log, 76e6f0a ran `daily-total` once on an idle 32-core Intel machine, with the log in memory and no violation. Checkpoints took 1.72% of the bytes and 2.8% of the busy time, and the log peaked at 10.8 minutes.
The worst delay was 807 ms, and results were exact after at most 24 s. The runs below had a sixteenth, on other machines.

`daily-total` at its full size, once, on a quiet 32-core machine with the log in memory: 9M meters, 5.7 billion readings backfilled at 19.6M/s, 6 workers and 3 brokers. No violation in 1,519 versions.

| field | measured | target |
| --- | --- | --- |
| `log_peak_minutes` | 8.0 | 15 |
| `checkpoint_bytes_percent` | **2.2** | 2 |
| `checkpoint_cpu_percent` | **3.8** | 1 |
| `recovery_delay_max_ms` | 617 | 1,000 |
| `time_to_exact_max_ms` | 5,455 | 60,000 |

- Earlier, a tenth of the meters with `max_log_size: 4GiB` took 3.6% and 10.5%. With all meters, 1.3 billion readings and 3 workers on 8 shared cores, it was 2.2% and 6.1%.
- A profile of such a run had 3.8 s in the checkpoint task: 1.6 s to load after the two faults, 0.9 s to write, 0.7 s to verify, and the rest to plan. A fifth of it was XXH3, which ran too rarely to be compiled.
  CRCs replaced it, two copies went, and the input ratio rose from 64 to 80. Their gains were not measured singly.
- I expected 1.1% of the bytes from that ratio. The log's peak is also lower than two intervals, because another rule came first: a sixteenth of the default log is 39 times the state.
- The rule is now a twelfth (`MIN_INTERVALS_PER_LOG`), which by calculation gives 1.7%, a peak of 10.7 minutes, 7.3 s to exact, and three quarters of the writing and verifying. That still misses the target for CPU.
  Two staggered intervals take 21% of `max_log_size`, below the 25% from which a checkpoint is urgent, and twice that for partitions with little input. Gateways refuse input only above 75%.
  One interval is at most 4.3 minutes at 2M readings/s, so the limit of 5 minutes still bounds replay. With a tenth, two intervals would reach those 25%.
- An earlier full-size run was killed, which I took for a leak in the checker. Its live heap stays near 1.7 GB; the heap was uncapped on a full machine. Set `RUN_JAVA_OPTIONS=-Xmx5g`.

## Not built

- A check that closed slices are smaller than their input. With unique keys and long lateness, they are not.
- Checkpoints do not use the disk reserve of the manifests, so a store with less than 256 MB free takes none.
