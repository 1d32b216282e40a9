# A worker runs only what is due

## Problem

Every wake-up polled every task and timer of every job. With 200 small jobs, three workers were saturated even without input: nearly half went into timers, mostly memory measurements and status reports, and the rest into polls.

## Design

A task without work sleeps until its deadline or an event of its job: a change, a message, a record on one of its cursors, a callback, or work by another of its tasks.
Memory is measured only after an event. From about 30 jobs on, further rules apply, and the first to any number:

| rule | without it |
| --- | --- |
| Timers are a task with the weight of background work. | The first version ran all due timers before each batch of steps. On a slow machine they were due again at once, took half of the thread, and results were 18 s late. |
| Tasks run in the order of their creation, for up to 18 ms each. | Fair queueing interleaves all closes, so all finish at the end. |
| Only a silent primary is hedged, not a late one. | On five cores, a worker took a peer's lateness for one job as lateness for all 200, duplicated them, and the cluster collapsed into evictions (`ManyJobsTest`). |
| A job without work for 2 s plans every 2 s, and reports its status every 3.5 s. | Each worker took 0.4 cores without input. |

The first version found new records by reading one ahead. The simulation charges a record's cost when it is read, so that hid the load from the backup controller, and two tests failed. Cursors now have `mayHaveRecord`.

## Result

200 jobs of three queries and 100 rows/s on three workers, with C1 only. These are single runs on a shared, heavily loaded machine; the last two had priority on 14 cores.

| | workers' cores before any input | under load | median delay, s |
| --- | --- | --- | --- |
| before | 2.67 | saturated | 4.0 |
| with deadlines and timers as a task | 1.20 | 1.58 | 2.0 |
| with closes in order, dormant jobs, and the gateways' own deadlines | 0.32 | 1.53 | 1.07 |

Live jobs whose input had just stopped took 0.75 cores. The run on five cores, for which the targets of 1 s and 0.5 cores are set, has no valid result since the hedging rule: the machine was overloaded.

### On five cores

The same 200 jobs, with all nodes and the clients on five cores of a busy Intel VM. Each row is one run. **The targets are missed with the default of 48 partitions.**

| build | partitions | median delay, s | workers' cores: before any input, under load, after the input stopped |
| --- | --- | --- | --- |
| 592eae4a | 48 | 1.98 | 0.54, 1.66, 0.85 |
| 592eae4a, an hour later | 48 | 12.3, with evictions | 0.66, 1.96, not measured |
| shortly after 592eae4a | 3 | 1.38 | 0.19, 0.85, 0.32 |
| fdfefbd3 | 48 | 5.49 | 0.56, 1.85, 1.0 |

Gateways and brokers took another 2.3 to 2.7 cores under load, and about 0.9 after it. In the later runs of both commits, all three roles took 11 to 23% more than in the first, which saturated the five cores. So the machine had become slower, and only the second and the last row are comparable.
Three further runs [collapsed into evictions](bugs/short-stalls-evict-busy-workers.md).
A worker's cost follows its 3,200 partitions, each of which seals, encodes and reports by itself, and windows keep closing without input.
Sorting the tasks was a tenth of the event loop, and now uses cached keys. Running a dormant job's maintenance every 2 s showed no gain, and was not kept.

### An idle worker

**A small idle worker hardly gained**: 37.6 ms of CPU a second against 41.1, side by side, with a target of 15. Its job's tasks and timers are 22% of that.
Sockets and TLS are about 30%, compilation 19%, and heartbeats and probes 14%, so the next step is fewer messages.
