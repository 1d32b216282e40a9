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

### Costs that grew with the square of the job count

The 5.5 s above looked like a regression, because release 9f0999b9 had once measured 2.8 s. That was the machine: in the conditions below, the release itself fell behind for good.
A profile of all roles then showed these costs, in ms of CPU a second in one node. They are from one profile before and one after the first five changes, which ran together; the run before had fallen behind, so it overstates the retries.

| cost | change | before | after |
| --- | --- | --- | --- |
| Each job trims once a window, and each reply listed all 600 topics. | The reply has no metadata. Trim times reach clients with their next poll. | voter 45, gateway 27 | 15, 9 |
| A gateway summed all jobs' indexes for each job, four times a second and for each request. | A running total. | 25 | under 4 |
| It hashed each job with each gateway after every control record. | `JobOwnership` caches the result. | 13 | under 4 |
| A worker visited every job at every wake-up. | With many jobs, every 50 ms, and for pending updates after a control record. | 21 | under 4 |
| A voter visited every topic's readers in each step, and a gateway every job. | Sets of the due ones. Each new blob still made all topics due, and now only those that wait for one. | voter 41 | 44 before the second change; not profiled after it |

A quarter of a worker was then periodic passes over its 3,200 partitions, which miss the cache at every object: 43 for measuring memory, 34 for planning backups, 28 for replay and 12 for checkpoints.
From about 30 jobs on, a job with less than 1% of the thread runs them a quarter as often (`PollingRate`). Events that ask for a replay are served at once; those that ask for a backup wait up to 800 ms instead of 200.
A factor for all jobs was simpler, but would have loosened the bounds of a large job beside many small ones. With 100 cursors or more, their timers are checked every 5 to 20 ms.

All changes together, alternately, on five cores of a busy Intel VM whose other cores had a load of about 100. The script is `scale/many-jobs` with 200 jobs at once, 20 s of measured load, no rack loss, and the log in memory.

| build | median delay, s | results seen, of 1,200 | cores under load | before any input | 5 s after the input stopped |
| --- | --- | --- | --- | --- | --- |
| 9f0999b9, one run | 15.7, and never caught up | 29 | 4.62 | 3.62 | 4.57 |
| dc78902d | 4.4, 5.4, 4.9 | 948, 624, 1,200 | 4.64, 4.66, 4.60 | 1.22, 1.30, 1.31 | 2.90, 2.96, 2.81 |
| 32ca3a30 | 2.4, 3.5, 3.0 | 1,200, 1,200, 1,098 | 3.89, 4.07, 4.16 | 0.95, 1.06, 1.07 | 1.88, 1.94, 2.29 |

Results that came more than 3 s after the measured period are missing from the medians, which favours the slower builds. A further run of dc78902d, under the profiler, had 15.7 s. Every result of the two newer builds was right.
**The targets of 1 s and 0.5 cores are missed.** The nodes alone take four of the five cores, which they share with the Python clients, and a worker's event loop ran for only half of each second of a close.

| what remains | ms a second in one node | what would close the gap |
| --- | --- | --- |
| worker: seal, encode and combine each partition | 150, all of it in the close | Fewer partitions: 3 instead of 48 halve a worker. That default also bounds a job's workers and steps, so it was kept. |
| worker: collector | 75 | Fewer objects: a worker holds 600 for each partition. |
| worker: statuses | 40 | One status for all of a worker's idle partitions. They expire after 5 s, so they cannot wait for the close. |
| gateway: ledgers and their timers | 110 | Deadlines instead of a poll every 60 ms. A longer interval would come near the 150 ms that count as a pause. |
| voter: requests, fetches and sockets | 250 | One message for the ticks, barriers and fetches of all jobs. That is a change of the protocol. |

Of the delay, about 0.5 s is the clients' interval of one second between watermarks.
With 100 jobs on 8 cores, one run of the unchanged script had a median of 0.85 s, and 1.01 s with a maximum of 1.7 s after the loss of a rack.

### An idle worker

**A small idle worker hardly gained**: 37.6 ms of CPU a second against 41.1, side by side, with a target of 15. Its job's tasks and timers are 22% of that.
Sockets and TLS are about 30%, compilation 19%, and heartbeats and probes 14%, so the next step is fewer messages.
