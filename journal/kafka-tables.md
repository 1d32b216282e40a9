# Kafka tables that never diverge unseen

Seven scripts showed wrong exact results from [a table's reader](bugs/table-diverges-from-topic.md) and [its keys](bugs/table-keeps-deleted-row.md). A table holds no window, so it cannot pause as a source does. It must apply a message, name it, or load its topic again.

## One reader

`SourceFetcher` now classifies every response, with `SourceCursor` and `SourceGapCheck`. A source parses the batches in parallel. `TopicScan` hands them out message by message, for tables and for lookups by time. The table's own fetching, timeouts and loss detection are deleted.

## One key in two partitions

The options were compared on paper, and only the last was built.

| option | result |
| --- | --- |
| Merge the partitions by timestamp. | No state, but wrong without notice if timestamps do not ascend in a partition, and one unreachable partition must stop all. |
| Store each row's partition and timestamp in the workers. | 8 bytes a row and a new format. A worker cannot report a tie, and must keep tombstones. |
| Always keep an index of the keys in the gateway. | Up to 6.4 GB for 100M keys, and a scan of the topic at each takeover. |
| Keep the index only if nothing proves that it is needless. | Chosen. |

The proof (`PartitionerCheck`) is that every key has had one form, and that murmur2 or CRC-32 has given its partition, for the present number of partitions. It is three numbers in the ledger. Once it fails, the reader replays the committed messages into a `TableKeyIndex`. It then also merges by timestamp, so that the history of a table with `valid_from` is applied, and not skipped as outdated.

With `valid_from`, the first version still dropped an older row that was read second, and took two versions in one millisecond for a tie; a model that reviewed the change found both. Versions are now ordered only against the same `valid_from` and against deletions. One that misses the change of a newer version is named, since it would outrank that (`TableKeyIndexTest`).

The same index tells a new key from a known one once the table is full.

## Failures

The ledger lists the oldest 32 messages that are not applied, and their count. A new reader restores more than those by a replay. A reload would be simpler, but on a topic with a retention it would drop rows because of an invalid message. Only refused new keys cannot be restored that way, so more than 32 of those cause a reload.

## A reload as one change

Its batches are the staged parts of [a load](bugs/table-load-order.md), and the first is a marker. A worker deletes at the end the keys that have had no row. Deleting all keys at the marker would give each one a version, about 100 bytes, until its windows are final.

On a shared machine, a reload of 900,000 keys took 6 to 8 s, and joins saw only the old and the new rows. If all of them had changed, the job was suspended on a worker of 512 MiB, and ran on one of 1 GiB.

Applying a reload batch by batch was rejected, because records would join the topic's old rows meanwhile. A table that is not loaded yet does that, as its job has no record. [One with `valid_from` that an update adds](bugs/added-table-prefers-older-version.md) is staged too.

## Missed deletions, without a clock

The earlier check compared the gateway's clock with `delete.retention.ms`. Now a table that follows its topic reloads at any gap. A load must pass gaps. It can miss a tombstone only if a row that it has read is removed afterwards, so a second pass that counts the same messages proves it complete.

That pass alone could fail forever on a topic that is always being cleaned.

| option | verdict |
| --- | --- |
| Skip it if the load took under half of `delete.retention.ms`. | Built first. It [missed a retention that was lowered and raised again](bugs/table-misses-lowered-retention.md). |
| Read that setting more often. | It only shortens the interval. |
| Always keep the loaded keys, and look for each in the second pass. | Exact, but up to 3.2 GB for 100M keys in every load. |
| **Count first, and keep the keys only in a repeated load.** | Chosen. |

Kafka removes a tombstone only after all earlier messages of its key. So a key that still has a message has lost no deletion that matters: either that message was loaded, or it follows the load.
That pass reads to the topic's current end, and fails only if a key has vanished. Replicas are cleaned independently, so a change of leader repeats the load.

A table whose keys exceed half of the reader's memory limit falls back to the count. It, and a topic whose retention deleted a segment during every load, [repeated without end](bugs/table-load-repeats-without-end.md).
So a repeated load now reads the tombstones *before* it starts (`TombstoneIndex`). One that this pass does not find had been removed, after its rows, before the load read anything. The load is complete if no key's last loaded message precedes a tombstone that it did find.
That holds whatever Kafka removes meanwhile, and needs memory only for the tombstones. It says nothing about the offsets after that pass, so a gap in those still needs the second pass.

| other option | verdict |
| --- | --- |
| Delete the keys that have vanished. | It needs the keys themselves, not their hashes, and so more memory. |
| Excuse a vanished key whose message precedes the topic's new start. | Wrong: its tombstone may have been compacted away unread. |

## Open transactions

A `read_committed` fetch ends at the first open transaction, which [hid later changes](bugs/table-hides-open-transaction.md). A Flink sink nearly always has one open, so that alone is no error. The options were compared on paper.

| option | verdict |
| --- | --- |
| Report any transaction that is open for some seconds. | A false alarm between all checkpoints of a healthy sink. |
| Report one that is open for minutes. | A change is hidden that long, and a sink with longer checkpoints still raises alarms. |
| Ask Kafka for the partition's producers. | It does not list the messages of a producer without an ID, or tell a commit from an abort. |
| Apply the committed messages behind the transaction. | The transaction's messages would then apply after later ones of their keys, unless the ledger stored which those are. |
| **Fetch the uncommitted batches, and read their headers and markers.** | Chosen. It finds exactly the committed messages that wait. |

The subtasks of a parallel sink pass a checkpoint at slightly different times. So one's last messages follow another's next transaction, and wait for one more checkpoint although all is well.
Such a message, whose transaction began before the open one, is reported after 3 minutes, and any other after 4 s. The lag counts both from the start.
A reader that has just taken over has not seen those beginnings, so it may report such a message early, until the next checkpoint.

## The speed of a load

A load of 900,000 JSON keys had seemed to slow from 2.8 to 3.5 s to 4.0 to 5.5 s, on a machine with a load of 70 to 150. On 8 reserved cores the difference was smaller, and a profile showed its cause:
a regular expression that compares a key with the primary key took 34% of the reader's samples, and the strings of `PartitionerCheck` 11%. Both now compare bytes.

The table compares 00fc8218 with this release, alternately, on 8 reserved cores with one Kafka broker, one gateway and one worker. Each figure is the median and the range after a first, cold run.

| case | runs | 00fc8218 | before these changes | now |
| --- | --- | --- | --- | --- |
| load of 900,000 JSON keys | 3 | 1.13 s (0.91 to 1.24) | 1.23 s (1.22 to 1.53), beside 1.09 s, both while profiled | 0.82 s (0.77 to 0.83) |
| the same, cold | 1 | 2.22 s | 2.50 s, beside 2.51 s | 2.01 s |
| load of 900,000 text keys | 3 | 0.85 s (0.82 to 0.85) | 0.71 s (0.70 to 0.71) | not timed |
| Kafka source, 4M JSON messages | 8 | 1.51 s (1.42 to 2.29) | 1.98 s (1.44 to 2.18) | 1.88 s (1.34 to 2.28) |
| its gateway's CPU time | 8 | 2.85 s (2.33 to 4.76) | 3.04 s (2.34 to 4.63) | 2.88 s (2.38 to 5.17) |
| Kafka sink, 200,000 rows | 3 | 1.60 s (1.34 to 1.73) | 1.62 s (1.57 to 1.62) | unchanged code |
| join with a text, 4M rows, worker's CPU time | 8 | 1.61 s (1.45 to 1.83) | 1.67 s (1.38 to 2.01) | 1.60 s (1.48 to 1.73) |

The source's times fall near 1.45 s or 2 s in every build, which matches the 500 ms at which a backfill reports its closes. This release had the slower value more often, at an equal CPU time; that was not explained, and nothing was changed for it.
The join found each row twice to count its texts, and now uses the table's longest text. That gain is within the noise, and three shorter series had shown the worker 10 to 25% slower than 00fc8218, one of them after the change.
`LIKE` takes 35 to 40% of that worker's time in both releases, since it compiles its pattern for each row. That is the next gain.
