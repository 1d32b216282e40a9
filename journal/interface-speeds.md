# Gaps that timing every interface showed

`benchmarks/run interfaces` puts the same readings through each way in, and reads the same results through each way
out. An interface that is far slower than its neighbour on equal data has a defect. The figures are in
[the figures of 0.1.0](first-release-figures.md#speed-of-each-interface).

## The Java subscriber was quadratic in a result's size

On a busy machine, 180 results took 16.4 s through the subscriber, 3.1 s through parsed GET pages, and 1.1 s as a raw
stream. An event is one line, and the subscriber used the JDK's `fromLineSubscriber`. Its idle timeout of 6 s also
applied to a whole line, so a large enough result would never have arrived. It now takes bytes and hands them to a
`BufferedReader`.

| CPU per result, with a stub server in the process, one run | before | after |
| --- | --- | --- |
| 0.4 MB | 54 ms | 19.5 ms |
| 4 MB | 5,700 ms | 160 ms |

On the measuring machine the subscriber then took 1.7 s, against 1.3 s for GET pages.

## A small GET was slower than a large one

The latest result took 59 ms with 20 groups and 33 ms with 5,400. We first suspected the read barriers, but they do not
depend on the size. Helidon leaves Nagle's algorithm on by default, and a result is sent in several writes, so the last
one waited for a delayed acknowledgement.

| three alternating runs, 150 requests each | `978b613` | `ab604ee`, with `TCP_NODELAY` |
| --- | --- | --- |
| median | 68, 64, 60 ms | 24, 23, 23.5 ms |
| 99th percentile | 88, 88, 80 ms | 57, 47, 46 ms |

Its effect on streams and on ingest was not measured.

## The producer, `ingest` and the Kafka sink

These were the worst gaps. The designs are in [java-client.md](java-client.md), [file-ingest.md](file-ingest.md) and
[kafka-sink.md](kafka-sink.md). We then ran the clients of `70f6828` and `9bc33c2` alternately against one cluster on 8
cores, at load averages of 20 to 56. The 5M readings came from another generator, with skewed meters, and each total was
checked. Each run is a new JVM.

| seconds | before | after | client CPU before | after |
| --- | --- | --- | --- | --- |
| Java producer, records as maps | 13.7, 12.1, 12.4 | 4.5, 4.3, 4.4 | 13.1 to 13.8 | 10.8 to 11.8 |
| `ingest`, 3 panes, nearly in order | 13.3, 13.5, 11.9 | 7.6, 7.9, 6.9 | 15.3 to 17.4 | 12.3 to 14.7 |
| `ingest`, 60 panes, shuffled | 18.7, 17.8, 14.8 | 12.0, 10.5, 9.5 | 16.9 to 22.2 | 14.7 to 18.2 |

## Subscribers

The first figure, a p99 of 1,243 ms, had three parts.

| part | evidence | action |
| --- | --- | --- |
| The case's producer declared no watermark, unlike those of the other scenarios. | Its windows closed 676 to 696 ms after their end, against 513 to 545 ms. | The case now uses the standard producers. The old input remains as a second case. |
| The readers decoded 220 kB of characters for each event, on the cluster's cores. | Not measured alone. | They now read bytes. |
| The gateway writes 220 MB when both queries close. | 1.1 to 1.6 ms of CPU for each MB, of which the kernel's write is a third. The last subscriber follows the first by 130 to 220 ms, and by up to 420 ms in a gateway's first fan-outs. | None; see below. |

So the first two changed the measurement and not the product. The p99 is now 1,044 ms at `8b64e3f`, which still misses
the target of 1 s; no run had a quiet machine. Helidon's default socket makes one system call for each
8 KiB, and we expected that to dominate. It does not. With 1,000 replays of 2 MB, three rounds each:

| gateway CPU, ms for each MB | |
| --- | --- |
| default | 1.57, 1.40, 1.28 |
| `useNio(false)`, which writes a whole 32 KiB chunk | 1.38, 1.33, 1.22 |
| the same with 64 KiB chunks | 1.50, 1.36, 1.56 |
| the same with 256 KiB chunks | 1.58, 1.66, 1.40 |

That is within the noise and would not help TLS, so it was removed. The rest is Helidon's copy of each chunk, its
collection, and the write timers. Compressing each event once for all subscribers would help on a real network, where
220 MB take 176 ms at 10 Gbit/s. It was not built.

## String keys

The generator's string ID has 22 bytes against 8. All figures are ns for each reading, on a busy machine.

| change | before | after | decision |
| --- | --- | --- | --- |
| Arrow to blocks: know each column's range of lengths, and skip the offsets when they are equal | 37.6, 41.7, 37.7 | 31.8, 38.3, 28.7 | Kept. BIGINT took 17.6 to 21.5. |
| The same, copying three overlapping words instead of calling `arraycopy` | 38.5, 34.5, 33.5 | 36.6, 32.9, 31.3 | Removed: 2 ns, for a special case in `ByteWriter`. |
| Fold: compare the three words in one pass instead of three | 57 to 89, median 68 | 60 to 100, median 78 | Removed. BIGINT took 36 to 50. |
| The same with a hash of one wide multiplication | | 67 to 100, median 77 | Removed. |

What remains in the gateway is XXH3 over the key, which the stored format fixes, and three copies of the bytes.

## Not fixed

| gap | what we know |
| --- | --- |
| `ingest` and `results` need about 2 s to start. | It is class loading: in `ingest`, Calcite 25%, picocli 19%, the HTTP client 16%. Loading Calcite on a second thread gained 13%. A class-data archive gained 30%, but needs a 30 MB cache file and made the first run 3 s slower. Neither was kept. |
| A Kafka source reads under 1M readings/s. | It reads, checkpoints and commits 50,000 messages in turn. The case includes writing the topic. Not profiled. |
| One-record requests are bound by the group commit. | 256 in flight gave 3,000 requests/s and 2,000 gave 15,000, at 110 to 150 µs of gateway CPU each. The profile is flat; system calls and thread wake-ups lead it. |

## A benchmark that hung

When the machine stalled for 20 s, the gateway ended its streams, as it should. The recorder's threads died silently, and
the case waited for results that the gateway had. It now fails at once.

## A false violation

The subscriber case first reported a read that went backwards. The benchmark checked events after the run, in hash
order, as if each were a new request. Such reads now claim no real-time order; the streams that are checked as they
arrive still do.

## Other shapes

`interfaces --sections shapes` runs a ranking and a distinct count over 18M purchases of 2M customers, as CSV. It shares no code with the meter generator.
The commits before and after the change below ran alternately on an 8-core VM. All figures are seconds.

| shape | workers' CPU | gateway's CPU | from the last row to the last result |
| --- | --- | --- | --- |
| base | 2.8, 2.6, 2.9 | 7.6, 7.9, 6.7 | 0.3, 0.3, 0.3 |
| addresses of 12 to 46 bytes as keys | 6.4, 7.4, 7.5 | 12.3, 12.4, 14.6 | 0.3, 0.3, 0.3 |
| one key with half the rows | 2.8, 2.8, 2.7 | 6.5, 7.0, 7.0 | 0.3, 0.3, 0.3 |
| hopping windows of six panes | 3.0, 3.6, 3.6 | 6.9, 7.0, 7.4 | 0.3, 0.3, 0.3 |
| another partition key, before | 51.8, 56.3, 50.6 | 8.7, 8.6, 7.4 | 14.7, 14.8, 13.7 |
| another partition key, after | 17.1, 17.9, 16.7 | 8.1, 8.6, 7.8 | 5.3, 6.3, 5.9 |

The worst gap was the ranking by another column than the partition key. The root built objects for every key, and needed about 1 kB of heap for each.
`MergedTopMembers` adds the members in a hash table and builds only the first of each group. It also shares its aggregation with the distinct count.
Its backups are exact, because a member's rank cannot be forecast from one partition.

What remains is the root's one thread, which inserts every key once for each of the two queries. Removing that needs a second partitioning by the ranked
column, which was not built. Uneven strings take three times the bytes, and their comparison is a fifth of a worker; see [the third pass](kernel-third-pass.md#what-failed).
