# The pipeline's rooflines, and three times the readings for each core

## Problem

The targets were 3M readings per CPU-second over all nodes (333 ns a reading), and 24M readings/s on one machine through a rack loss.
**Both are missed.** Over a whole 5-minute window the nodes now take 435 ns, and [a rack loss at 24M/s](#24m-readings-a-second) is not survived on a disk.

## Method

The 32-core VM was shared, and unchanged threads varied by a quarter between runs. So two builds ran side by side on one 8-core VM, each as a
cluster of 6 workers at 2M readings/s with 30 s long windows, and with the JVM options of 32 cores. Thread times are from `schedstat`,
95 to 155 s into the load. No oracle checked these runs. Each pair ran on three VMs, and a cell has one value for each.

Three clusters on one VM all fell behind for good. So did 4 of 36 clusters in pairs, one of them on the code before these changes, which leaves some pairs with fewer values.
In that state the stores are idle, Raft takes three to five times its usual CPU, and nothing is acknowledged. Storing the late rows of the backlog through Raft
probably keeps the producers late. **That was not traced or fixed.**

## Rooflines

A pass over memory that has left the cache costs 0.22 ns a byte ([measured](copies-of-a-reading.md#what-a-copy-costs)), not the 0.09 that we had assumed.
A message with its wake-up costs 50 to 100 µs. Loopback TCP and syncs have [their earlier prices](first-release-figures.md#stages).
The measured column is the last minute of a `gridwell` run at a48acf0, on five Intel cores of the busy 32-core VM, in ns a reading.

| stage | unavoidable work | roofline | before | now |
| --- | --- | --- | --- | --- |
| gateway requests | receive 32 bytes, hash, partition, write 14 | 25 | 122 | 84 |
| gateway loop | send 14 bytes three times | 13 | 58 | 46 |
| store loops | receive 14 bytes three times, and send them once | 18 | 90, with Raft's transport | 51 |
| store writes | three copies to the page cache, and 60 syncs a second | 30 | 38 | 26 |
| Raft and its journal | 20 entries a second, with 60 syncs and 200 messages | 15 | 42 | 43, with its transport |
| worker loops | receive 14 bytes, and three random accesses | 20 | 171 | 120 |
| compilers | | 0 | not comparable | 32 |
| collectors, scrub, and the benchmark's requests for `/metrics` | | 0 | 58 | 37 |
| sum | | 121 | 579 without compilers | 439 |

The "before" column is the second half of a run with 60 s windows at fcb9443. The workers' gain includes the faster aggregation of the same period.
That whole run gave 2.30M readings per CPU-second with no violation, and a delay p99 of 923 ms on its five cores. What remains is flat: apart from the
aggregation, no item exceeds 12 ns. About 4,000 wake-ups a second are left, and about 400 cold bytes a reading.

## Gains

All nodes without compilation, in ns a reading:

| change | before | after |
| --- | --- | --- |
| [Sockets on the event loop](sockets-on-the-event-loop.md) | 672, 749 | 593, 611 |
| [Fewer copies of a request](copies-of-a-reading.md) | 670, 557 | 629, 557 |
| [Frames and pushes in parts](copies-of-a-reading.md) | 659, 582, 503 | 637, 612, 508 |
| [Grouped appends](grouped-appends.md) | 681, 645, 501 | 664, 596, 475 |
| Fewer Raft answers, `-XX:-ZProactive`, and one poller for virtual threads | 531 | 506 |
| No step after a heartbeat, no hedges on an idle ledger, rarer memory checks, and a prefetch | 505, 479, 479 | 479, 464, 473 |

The workers' loops and collectors differ by up to 25 ns between identical builds, so the linked entries give the affected threads alone.
In a broker older than three minutes, ZGC's proactive collections had taken 13 to 19 ns. The poller option alone took the request threads from 96 to 89.

## What failed

| option | result |
| --- | --- |
| C2 only for the row loops, C1 for the rest | Compilation fell by 20 to 35 ns, and the rest rose by 120 to 180. |
| No C2 for a worker's rare code (JSON, HTTP, streams, planning of backups and merges) | After five minutes 462 and 406 ns, against 459 and 411. |
| Half the inlining, with compact headers | The workers' C2 fell by up to a third, and the loops rose by as much. |
| C1 after 15 calls | About 5 ns less, and a much more expensive first minute. |
| G1 or the parallel collector in brokers | 22 to 26 ns less, with median pauses of 5 to 7 ms. But the longest were 310 to 480 ms, and 150 ms starts an election. |
| Pooled buffers | [No gain](copies-of-a-reading.md#what-a-copy-costs). |

Not tried: the AOT cache, which holds no compiled code in JDK 25; several workers in one process, which would compile once instead of six times;
and rarer pushes, estimated at 3 ns.

On a VM whose host has not yet backed the memory, the page cache's growth raised the store writes from 24 to 215 ns. `O_DIRECT` or dropping old
segments from the cache would avoid that, but every replay would then read the disk, also on machines that have the memory. We left it.

## Three commits

`benchmarks/run gridwell --long-window 30s --warm-up 20s`, in turn on the idle 32-core VM, after up to 84 GiB of its memory had been written once.
The baseline has no warm-up option, which overstates the gain against it. No run had a violation.

| commit | readings per CPU-second | delay p99 (ms) | acknowledgement p99 (ms) |
| --- | --- | --- | --- |
| 5b456c6, the baseline | 452,250; 382,677; 452,728 | 1,121; 1,153; 1,187 | 448, 513, 551 |
| 312b88b, the release | 820,906; 824,402; 843,526 | 729, 688, 690 | 96, 99, 97 |
| c1550ce | 1,307,190; 1,310,044; 1,149,425 | 701, 679, 725 | 31, 31, 47 |

The ratio of the medians to the release is 1.59. b3e0f81 had 1.28 on another day, so these changes gain only about a quarter here:
the runs end about 80 s into the first load, while the compilers are still busy. With 60 s windows and 40 s of warm-up, one run of d061b18 gave 2,182,215 and 651 ms.

`rack-loss-all-roles --rate 4000000 --long-window 20s --losses 8` at 23d929f, on an 8-core VM, had no violation, a slowest acknowledgement of 495 ms, and delays of
751 to 1,233 ms after the losses.

## 24M readings a second

`rack-loss-all-roles --rate 24000000 --workers 12 --long-window 20s --warm-up 20s --losses 1` on the 32-core VM. The loss is silent. We stopped each run after
about 220 s, so none has a report. Delays are those of the 10 s ranking.

| commit | log | before the loss | after it |
| --- | --- | --- | --- |
| d061b18 | on disk, on a new VM | Up to 40 s late. The CPUs waited 1,224 s for the host, probably while it backed 1 GB of page cache a second. | Up to 45 s. |
| d061b18 | in `/dev/shm` | 0.7 to 0.9 s | At most 2.4 s, and exact after 18 s. Then 0.6 to 0.8 s for 100 s with the rack down. |
| c1550ce | on disk, memory written before | 0.6 to 0.7 s | **6.4 s, and then growing to 50 s**, because ingest fell behind. |

CPU is not the limit: everything took 12 to 14 of the 32 cores, and the nodes about 9. The three copies write 1 GB/s to one disk, which takes 1.8 GB/s and had 80 GB free.
So the log's storage is the likely limit, but **the last run was not traced**, and its commit differs too.

The second run never ended, because the single-threaded oracle fell behind, and the rack returns only after it. The oracle now regenerates batches on other threads.

A fourth run (f6d9208, in `/dev/shm`, seed 91023) **is invalid, so the cause is still unknown**. A killed Kafka run had left 61 GB in `/dev/shm`, and we stopped
this one after about 90 s, when less than 3 GB of memory was available. The ranking took 0.7 and 1.0 s, and then 4.6 and 4.0 s at the two closes
around and after the loss. The log's own peak was about 34 GB in samples 5 s apart, with 20 s windows and only about 20 s of outage.

Alone on the machine and with the log in `/dev/shm`, b2432c6 passed every check. The loss took 3.75 s, of which 3.2 s came after the close, and nothing grew. That was not traced.

## Two runs on one machine

At f6d9208, `rack-loss` ran on 16 cores of the 32-core VM. The other 16 ran `gridwell`, and then the Kafka source at 8M readings/s. All shared one disk, with at least 40 GB free.

| run | outcome |
| --- | --- |
| `gridwell --seed 91021` | 1.99M readings per CPU-second, a delay p99 of 1,179 ms, and acknowledgements of up to 1,091 ms. |
| `rack-loss --seed 91020` | 15 of 20 losses were within 1 s. Four took 1,224 to 1,681 ms beside `gridwell`. The last took 4,441 ms beside the Kafka run, with a close delay of 3,584 ms. |
| `rack-loss-all-roles --losses 6 --long-window 20s --warm-up 30s --source kafka --kafka-data-dir /dev/shm --seed 91022` | It used 12 to 15 of its 16 cores, and was killed after five losses, before its final checks and its report. They took 8,697, 1,123, 874, 1,332 and 1,201 ms, and the returns 7,029, 4,190, 2,820, 746 and 834 ms. |

No run printed a violation. The slow acknowledgements suggest that the runs delayed each other at the disk, but that was not traced.
