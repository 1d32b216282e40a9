# Where a draining worker's CPU goes

## Problem

Twice Flink's readings per CPU-second leaves a worker 30 ns a reading. **The target is still missed.**

## Profile

Commit 592eae4a, eight processes in the second drain, on a quiet 32-core AMD VM with 512 kB of L2 cache a core. One run gave 18.8M readings per CPU-second under the profiler.

| stage | ns a reading | floor | basis of the floor |
| --- | --- | --- | --- |
| sockets, frames and the log client | 6.8 | 1.5 | one copy of 10 bytes from the kernel |
| checksum, which is also the first read of a block | 1.8 | 0.4 | 10 bytes in the cache |
| copy to the waiting rows | 2.3 | 1 | 9 bytes |
| key lookup and comparison | 14.7 | 6 | two random reads from the L3 cache, and two from L1 |
| addition | 5.1 | 3 | one random write in the L3 cache, and one in L1 |
| close and roll-up | 5.0 | 1.5 | three passes over 8 bytes a key |
| merge; backups | 2.5; 1.5 | 1 | |
| compilers; collector | 6.9; 1.2 | 0 | |
| the rest | 6.7 | 1 | |
| **sum** | **54.5** | **15** | |

The floors are estimates. Alone on that machine, the aggregation takes 15.5 ns with the checksum, and 26 in the drain, so eight workers compete for caches and memory.

## Variants of the aggregation

All variants ran in turn in one JVM, on 1.1M keys in 6 partitions, with 2.5M readings a pane. The first column is the median pane on the quiet VM. The second is the median of five JVMs that ran at once on a busy Intel VM.

| variant | alone | under contention |
| --- | --- | --- |
| before | 15.5, 15.4 | 35.9 |
| batches of 2,048 rows (kept) | 14.9 | 33.4 |
| batches of 512 or 4,096 rows | 16.7 for 512 | 34.8 for 4,096 |
| three times the waiting rows | 15.0 | 33.2, and 31.1 with batches of 2,048 |
| no scan for the addends' magnitude, as if the block's header gave it | 14.9 | |
| loading and matching a bucket in one scalar loop | 17.8 | |
| a bucket's entries in two arrays of 32 bits, for wider vectors | 15.9 | |
| range check and lookup of small keys in one loop | 15.8 | |
| a branch that lists the pending rows | 15.8 | |
| no sequential prefetch | 22.7 | |

More waiting rows take 14 further bytes a key and lengthen a step and a live close, so they were not kept. The magnitude would need a further field in each column for 0.6 ns.
With 6, 12, 24 and 48 partitions, the aggregation took 18.8, 21.2, 19.1 and 19.4 ns in separate JVMs, and the close 3.6, 6.0, 9.4 and 13.4. So tables that fit the L2 cache gain nothing there either.

## The comparison

Two changes are to the measurement and not to the engine. The workers now run as four processes of [two threads](worker-threads.md), as Flink runs four TaskManagers of two slots.
And four drains precede the measured one, which is 2.6 billion readings against Flink's more than 3 billion. The first and the second drain are still reported.
The ratio has not been measured since these changes.
