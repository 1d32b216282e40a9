# Why a small worker ran 85 ms for a partial of 4 ms

## Problem

With 600 workers, each ran 85 ms during a close, and its CPU time tripled from 0.5 s before the window's end. Twenty of them share 7 vCPUs.

## Method

20 or 25 workers with `-Xmx96m` and TLS, each with 15,000 meters and 3,300 readings/s, ran with 3 brokers and 2 gateways on 8 cores of a busy AMD VM.
The variants of one table ran side by side in one cluster, on five workers or more each, so they had the same noise. Each table is one run, and every result was checked.
A figure is the median worker's thread time in ms. A *close* is the first 800 ms after a window's end. That cluster showed the problem: 67 to 98 ms.

## Cause

**The partial was 2.5% of the event loop's time.** The rest was about 120 wake-ups in a close, at 0.5 ms each. The profile is flat, here and on the fleet, and its largest leaf is the stub of interface calls.
Other processes run between two wake-ups, so we attribute the cost to cold caches. The VM has no hardware counters that could confirm it.

| share of the event loop, in a whole pane | |
| --- | --- |
| reading sockets, with TLS and the wait | 32% |
| the job's tasks, of which reading and aggregating rows is 4% and the early close 2.5% | 17% |
| sending probes and answering them | 12% |
| the job's timers, and statuses | 11% |

The launcher made that worse. It allowed the optimizing compiler (C2) only for TLS and the aggregation, to [save memory](fleet.md#memory).
An excluded method still runs in C1's profiled form until its 5,000th call, and 5,600 of 8,900 compiled methods were in that form.

The CPU time triples before a window's end because the fast probes, the polls of 20 ms and the unbatched reads start there: 13 wake-ups in 100 ms, instead of 3.

| guess | finding |
| --- | --- |
| The close's code stays interpreted. | It was 12% of the samples here, and 4% on the fleet. |
| A worker skips the rows of four other partitions. | Reading all records is 4 to 6%. |
| Backups are due at the close. | About 1%. |

## Compiler options

From 80 to 125 s into the load. *Early* is C1 after 8 calls instead of 256.

| variant | event loop: close, whole pane | C2, whole pane | peak resident, MB |
| --- | --- | --- | --- |
| before | 74, 290 | 29 | 173 |
| early, and C1 without profiles | 56, 228 | 25 | 188 |
| early, and excluded methods leave the profiled form after 30 calls | 56, 218 | 58 | 204 |
| early, and C2 for all code after 600 calls | 39, 148 | 151 | 203 |
| the same after 120 calls | 40, 144 | 158 | 202 |

From 110 to 155 s, with C2 for all code:

| variant | event loop: close, whole pane | C2, whole pane | peak resident, MB |
| --- | --- | --- | --- |
| before | 67, 268 | 15 | 175 |
| C1 after 256 calls | 43, 168 | 104 | 181 |
| C1 after 16 calls | 39, 148 | 102 | 199 |
| a tenth of all thresholds, only for the worker's packages | 42, 159 | 153 | 183 |
| **C1 after 16 calls, and less inlining in both compilers** (kept) | 40, 149 | 89 | 189 |

5686e679 has that row without C2's lower inlining limits, and eab3e9eb adds them. They cut C2's total in the first three minutes from 7.9 to 6.7 s, and cost the event loop 3%.
`operators speed --meters 150000` took 17.7 and 17.2 ns a reading with them, and 18.0 and 17.7 without.

| gain of 5686e679 by itself | before | after |
| --- | --- | --- |
| `shared-hosts` with 40 workers, median delay of three runs, ms: no slow rack, a slow rack, a slow root | 954, 1,174, 1,150 | 888, 798, 856 |
| the event loop in a close with 600 workers, ms, one run each, with the new merge too | 114 | 36 to 57 |

### What it costs

- **C2 takes about 7 s in each JVM, in its first three minutes.** On the fleet, C2 took 40 ms in each close of minutes 3 and 4, and up to 78 ms with running totals. All workers took 41 cores then, against 39.
  A new job's first window took 4.7 and 8.1 s, against 1.2 and 5.0 s.
- **About 14 MB.** The largest of 600 workers had 273 MB, against 252 MB and a target of 256 MB.

### The compiler's priority

We expected nice 10 to keep C2 out of a close. It does so only within a process: each node has its own session, and Linux shares the CPU equally among sessions.

| option | outcome |
| --- | --- |
| C2 after 2,000 calls | 5.6 s instead of 6.7 in the first three minutes, but more at their end, and 7% more in the event loop. It only postpones the work. |
| All C2 threads of a machine on a sixth of its cores (`-Dridethrough.limit-compiler-cores=true`) | On the fleet, C2 fell from 40 to about 25 ms a close. But a collection waits for a preempted compiler thread: the p99 of young collections rose from about 33 to 70 ms, with twice the steal time. On one overloaded machine, the p99 wait for a safepoint rose from 9 to 125 ms. **It is off.** |
| One session for all nodes of a machine | Not tried. It would not help in containers. |
| JDK 25's AOT cache | Not tried. It stores profiles but no compiled code, so C2's work would remain. |

## Fewer wake-ups

| change | event loop: close, whole pane | wake-ups in a pane |
| --- | --- | --- |
| before | 45.0, 162 | 572 |
| While a close is only awaited, poll with the probes and at the early close. Statuses run no step, and wait for the close's end (5a68cd4b). | 44.4, 154 | 540 |
| before, in another run | 45.3, 173 | 487 |
| the same, and timers of 200 and 400 ms between closes | 44.2, 165 | 420 |

We expected a quarter. Most wake-ups are messages, and a timer's step only leaves the caches warm for the next one. **It was reverted.**
It should gain more from 200 workers on, where probes are half as frequent, but that was not measured. It would also give [the measurement of stalls](slow-workers.md) fewer samples.

Batching the input for 20 ms near a close was rejected on paper: it delays the last rows, which the early close waits for.

## What stands in the way

A close still takes about 40 ms for 4 ms of work, in over 100 wake-ups of cold code. Only sharing that code removes the cause.
With the old options and one JVM of 20 [threads](worker-threads.md) on each machine, the event loops took 0.58 cores during a close, against 2.62 with 20 JVMs, and the compilers almost nothing.

The same holds for six large workers at 2M readings/s. In their third minute, under a profiler, each took 43 ms a second in its event loop and 22 in its compilers.
Rows and closes were about 40% of the event loop. All workers are thus about a third of the cluster's CPU time, so no change in them reaches 3M readings per CPU-second.

The aggregation itself was not changed, so neither was the comparison with Flink. In one run of `interfaces --sections shapes`, the workers took 2.7 s for the base, 4.1 s with string keys, and 10.5 s with another partition key.
