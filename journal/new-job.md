# A new job's first window

## Problem

A job that got millions of keys at once, on workers at half load, had its first result after 3 to 9 s, against the promised 2 s.
With warm workers it took 3.3 and 4.3 s in 2 of 13 runs at 9M meters, and 3.0, 4.7 and 8.9 s at 50M on three cores. After one worker's restart it took 4.8 and 6.5 s.
Young collections of 430 to 760 ms also got workers evicted, so a worker now asks for a failure timeout of 1 s at a job's first input (9588d4d).

## Method

`benchmarks/run new-job` reproduces it. The hardest case restarts every worker just before the job, and gives each 8M keys and half a core:

```sh
RIDETHROUGH_WORKER_JAVA_OPTIONS=-Xmx4g benchmarks/run new-job --meters 50000000 --rate 6000000 --workers 6 --worker-cores 3 \
  --restarted-racks 3,3,3 --warm-up 15s --data-dir /dev/shm
```

The runs had 18 cores of a busy 32-core VM. We sampled each thread's CPU every second, with the collector's log.

| cause | evidence |
| --- | --- |
| Page faults | The heap grows by 650 MB in the first 14 s. Meanwhile a worker spends 0.2 to 0.3 of its half core in the kernel, about half of that in pauses. A first touch costs [3.2 ns a byte](cold-start.md) on these VMs. |
| The optimizing compiler | It takes 0.2 cores, and the event loop gets 0.1. |
| Unused fetches | With one broker, each of six workers fetched [half of the log](replay-speed.md). |

## What each change gained

The first result in seconds, one value for each job. Options alternated within a cluster. `cluster start` gives the low compiler thresholds where cores are spare,
and it does not know that the benchmark confines the workers afterwards. `ridethrough worker` has the JVM's thresholds.

| initial heap | compiler's priority | low thresholds | the JVM's thresholds |
| --- | --- | --- | --- |
| 384 MB | normal | 7.2, 5.3 | 5.1, 5.9 |
| 384 MB | nice 10, but only its first thread | 6.1 | |
| 384 MB | nice 10 | 4.0 | 5.1, 4.1 |
| 2 GB, not touched | nice 10 | | 4.9, 4.1 |
| 1.5 or 2 GB, touched | normal | 3.1 | 3.1, 2.1, 2.3 |
| 1.5 GB, touched | nice 10, but only its first thread | 3.0 | |
| 1.5 or 2 GB, touched | nice 10 | 3.1 | 1.6, 1.9, 1.9 |

With 9M meters and the default initial heap, five jobs at 13M readings/s then took 0.9 to 1.5 s (2ffd2e0), two of them on workers that had all restarted.
Before the changes, at 10M readings/s, a new cluster's first job took 5.6 s and three later ones 1.2 to 1.4 s. Those runs are not a pair: the first also had cold gateways.

## Decisions

| decision | reason |
| --- | --- |
| A worker touches all of its `-Xms` before it is ready, not only 256 MB of old regions | It is the largest gain. |
| The default stays 384 MB | A worker cannot know its jobs when it starts. 2 GB would cost every trial cluster that much memory and 5 s of CPU for each worker. |
| `CompilerPriority` sets the optimizing compiler's threads to nice 10 | With the JVM's thresholds and a touched heap, it won all three pairs. It needs no root, unlike `ThreadPriorityPolicy`. Heaps under 1 GB keep the normal priority, as they were not measured. |
| All compiler threads start with the JVM | One that started later had nice 0. |
| `cluster start` keeps the low thresholds | In one pair of `trade` runs, a warm worker took 87 ns a reading with them and 94 without. |

## A gateway can do the same

One warm-up at 12M readings/s (2ffd2e0) shared its cores with a second benchmark. A gateway grew from 0.9 to 5.3 GB in 15 s, spent up to two cores in the kernel,
and was evicted; one window closed 16 s late. We stopped that run. Its heap's reserve is not touched, and we did not trace what started the growth.

## Not tried

- Touching pages on another thread as the heap grows. The cores are saturated then, so that would only move the same CPU out of the pauses.
- Doubling the key arrays instead of growing them by a quarter. By arithmetic it halves their garbage, and adds about 30% to a worker's state for good.

## Compiling the aggregation first

The warm-up had 10,000 keys, so a restarted worker first met the code for large tables in the job's first window, with its compiler at a low priority.
`AggregationWarmUp` runs two panes of 90,000 keys, with every bit width, until the compilers are idle or 4 s have passed.

All three workers restarted before each job of `new-job`, and the options alternated within a cluster. The first result in seconds, on two 8-core VMs:

| aggregation warm-up | initial heap | first VM | second VM |
| --- | --- | --- | --- |
| no | 384 MB | 4.4, 3.3, 4.3 | 2.1, 1.5, 2.1 |
| no | 1,300 MB, touched | 1.8, 2.3, 3.1 | |
| yes (kept) | 384 MB | 1.2, 1.7, 1.3 | 1.0, 1.1, 1.0 |
| yes | 1,300 MB, touched | 2.1, 3.2, 1.9 | 1.7, 1.3, 1.8 |
| yes | 1,300 MB, not touched | | 2.0, 1.2, 1.2 |

An earlier series of the kept row, with a cluster warm-up of only 10 s, gave **2.35**, 0.9 and 1.0.

We expected the touched heap to win, and had a default of a quarter of the maximum ready. It lowered the first window's load from about 94% to 73%,
but the result was later. The heap still grew by 200 MB, and did so in the last seconds before the close instead of the first ones. So the advice to set `-Xms` is gone.
Page faults remain a quarter of the first window's CPU.

**The hardest case still misses.** With the command under "Method" on an 8-core VM, the workers' three cores are saturated in both windows. The first result took
7.6, 7.3 and 7.5 s. In a later cluster it took 3.0, 5.6 and 6.1 s, alternating with 4.8, 2.7 and 3.9 s on a touched heap of 2 GB.

In `cold-start` on 8-core VMs, the first window of nine new clusters took 0.8 to 1.0 s. One cluster's second window, which also ended a long window, took **2.23 s** although it closed on time. We did not find the cause.

The price is about 3 s of CPU at the start of each worker with a heap of 1 GB or more. The demo and the integration tests skip it.
