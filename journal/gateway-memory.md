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

## One large request

A reservation was clamped to three quarters of the owner's share, so the largest requests were [admitted whatever they needed](bugs/large-request-ends-gateways.md).

| option | outcome |
| --- | --- |
| 413 beyond the clamp | Not built. On 512 MiB that is 63 to 127 MB, so a plain body of 64 MiB would be refused. |
| The excess in a second owner | Not built. It lowers the first owner's limit below what the request holds there, so every small request would wait. |
| Reserve the bound from the body's line count | Not built. `ingest` probes a route with 4 MiB of blank lines, which would take the whole pool. |
| **The parser reports its rows; one large request at a time is an owner of its own** | Small requests keep their share of the remainder. 413 depends only on the heap, so equal gateways agree. |

The limit is 75% of the pool, because the two caches may keep the rest. Each shape below was cut by a tenth until a gateway of 512 MiB took it (one run, load average about 130). No node exited.

| CSV records | largest accepted | its time | time of the first 413, for 63 MiB or 7.9M records |
| --- | --- | --- | --- |
| two columns, one window | 5.76M | 0.7 s | 0.6 s |
| each in its own window; the same, late | 620,000 | 4.3 s; 2.4 s | 1.0 s; 0.5 s |
| invalid; late, valid and invalid in turn | 3.78M | 4.3 s; 4.9 s | 0.7 s; 0.6 s |
| 22 columns | 762,000 | 0.9 s | 0.6 s |
| texts of 30 bytes | 1.70M | 0.7 s | 0.4 s |
| texts of 1,000 bytes | all 63 MiB | 0.5 s | none |

The cost: 2M records in as many windows, or 6M invalid ones, happened to fit an idle gateway, and now get 413.

## More windows than the index holds

One record can have any number of hopping windows, so [9 KB ended a gateway](bugs/hopping-windows-end-gateways.md).

| option | outcome |
| --- | --- |
| Reserve a batch's windows at admission | Not built, though it was the plan. The producer that holds open windows must be served, so the same records in 365 requests would pass. `ingest` and Kafka sources cannot split a refused batch, so they would never get their data in. |
| A smaller index | Not built. It only moves the limit. |
| Close in steps | Not built. The close decides which records are late, and `POST /watermark` waits for it. |
| **Seal in steps** | Workers compute only sealed windows, and already take manifests of any range. No record is refused, and no format changes. |

A step is at most half of the room, and less beside other backlogs, because another gateway may be sealing another job. A step of over 2% of the pool follows a read barrier, since the index of a
starting gateway is empty. `unavailable` versions now stop at 80% of what other indexes leave: they cannot expire, and with the exact results they could have taken 1.6 times the pool.

Since forecasts no longer protect the heap, they could be made less strict: a backfill's holder ignores other jobs' open windows, and a `watermark_delay` that fits the job's share is no backlog.
Revisions are not paced, so [late records are refused instead](bugs/late-windows-end-gateways.md).

In one run of the reported case, the job paused at 734,000 windows after a minute, and stayed there after its gateway was killed and restarted. Beside it, another job took 1M records from `ingest`, and became exact.
A shorter retention resumed it; the run ended at about 1.46M of the 4.2M windows. With every step forced down to one window for each query, 100 seeds of the simulation had 3,672 limited steps and no violation.

Neither change has a cost above the noise. These are medians in ms, of three alternating runs of whole builds, with one broker, at a load average of 76 to 96:

| build | 100 records | 100,000 | 2M | from a close to its result |
| --- | --- | --- | --- | --- |
| 350c3220 | 25, 21, 19 | 35, 35, 30 | 321, 337, 389 | 50, 63, 67 |
| with both | 16, 16, 25 | 29, 26, 37 | 327, 280, 367 | 56, 50, 58 |

## Outside the pool

The Kafka log's buffers and the transport's queues have their own limits. Send queues stop at a quarter of the heap, within the 30% that the pool leaves, and a connection stops reading at 1 to 4 MiB.
The ledger's tables had only a count for each job, whatever the heap. They are now counted in the pool, so requests get 429 as they fill it (`LedgerMemoryTest`).
A live job's result index is counted
but never refused, because every gateway must compute the same index. [Its ingest is refused instead.](bugs/results-expire-early.md)
