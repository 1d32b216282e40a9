# A draining worker's CPU

## Problem

The target is twice the readings per CPU-second of the hand-written Flink job. That job takes 64 ns a reading on an idle
machine, which leaves 32 ns for a whole worker process. **The target is missed: a worker takes 67 ns.** The first
measurement was 91 to 113 ns, of which only the operators' 37 were explained.

## Profiles

async-profiler on the 8 workers of `versus-flink --comparisons worker_cpu`, on a busy machine, in ns a reading.

| threads | first drain, before 60d9f49 | second drain, at 70f6828 |
| --- | --- | --- |
| event loop | 72 | 47: fold 31, close 7, merge and publish 3, backups 2 |
| compilers | 31 | 5 |
| fetcher | 26 | 11: kernel 4, copy and zeroing 1.5, checksum 0.4, the rest Kafka's client |
| collector | 17 | 2 |
| transport | not recorded | 7, for about 3,000 partials and their acknowledgements |
| whole process | 175 | 74 |

Fetching, transport and merging alone take two thirds of the budget, and the fold takes all of it.

## Changes

Three alternating runs on an idle 32-core VM, in millions of readings per CPU-second:

| commit | first drain | second drain |
| --- | --- | --- |
| 60d9f49 | 9.4, 10.5, 10.0 | 12.3, 12.9, 11.3 |
| 7e14094 | 10.8, 11.0, 11.7 | 13.9, 14.9, 15.0 |
| Flink, between those runs | | 15.6, 15.5, 16.6 |

So of the step from 10.0M to 14.9M, 2.3M comes from measuring the second drain
([why that is fair](flink-comparison.md#equal-warm-ups)) and 2.6M from the engine. The engine's part is these changes, with
the young generation's new options ([cold-start.md](cold-start.md)). They were not timed apart in a cluster.

| commit | change | its own gain |
| --- | --- | --- |
| b1615ed | Blocks are read in place from the fetch buffer. A worker's heap has 16 MB regions, so that a fetch buffer is not humongous, and does not shrink. | Most of the fetcher's 15 ns and the collector's 15 ns between the two profiles above, which also differ in their drain. |
| 70f6828 | One pass over the waiting rows for each large array; rows wait by column. | None that we could measure: `operators speed` gave 32.9 ns after it, and 33 to 34 before. It removed an object for each slice. |
| 12ebb34 | The loops below. | 3.4 ns of 30.5, or 11%. |
| 12ebb34 | The next pane reuses the arrays of a released one. | The operators allocate 3.2 bytes a reading instead of 6.8. Its CPU gain was not measured. |
| 7e14094 | Fetches of 2 MB, two of which fit in a cursor ([kafka-log.md](kafka-log.md#a-cursor-that-catches-up)). | Made for takeovers; not timed in a drain. |

## The fold's loops

Identical code varied by 20% between JVMs. So a throwaway harness loaded every variant in one JVM, each with its own class
loader, and ran them in turn for each pane: one worker's 1.1M meters in 8 partitions. Each row adds to the one above, and
is the mean of six JVMs. Neighbouring rows differ by less than the spread between JVMs.

| variant | fold, ns a reading | range |
| --- | --- | --- |
| 70f6828 | 26.3 | 23.2 to 29.8 |
| prefetch four streams at once; set the presence bit in the loop that adds; vectorize the first probe round | 25.2 | 20.9 to 28.8 |
| reshape three loops that C2 left scalar: two OR reductions, and a loop with two array offsets | 23.8 | 20.1 to 27.3 |
| range-check small keys in a vectorized pass before their lookup | 23.1 | 18.8 to 26.2 |
| unpack three values a load; one unsigned check in the key comparison | 23.5 | 18.9 to 26.3 |
| twice the waiting rows, which is kept only while they take under 16 bytes a key | 22.0 | 18.8 to 25.1 |

JDK 25 does not vectorize a reduction whose loop does nothing else, so each of those loops cost 0.4 ns a row.

## What failed

| idea | fold, against its control in the same JVM |
| --- | --- |
| no prefetch | 38.2 against 34.7 |
| one fold for each pane | 29.5 against 34.7, but 17 more bytes a meter |
| a fused probe loop with fewer instructions | 36.7 against 31.7: fewer misses overlap |
| the same in three loops, with five rounds and then one row at a time | 31.1 against 31.7 |
| 6, 8, 12 and 16 partitions for the same meters | 27.1, 27.1, 26.9 and 26.4, while the close grows from 5.5 to 9.6 |

We expected smaller partitions to win once their arrays fit in L2. They do not, and the profile stays flat.

Rejected on paper:

| idea | why not |
| --- | --- |
| The Vector API | It is an incubator module, and runs as boxed objects until C2 compiles it. A takeover runs cold code, and crowded machines use C1 only. |
| The key inside the index entry, which saves the comparison pass | It is exact only for keys of up to about 38 bits: the comparison's IDs, but not Gridwell's. |
| Byte-aligned columns, which unpack as vectors | About 1.5 more bytes a reading on three replicas, for about 4 ns. |
| Pooled fetch buffers | Kafka's consumer has no setting for its memory pool. Zeroing the buffers takes 0.5 ns a reading, and a buffer that is reused too early would corrupt results. |

Not tried: combining a worker's partials before they are sent, which would save most of the transport and the merge.
