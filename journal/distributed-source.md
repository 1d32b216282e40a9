# A source on all gateways

## Problem

[One gateway read the whole topic](kafka-source.md), one batch at a time: about 600,000 readings/s, at twice the CPU of HTTP. Each batch took a metadata
request, a request for the end offsets, a checkpoint, and then a commit. A silent gateway held every window until its eviction after 2 s.

## Options

Only the chosen ones were built.

| question | option | outcome |
| --- | --- | --- |
| exactly once | several copies of the old reader, each with its own checkpoint | Keeps two round trips, and a successor must first read the same ranges again. |
| | **the offsets travel in the commit, which applies only if the checkpoints are unchanged** | Chosen. Manifests made it possible, since an ignored commit's blocks never count. The repeated read, the hash of every message and the cancelled IDs are gone. |
| who reads | a consumer group | A rebalance takes seconds, and needs a permission that users did not have to grant so far. |
| | leases in the ledger | A takeover would need a write first. |
| | **a fixed order for each partition, probes, and a report timeout** | Chosen. Being wrong costs only a conflict. |
| the watermark | in the commit | Every close would wait for rows that belong to the next window to be synced. |
| | by the clock, once a partition has been read to its end | As fast as HTTP, but a producer that stalls for 0.5 s would lose its backlog. |
| | **in reports, capped by the earliest uncommitted row** | Chosen. A successor restores the event time from the checkpoint, since it has not read the reported rows yet. |
| idle partitions | the ledger moves them with the topic's time | They would go on moving after their reader died. |
| | **the reader takes the topic's time from the ledger, and then fetches** | Chosen. The source follows the clock only while all partitions do, or a load into an empty topic would close windows through another gateway's partitions. |
| parallelism | several readers in a gateway | More fetches and smaller blocks, also for an idle job. |
| | **one reader, which parses a large fetch on the common pool while the last batch commits** | Chosen. |
| the client | `KafkaConsumer` | It allocates a record, its headers and a copy of each value, and decompresses a message of any size before a deserializer sees it. |
| | **Kafka's `NetworkClient`, and a cursor over the decompressed stream** | Chosen. It uses Kafka's internal classes, as the log's client does. A fetch also returns the end offsets and checks the topic's ID and the leader epoch. |

A reader whose rows another has committed would find them late. So a gateway checks the checkpoints before it stores anything, rejections included. Two readers
that both pass that check can list an invalid message twice.

A new gateway gets its partitions only after its first report, so that loading Kafka's classes holds no window.

## Memory

A value above 16 MiB is skipped in the stream, as are keys and headers of any size. Responses are reserved before the client allocates them, because a
fetch's limits exempt its first batch. `KafkaMessagesIT` sends a value and a key of 90% of the heap each. The text and the offset of a row are not kept: the
few rejected rows are decoded again from the compressed batch.

## Measurements

One gateway read 5.25M JSON messages from four partitions, on the 8-core VM. The runs alternated, and the old code had only the benchmark added.

| | elapsed, s | gateway CPU, s |
| --- | --- | --- |
| 558d53c, the old reader | 11.8, 10.5, 11.2 | 10.3, 9.5, 10.0 |
| 289287d | 2.4, 2.8, 2.9 | 3.3, 3.8, 3.4 |

The protocol and the client changed together, so their gains are not separated. The newer commit also has a faster scanner for JSON integers.

At 2M/s the gateways took 1.43 times the CPU of NDJSON over HTTP on the 32-core VM, where the host was busy during the Kafka run, and 1.21 times at 1M/s on the 8-core VM.
Each is one pair of runs. Of the source's threads' samples, JSON took 28%, the socket 18%, the records' headers and LZ4 together 18%, and the blocks 9%.

The delay was 170 ms above HTTP's at the median. HTTP producers declare their watermark, so the clock closes a window 500 ms after its end. A partition has to show a
message of that time, which the generator sends at 600 ms, and Kafka acknowledges some tens of milliseconds later. With batches of 20 ms, closes began at about 550 ms.

In 19 faults of gateways, racks and the leader, no close came later than 730 ms after its window's end, unless the whole cluster was down.

Through eight losses of a whole rack at 1M/s on the 8-core VM, the latest close came 715 ms after its window's end, against 542 ms over HTTP, and the gateways took
1.16 times the CPU. At 4M/s on 16 busy cores, one close came 2.1 s late while a killed rack was starting. Kafka's acknowledgements took up to 1.9 s in that run,
so the producers were probably short of CPU; a cold gateway was not ruled out. No run has yet offered 8M/s.

An upgrade was checked once by a script: release 0.1.0 read a topic for six jobs, its gateways were killed under load, and this code counted all 1M messages once in each.

## What failed

- The first run at 8M/s fell behind at 5.6M/s, with two gateways as with three. The limit was the benchmark: one thread for each producer encoded a batch
  and then waited for Kafka. It now encodes ahead, and without Kafka's record builder. On 16 cores it still took half of them, mostly for LZ4 and
  for printing numbers, and fell behind while the source had no backlog.
- The JSON fast path loads whole words, and so declined the last fields of every message: 76 of 837 samples of the source's threads were in the slow comparison.
  It now loads beyond the message, and checks the end afterwards.
- Three new tests lost messages. Their Kafka timestamps were years old, so retention deleted them.

`KafkaSourceIT` no longer expects a notice when compaction changes a batch before its commit: no range is fixed before the commit, so no reader can tell. It
still checks the count. It now also covers a partition that is truncated and grows past the old offset while all gateways are down.

## The protocol in the ledger

- A source batch's commit also replaces its partitions' committed offsets, and applies only if they have not changed since the read. So any gateway may read
  any partition, and a second reader only wastes work.
- The commit also counts the batch's rejections. They are appended to the rejected topic before it, with a label, and a reader of the list omits labels that are not committed.
  A page ends before an attempt that may still commit, because an offset that it replaces is unchanged (`CommitPrecondition`).
  A gateway starts a new *series* of labels when it starts, and after a failed attempt. The ledger keeps 4,096 series (`RejectionCommitTable`); for the time before those, the list shows failed attempts too.
- Readers *report* each partition's event time and its earliest uncommitted row, every second and whenever a window could close. The watermark is the
  lowest of these, so a close does not wait for the commit of later rows.
- Each partition has a fixed order of the gateways. The first that answers probes reads it, and the next joins in after 2.5 s without a report.
