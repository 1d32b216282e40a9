# A third pass over the aggregation, the close and JSON

## Problem

Against Flink, a draining worker should have twice the readings per CPU-second, and the JSON path 60 times. The close of a pane also lies
on the path of every result and recovery. **Both targets are still missed**; the recovery's is met.

| medians of three alternating runs at b6ce42a | Flink | Ridethrough | ratio | target | at 0.1.0 |
| --- | --- | --- | --- | --- | --- |
| drain, readings per CPU-second | 15.6M | 18.5M | 1.18 | 2 | 0.94 |
| JSON, readings per CPU-second | 57,400 | 2.50M | 43.6 | 60 | 42.2 |
| delay after a loss, ms | 3,684 | 751 | 4.9 | 3.5 | 1.94 |

The JSON runs had one half of a 32-core VM with AMD processors and 512 kB of L2 cache a core, and the others ran on the other half at the same time. The figures of 0.1.0 come from
another machine. The recovery's gain is mostly that of [summaries](summaries.md) and the early close.

## Method

As in [worker-cpu.md](worker-cpu.md), a throwaway harness ran all variants in turn in one JVM, each with its own class loader, and with
a worker's JVM options. One pane has 2.5M readings of 1.1M meters in 8 partitions. *Dense* is the comparison's input: 24-bit IDs and 780 rows
a partition in each block. *Random* is Gridwell's: 64-bit IDs and 156 rows. Each figure is the median of one JVM's later panes, in ns a reading,
and includes 2 to 3 ns for the block's checksum. The 32-core VM has Xeons at 2.1 GHz, and had load averages of 6 to 60.
Identical code differed by up to 30% even within a JVM, so only the larger steps mean anything.

## Roofline

| measured on the 32-core VM | ns |
| --- | --- |
| random load from 1 MB / 4 MB / 16 MB | 0.9 / 2.3 / 4.0 |
| random `+=` in the same | 1.8 / 2.7 / 4.5 |
| one cache line of a stream, from 26 MB / 220 MB of arrays | 2.7 / 7.0 |
| widening 8, 16 or 32 bits to a `long`, vectorized | 0.1 to 0.2 |

A reading needs four random loads (two small group keys, the index, the stored key), two additions, and about one streamed line.
That is 10 to 14 ns there, if each array stays in the L2 cache during its pass.

## Changes

Each row adds to the one above. A cell has the aggregation, the close, and the combination of the 8 partials.

| change | 32-core VM, dense | 8-core VM, dense | 8-core VM, random |
| --- | --- | --- | --- |
| before | 39.8, 9.7, 2.9 | 24.2, 5.3, 1.4 | 36.7, 7.4, 2.2 |
| aligned widths, index buckets, a sampled score before the ranking | 33.7, 8.4, 2.8 | 14.5, 3.7, 1.3 | 30.8, 5.2, 1.9 |
| deferred presence flags, packed partials | 24%, 15% and 28% below "before" | 13.7, 3.5, 1.0 | 31.5, 5.0, 1.4 |
| key IDs without copies, one pass for small tables | 29%, 26% and 32% below "before" | | |

On the 8-core VM, five further copies of the third row's code with other parameters took 17.8 to 21.0 ns for dense input, so its gain there may be as little as a quarter.
`operators speed --panes 6`, with 9M meters on that VM, alternated between 48.4, 24.0 and 44.9 ns before and 21.2, 24.4 and 22.6 after; the partials took 8.5, 4.3 and 7.9 against 3.3, 4.0 and 4.4.
The machine's speed varied twofold, and the best runs differ by only 12% and 24%.

| change | how it works | price |
| --- | --- | --- |
| aligned widths | A width above two thirds of 8, 16, 32 or 64 bits is rounded up, and C2 vectorizes both directions. Common bases let adjacent slices unpack as one. The format is unchanged. | 10.0 instead of 8.5 bytes a dense reading, 14.1 instead of 13.6 a random one |
| index buckets | One load gives two entries, and an unsigned minimum selects the match without a branch. | none |
| sampled score | A vectorized pass drops the members below one score, so that the two scalar passes see 8 to 25% of the keys. A group that is left short keeps all its members. | a third pass if groups differ widely |
| deferred flags | Only a sum of 0 sets its flag; the others are derived in one vectorized pass. | that pass, 0.3 ns a key |
| packed partials | Frame of reference instead of the entropy coder, also for a standby's keys. | 5 to 16% more bytes |
| counting absent keys | A distinct count subtracts the absent keys from each group's size if they are fewer. It replaces a pass that was a seventh of the close, and was not timed alone. | none |

## What failed

| idea | aggregation, against its control in the same JVM |
| --- | --- |
| one fused loop that loads, matches and lists pending rows | 44.1 against 37.5: fewer misses overlap |
| no sequential prefetch | 44.1 against 34.0 |
| one pass for each pane, with three times the waiting rows | 34.1 against 34.0 |
| batches of 512 rows | 37.0 against 34.0 |
| 4, 16 and 32 partitions instead of 8 | 40.8, 32.8 and 32.7 against 30.8; the close takes 6.3, 12.3 and 16.2 against 7.7 |
| strings of uneven length compared as six words without a branch | 173 against 187, which is within the noise; removed |

Rejected on paper:

| idea | why not |
| --- | --- |
| Keys and sums in one slot | It streams 38 bytes a key instead of 23 in every pass, and the close must still scatter the sums to dense IDs for backups. With 2.2 readings a key and pane, that costs more than the two loads that it saves. |
| A kernel generated for each plan | The fused loop above is what it would produce, and was slower. The profile is now led by the random accesses themselves. |
| The previous window's cut-offs as a filter | With 200 groups, one of them falls below its hint in most windows, which costs the pass again. |
| Cut-offs shared by a worker's partitions | A partial would depend on the worker that computed it. |

We expected the vectorized unpacking to halve the aggregation. It removed instructions, but most of what the profile had charged to
unpacking was the first touch of the waiting rows, which remains.

## The compiler in a drain

In the second drain, C2 still took a quarter of a worker's CPU. Its log shows hundreds of control methods that had just reached 600 calls.
`cluster start` chooses that threshold where cores are spare, and it saw all cores before the benchmark confined nine JVMs to eight.
In one cluster on a busy machine, with other thresholds for each worker, in ns a reading:

| threshold | C2 | event loop |
| --- | --- | --- |
| 600 | 22, 27 | 75, 86 |
| 5,000 | 14, 15, 16 | 77, 76, 78 |
| 50,000 | 4, 5, 6 | 81, 81, 81 |

The comparison now starts the cluster on the engine's CPUs, as it always did Flink's JVMs, and the launcher then chooses 50,000.
**That changes the measurement and not the product**: by about 15% in that cluster, which is most of the step from 0.94 to 1.18.
It does not favour the recovery: on an 8-core VM that took 1,027, 983 and 958 ms with the high threshold, and 1,014, 943 and 890 with the low one.

## JSON

Parsing was 45% of a gateway. `JsonIntegerScanner` scans a run of integer fields in one loop without calls.

| ns a row, 32-core VM | 7-digit IDs | 19-digit IDs |
| --- | --- | --- |
| before | 193, 195 | 220, 217 |
| with the JVM's default inlining instead, in another JVM | 170 against 207 | 183 against 235 |
| one loop, with a copy of each prefix in its own object | 152, 150 | 169, 162 |
| one loop over the existing prefixes (kept) | 154 | 177 |

Each field's start depends on the length of the one before, which is a chain of about 16 cycles a field.

**The gain did not show in a cluster.** On two different 8-core VMs that also ran the generator, parsing took about 145 ns before and after. The target needs 290 ns for gateway and workers,
and they take 300 and 95. The gateway's profile is flat: parsing 42%, reading the body 15%, encoding 10%, the event loop 9%, collection 8%, hashing the body 5%.
A body of 4.5 MB is zeroed, copied twice, hashed and parsed, each time from outside the L2 cache. Parsing it in chunks as it arrives was not tried.
