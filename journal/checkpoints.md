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

[Split panes](split-panes.md) and [multiplied partitions](multiplying-partitions.md) have their own entries.

## Evidence

In half of the simulation's seeds, checkpoints are due at every close or every few seconds. `CheckpointTest` covers missing and corrupt copies, the read-back, and lateness.
The planted bugs `input-trimmed-early` and `checkpoint-counted-twice` show that the checks see both kinds of error.

## Measurements

`daily-total` has not completed at its full size. Both runs below shared a 32-core machine with a load of over 100, so their times are pessimistic.

| run | outcome |
| --- | --- |
| 900,000 meters at 400,000 readings/s, 465M backfilled, 3 workers, `max_log_size: 4GiB`, no warm-up | No violation in 662 versions. The log peaked at 6.0 minutes, the rack delayed results by 759 ms, and exact results took at most 4.5 s. Checkpoints took 3.6% of the bytes and 10.5% of the CPU time, which misses the targets of 2% and 1%. |
| 9M meters at 2M readings/s, a backfill of at least 1.5 billion, 1 broker | It went live with delays of about 600 ms. The checker's process was killed before the faults, probably for lack of memory, so there is no report. The data directory held 5.3 GB some minutes later. |

In the first run, the small log made the 2,128 checkpoints due early, and planning polled every operator ten times a second. Planning now follows changes of the job. Its gain has not been measured.

## Not built

- A check that closed slices are smaller than their input. With unique keys and long lateness, they are not.
- Checkpoints do not use the disk reserve of the manifests, so a store with less than 256 MB free takes none.
