# A second pass over the CPU of gateways and workers

## Problem

The targets are 333 ns a reading over all nodes, and 32 ns in a draining worker. **Both are still missed.**

## Method

The 32-core VM had a load average of 45 to 125, and identical code differed by 40% between JVMs. So a throwaway harness
loaded each variant with its own class loader, and ran them in turn in one JVM. Each figure is one JVM's median thread
CPU time. The fold had 1.1M meters in 8 partitions, and the gateway had Arrow requests of 25,000 rows. The load inflates
all figures: the same fold takes 22 ns on an idle machine ([worker-cpu.md](worker-cpu.md)) and 32 to 44 here.

## Where a cluster's CPU goes

One run before these changes, on the block store: 3 brokers, 2 gateways, 6 workers, 2M readings/s, seconds 35 to 65 of
the load, with four nodes under async-profiler. Nanoseconds a reading, from each thread's `schedstat`:

| threads | workers | gateways | brokers |
| --- | --- | --- | --- |
| event loops | 178 | 40 | 64 |
| requests | | 117 | |
| transport | 87 | 52 | 94 |
| disk writers | | | 72 |
| compilers | 96 | 19 | 17 |
| collector | 4 | 3 | 6 |

That is about 850 ns. We expected the loops over rows to dominate, and they do not. The fold is 13% of a worker, and reading,
parsing, hashing and encoding are 30% of a gateway: together about 120 ns. Even free kernels would leave over 700.

| cost | roofline, at the prices in [the figures of 0.1.0](first-release-figures.md#stages) | measured |
| --- | --- | --- |
| transport: 13.5 bytes to three stores and one worker | 34 | 233, with heartbeats, backups and Raft |
| request: 32 bytes from a socket, parse, partition, encode | 19 | 117 |
| fold: three random accesses | 13 | about 48 |

## Kept

| change | measured | before | after |
| --- | --- | --- | --- |
| Join neighboring values before filling words; 64-bit values skip the filling | encoding, ns a row | 26.0, 29.1, 29.5 | 20.1, 23.7, 23.7 |
| Copy strings of one length, 8 to 24 bytes, as three words | encoding with string keys, ns a row | 48.7, 42.4, 46.9 | 40.5, 34.3, 44.3 |
| Read bodies through pooled direct buffers of 64 KiB, without TLS | server threads, ns for 32 bytes; three rounds in one JVM | 21.2, 27.8, 30.4 | 23.2, 23.4, 23.0 |
| Prefetch 4,096 index entries before inserting or rehashing them | merging 8 partials with all keys of 3M meters, ms | 440, 392, 427 | 284, 289, 320 |
| the same | merging their distinct count, ms | 356, 346, 330 | 225, 227, 246 |
| Compute the first unfinished window once for each job state | share of a worker's profile | 2.4% | not measured |

The first variant in a JVM also parsed up to 1.7 ns slower with unchanged code, so the first row may overstate its gain by that much.
The pooled buffers lost one round of three. Socket reads were 6% of a gateway's profile, and they now take up to an eighth of the calls.
The prefetch made no consistent difference to a job's first pane.

## What failed

| idea | against its control |
| --- | --- |
| Pending probes as bit masks instead of a compacted list, so that no store address depends on a load | fold 36.5 and 40.1 against 31.6 and 44.2 |
| On top of that, append a batch's new keys at once instead of row by row | first pane 82 and 79 against 62 and 90; the original took 51 and 60 |
| Compare a string's three words in one pass, after a prefetch pass | fold 69, 70, 77 against 71, 67, 71 |
| Size a block's buffer from each column's bit width | encoding 20.8, 24.6, 24.5 against 20.1, 23.7, 23.7 |

## Other inputs

| input | fold | first pane | partials |
| --- | --- | --- | --- |
| 64-bit keys | 44 | 65 | 7.7 |
| one key with half the readings | 44 | 72 | 8.2 |
| string keys | 70 | 127 | 9.7 |

The worst gap was a ranking and a distinct count of meters with `partition_key: feeder_id`. Every key then travels to
the merger, which took about 300 ns a reading of a 10-second window, and now takes about 210. Removing that cost needs a second
partitioning by the ranked column.

Still not tried: keys and sums in one slot, a kernel generated for each plan, byte-aligned columns, a cheaper content
hash (1.6% of a gateway), and other compiler settings.

## Whole clusters

These ran with the first, third and fourth kept change or later, on an 8-core VM that also ran the generator and the checker.
`gridwell --long-window 60s` gave 872,537 readings per CPU-second, with no violation. In a 10-second sample of it, the stores'
disk writers took 195 ns a reading, and all transport threads 294.

So we let batched appends wait 35 ms to share a frame and a sync: the commit "Let batched appends to the block stores share
a frame". These runs of `gridwell --long-window 30s --warm-up 20s` are in order, and had no violation:

| linger | readings per CPU-second | brokers' cores | acknowledgement p99 (ms) | normal delay p99 (ms) |
| --- | --- | --- | --- | --- |
| none | 918,689 | 0.84 | 60 | 833 |
| 35 ms | 1,027,321 | 0.72 | 98 | 959 |
| none | 1,062,511 | 0.71 | 61 | 873 |
| 35 ms | 990,426 | 0.73 | 98 | 847 |

**It was reverted.** The gain is within the noise, and acknowledgements are slower. With half of their appends batched,
`StoreFailoverTest` exceeded its limit of 25 ms, and `StoreClientTest` had 4 unread records at its timeout, which we did not trace.

`new-job --warm-up 15s` has 9M meters at 8M readings/s, and three workers on two cores. The first result, in seconds:

| workers | initial heap | first result |
| --- | --- | --- |
| warm | 384 MB, the default | 0.91 |
| all restarted | 384 MB | **2.57**, 1.65, 1.35 |
| all restarted | 1 GB | 1.86, 1.85 |

One of three jobs on restarted workers missed the 2 s. A larger heap was not clearly better, so the default stays.
