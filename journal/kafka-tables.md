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

A table whose keys exceed half of the reader's memory limit falls back to the count. It, and a topic whose retention deletes a segment during every load, may repeat without end; the status shows each repeat.

## The speed of a load

A load of 900,000 JSON keys had seemed to slow from 2.8 to 3.5 s to 4.0 to 5.5 s, on a machine with a load of 70 to 150. On 8 reserved cores the difference was smaller, and a profile showed its cause:
a regular expression that compares a key with the primary key took 34% of the reader's samples, and the strings of `PartitionerCheck` 11%. Both now compare bytes.

TIMINGS
