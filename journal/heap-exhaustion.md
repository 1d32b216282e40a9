# A wrong estimate must not cascade

## Problem

A worker reserves memory by estimates, and each round of testing found estimates that were too low. The JVM then exited, the job's roles moved, and the next worker exited too.
One job with 15,000 small records, which join a text of 20 kB and group by it, ended three of three workers of 96 MB, and all three again after a restart.

Two cases were run on real processes, with three workers of 96 MB, on a machine with a load of about 100 on 32 cores.

- **In a step:** that job. All workers aggregate its block at the same time.
- **In a build:** a ranking of 100,000 rows by 25 expressions, with the build's estimate patched to 0, beside a live job. It runs on the background thread and allocates small objects.

## Options

| option | in a step | in a build, 8 runs |
| --- | --- | --- |
| Exit, as before | 3 exits, and 3 more after a restart | not run |
| Suspend the job in the cluster: the worker appends a control record, and then exits (996324ea) | **3 exits** in each of 4 runs, and none after a restart | not run |
| Drop the job's state when its step throws `OutOfMemoryError` | no exit in 4 runs | **6 exits**, 10 evictions, and 22 suspensions of the live job |
| **The same, and cancel a build when the heap fills** | no exit in 4 runs | no exit, no eviction, no suspension of the live job |

The record comes too late, because a job's step runs on all workers at once. It also needs the log client of a process that is not trusted to continue.
A variant without a last record, in which survivors infer the job from the roles of the dead worker, was not built: it cannot tell this from `kill -9`, and would suspend healthy jobs.

The wrong guess was that the error goes to the thread that allocates most. That holds for a large array, which fails alone. Small objects fill the heap to its last byte,
through many full collections, and after each of them the event loop is due and allocates too. Meanwhile `HeapGuard` took memory from the largest job, which was the innocent one once the other had been suspended, since its build kept running.

So a job with a running build gives way first, its suspension cancels the build, and each boxed value checks for that.

## Why dropping the state is safe

The error can interrupt any allocation, so everything that the step may have changed must be discarded, or the node must halt.

| what a step changes | after the error |
| --- | --- |
| The job's partitions, mergers and copies | Dropped, as after any exception, before another job's step runs. A retry reads the log. |
| The log client, the transport, the task runner | `SharedServiceGuard` turns an error inside one of their calls into one that no job catches. The node halts. |
| The memory pool, the peer monitor, the scheduler | Each change either allocates before it modifies anything, or concerns only this job's entries. |
| A class whose initializer was interrupted | Its next use throws `NoClassDefFoundError`, which halts the node. |

The stack trace cannot tell where the error occurred: HotSpot records one only for the first four.
Outside a job's step, the error halts the node, except in a connection's handler, where it closes that connection.

## Limits

- A node can still exit, if the heap is full of retained state at the moment when shared code allocates. `HeapGuard` acts before that unless one step crosses its margin without failing.
- The job whose step fails may be innocent. So the first retry follows after 2 s, and the delay doubles up to 2 minutes. Each failing retry pauses the worker for a few full collections.

## The seeded check

`RandomLargeJobsIT` draws jobs with up to 30 values, texts of up to 16 kB, tables, twelve shapes of query, late rows and takeovers, and runs them one after another beside a small job.
Its seeds 5 and 6 end workers at 00fc8218, and at 350c3220 seeds 5, 6 and 12 of the first 14 did.

While the fixes were made, about 170 seeds ran on heaps of 96 and 64 MB, and no node exited. All that exhausted the heap, but seed 6, did so through [one block's joined texts](bugs/joined-keys-exhaust-heap.md).
Three of 33 seeds still do so on 64 MB, probably because the JVM's own objects leave no margin for the last copy.

## Cost

A backfill of 200,000 rows in each window, grouped by a text, on three workers of 1 GB. Each figure is the median of five windows, in three alternating runs, at a load of about 120 on 32 cores. The noise exceeds any difference.

| groups | measure | 350c3220 | with the fixes |
| --- | --- | --- | --- |
| 20 | watermark to exact result | 164 to 283 ms | 198 to 244 ms |
| 20 | the workers' busy time | 245 to 424 ms | 297 to 366 ms |
| 200,000 | watermark to exact result | 477 to 822 ms | 602 to 679 ms |
| 200,000 | the workers' busy time | 316 to 485 ms | 359 to 439 ms |

The main job was not timed.
