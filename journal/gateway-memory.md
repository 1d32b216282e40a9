# Gateway memory

## The problem

Limits counted streams and messages, and each component budgeted against the whole heap. Each row was run once on a shared,
busy machine, with one broker, two gateways, three workers and a live job of 1-second windows. Gateways had 512 MiB unless stated.

| input | at 312b88b | now | the live job's worst delay |
| --- | --- | --- | --- |
| 120 stalled subscribers, ten results of 7 MB | a 1 GiB gateway exits | the live heap grows from 88 to 96 MiB | 0.96 s |
| 1.2M groups with a sink | both gateways exit | 79 messages, 71 MB, 1.2M rows | 0.78 s |
| one HTTP chunk of 600 MiB | the gateway exits | 413 | 0.57 s |
| a top 10,000 of 128-character keys with a sink | nothing is written | 2 messages, 10,000 rows | 0.58 s |

The first row needs subscribers that connect one after another, here 150 ms apart. Connecting together, they shared renderings, and the old gateway survived.

## The pool

Fixed fractions waste memory or add up to more than the heap. First come, first served lets one owner starve the others.
So an owner may hold a share of what the other owners leave: the largest is refused first, and some room remains for a new one.

## Results

| option | outcome |
| --- | --- |
| Reserve each whole rendering | Not built. A result larger than the heap could never be read. |
| Render for each reader | Not built. 1,000 subscribers would render one result 1,000 times. |
| Shared segments that readers pin | Not built. It needs reference counts, and stalled readers fill the cache. |
| **Shared segments of 512 KiB, from which a reader copies 16 KiB** | A blocked reader holds no segment. An evicted one is rendered again from a saved decoder position. |

The copy has a cost: a cached 7 MB result took 62 and 67 ms, against 45 and 47 ms. That is one run each, not alternated; busier runs gave 93 and 133 against 60 and 75 ms.
A sink renders a large result twice, because the first part states `part_count`. It finds a topic's size limit by halving, which needs no further permission.

An idle connection measured 20 KiB, and an idle stream 30 KiB. The first version reserved 96 KiB for every stream, and admitted only 1,481 on 512 MiB.
A stream now reserves its write memory only while it writes.

With 4,000 stalled subscribers on 512 MiB no node exited, but the live job was 11 s late, at a load average near 100. Two likely causes were then removed:
its stream queued for write memory behind the stalled ones, and Linux grew each send buffer to 4 MiB. That was not enough; see [subscribers](subscribers.md).
The smaller send buffer limits one connection to at most 512 KiB for each round trip.

## Chunked bodies

Helidon 4.5 buffers each chunk and each size line whole, also when it discards a body. Its `maxPayloadSize` would still allow 64 MiB
for each connection before any reservation. So a filter decodes the chunks, and leaves only the last, empty one to Helidon.

## Outside the pool

The Kafka log's buffers and the transport's queues have their own limits. Send queues stop at a quarter of the heap, within the 30% that the pool leaves, and a connection stops reading at 1 to 4 MiB.
The ledger's tables had only a count for each job, whatever the heap. They are now counted in the pool, so requests get 429 as they fill it (`LedgerMemoryTest`).
A live job's result index is counted
but never refused, because every gateway must compute the same index. [Its ingest is refused instead.](bugs/results-expire-early.md)
