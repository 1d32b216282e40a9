# The pipeline's CPU

## Problem

The baseline took 0.77M readings per CPU-second over all processes, and the target is 3M: two thirds of a core at 2M
readings/s. **The target is missed.** Alternating runs gave a median of 0.97M against the baseline's 0.63M, and one run after a
warm-up gave 1.14M. Later runs and the rooflines are in [the figures of 0.1.0](first-release-figures.md#stages). At 8M readings/s the acknowledgement's p99 was
447 and 585 ms in two runs, against 250; the cause was [the deletion of segments](log-trimming.md#the-trim-was-not-gradual).

## Method

`cluster start --workers 6`, the Gridwell job with its long window shortened to 1 minute, and `ridethrough generate` at
2M readings/s. CPU is read from `/proc` by thread for 60 s, starting 60 to 90 s into the load. Three or four such clusters
ran at once on an otherwise idle 32-core VM, each on 8 cores, sharing one disk. Each row is **one run**, so a difference
under about 10% means little. Profiles are from async-profiler on a busy machine. Figures are percent of one core.

## JVM options

| options | brokers | gateways | workers | sum |
| --- | --- | --- | --- | --- |
| before: G1, default inlining | 96 | 70 | 63 | 229 |
| Parallel collector, fixed young generation, huge pages, less inlining | 88 | 65 | 51 | 204 |
| Serial collector, much less inlining, C2 thresholds 5 to 8 times lower (a) | 78 | 45 | 42 | 165 |
| Serial collector, less inlining, C2 thresholds 20 to 40 times higher (a) | 101 | 58 | 52 | 211 |
| C2 only for our own classes and TLS, low thresholds (a) | 102 | 51 | 54 | 207 |
| C1 only, 3 log partitions, 3 request threads (a) | 77 | 67 | 61 | 205 |
| G1, bounded young generation, huge pages, less inlining | 91 | 66 | 54 | 211 |
| the same with much less inlining and the low thresholds | 90 | 61 | 49 | 200 |
| G1, less inlining, and the read buffers unlinked (below) | 90 | 52 | 51 | 193 |

(a) With one replica fetcher, and on a VM whose memory had already been touched, which flatters these rows
(`cold-start.md`).

Kept: G1, less inlining, a bounded young generation, and the low thresholds where there are cores to spare. Less inlining
took the compiler threads from 48% to 24%. It left the fold at 33 to 34 ns a reading. "Much less" seemed to slow the
parsers of string IDs, in one noisy run, so it was not kept. The Serial collector was no cheaper for brokers once
compared in the same round (89 against 90), and its full collections grow with a worker's state.

One mistake reached the main branch: the launcher derived the young generation's limit from its own choice of heap, so a
worker that the user gave `-Xmx72m` had almost no old generation and thrashed. `bin/ridethrough` now derives it from the
last `-Xmx`.

## Gateways promoted every request body

A gateway's collector took 10% of a core and its process 5 GB, although nothing outlives a request. The collector's log
showed the old generation growing by about 44 MB/s, a little more than the gateway's input. Helidon's `DataReader` is a
linked list of read buffers that never clears a link. Once one node has been promoted, for instance on an idle
connection, that dead node keeps all later ones alive through every young collection.

`ReadBufferChain` cuts the list once per request. The collector fell from 10.0% to 0.6%, and the process from 5.0 to
1.3 GB (the young generation's limit was halved in the same step). It needs reflection on three private fields. The
alternative, closing a connection after some megabytes, would have been visible to clients.

## Parse and encode

| change | gain |
| --- | --- |
| Arrow columns are copied in bulk and range-checked once; single-pane batches skip the pane sort; block boundaries come from a binary search | In profiles, parsing fell from 16 to 9 ns a reading and sorting and packing from 45 to 30. JVM options differed too. |
| One column of all blocks is written before the next | Gathering took 24 ns a reading at 75,000 rows a request and 11 at 25,000, which showed the evictions. It now takes 9 at 25,000, which is within the noise; the larger size was not timed again. |

The request threads as a whole stayed at 26 to 33%. They work on newly allocated arrays, which are never in the cache,
and Helidon reads 8 KiB at a time.

## Brokers

The guess was 240 synced appends a second. Counting the batches in the segment files gave 115 for the input and 21 for
the ledger. Kafka makes five sync calls for each append on each replica: one for the log, and two for each index.

| idea | brokers | decision |
| --- | --- | --- |
| 3 log partitions instead of 6, one replica fetcher | 81 against 88 | Rejected: each worker fetches twice the bytes, and its fetch thread went from 8% to 22%. |
| One replica fetcher, 2 I/O threads, 1 network thread, Serial collector | 83 against 90 | Rejected: it would limit TLS and many-partition clusters for 7% of a core. |
| Linger 150 ms instead of 50, one replica fetcher | 74 against 90; all processes 179 against 200 | Rejected: a producer that waits for each answer could no longer send every 100 ms, and the acknowledgement has only 250 ms. |
| A larger `index.interval.bytes`, so that the indexes are rarely dirty | not run | A fetch reads every batch header since the last index entry, which would be thousands for one-record requests. |
| Overwrite the disk witness in place | not built | The thread takes 2.6% in all. |

Halving the group commits saved only a fifth, so even one commit a second would not reach the target. What remains is
spread thin: about 7,000 thread wake-ups a second in the brokers, and code that runs too rarely to stay in the cache.
Reaching 3M would take a log with fewer syncs and threads per append than Kafka's, which we did not try.

## A frozen broker

With the active controller's rack frozen, a result had taken 7.8 s, of which electing new leaders explains about 3.5.
Clients refreshed their metadata every 3 s, or after a timeout. So each step of a close (input, ledger, seal, result)
could still send to the frozen broker after its replacement, and wait 1 to 2 s. This was inferred from the settings and
from one worker that took over 2.2 s after the others, not traced.

Producers and consumers now refresh every 500 ms. In `rack-loss-all-roles` at 200,000 readings/s, two freezes gave 5.4 and
5.1 s, and two kills 3.8 and 3.7 s. With only the producers changed, on an overloaded machine, three freezes had given 8.4, 2.9
and 6.0 s. The live fetch waits 200 ms instead of 100, which offsets the extra requests of an idle worker.
