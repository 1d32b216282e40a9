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

**A small idle worker hardly gained**: 37.6 ms of CPU a second against 41.1, side by side, with a target of 15. Its job's tasks and timers are 22% of that.
Sockets and TLS are about 30%, compilation 19%, and heartbeats and probes 14%, so the next step is fewer messages.
