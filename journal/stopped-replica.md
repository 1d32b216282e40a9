# A follower that stops after a trim

## Problem

In [the release check](release-check.md), a follower logged `UnexpectedAppendOffsetException: First offset 4044 is less than the
next offset 4045` and did not fetch that partition until the next leader change. Until then, losing one more rack stops its appends.

## Cause

1. An old leader has unreplicated records from offset N, and its log ends at F.
2. The new leader appends other records from N, and is trimmed to S, above N.
   `LeaderEpochFileCache.truncateFromStart` drops the old epoch, and records that the new one starts at S.
3. The old leader fetches from F. `endOffsetFor` answers that its epoch ended at S, not at N.

| follower's end | Kafka 4.4.0 |
| --- | --- |
| F < S | The offset is out of range. The follower discards its log and starts at S. An empty log accepts a batch that spans S. |
| F = S | No divergence is visible. The follower keeps its records from N, and fetches from S. |
| F > S | The follower truncates to S, and continues as for F = S. |

In the last two cases, a leader's batch that spans S starts below the end of a log that is not empty. The append throws, and the
fetcher marks the partition as failed. All five kinds of topic are trimmed at record offsets, so each was exposed.

## Options

| option | result |
| --- | --- |
| The follower discards its log for F = S too | **Chosen for our brokers** (`ReplicaFetcherPatch`). One comparison per fetched partition. It also removes the diverged records below S. |
| Trim only at the start of a batch | **Chosen for a user's brokers** (`BatchBoundaryFinder`). No public API shows a batch's first offset, so each trim sends a fetch request and receives the whole batch: up to 2 MB per input partition and second. That cost is why our brokers do not use it; it was not benchmarked. |
| Do not trim while a replica is out of sync | Not built. A lost rack would fill the other disks. |
| The leader answers 0 for a trimmed epoch | Not built. An in-sync follower of an empty log could truncate to 0 and then be elected. |

A node takes its brokers for a user's if it has `--kafka-config`.

A wrong guess: an S inside a batch of the *follower* was expected to stop it with `Offset mismatch`, which no client could prevent.
It did not. Kafka removed the whole batch but set the end offset to S, which leaves a gap below S.

## Review of the patch

Repeat this before changing the version in `KafkaPatches`. At the start of `ReplicaFetcherThread.processPartitionData`, the patch calls
`truncateFullyAndStartAt`, as Kafka does for F < S, if all of these hold:

- The fetch offset is the leader's start offset. So the follower discards only trimmed offsets, and its end offset stays the same.
- The follower's start offset is lower. So a log is discarded once.
- The follower's end is below the leader's high watermark. So it lacks committed records, and is not electable.

## Results

The release check's reproduction, on three local brokers, once each:

| brokers | trim | in-sync replicas after 15 to 60 s | append after another broker is killed |
| --- | --- | --- | --- |
| without the patch | inside the batch | 2 | failed for 40 s |
| with the patch | inside the batch | 3 | acknowledged |
| without the patch | through `BatchBoundaryFinder` | 3 | acknowledged |

`TrimmedReplicaIT` trims inside the new leader's batch, the old leader's, both and neither. `KafkaLogTest` checks the boundaries.

## A crash after the trim

Kafka checkpoints the start offset every 60 s, but the epochs at once. A broker that crashed after such a trim reported a start below S, so
the patch did not apply. We first thought this only delayed the repair. The repeated release check showed worse: with batches aligned at S,
the old leader rejoined, led, and served its unreplicated records at two offsets that had been acknowledged and trimmed.

| option | verdict |
| --- | --- |
| A shorter checkpoint interval | Only narrows the gap. |
| Never trim the epochs | A fourth patch, and `ListOffsets` would give consumers a wrong epoch for the start offset. |
| Before recovery, raise each start offset to that of the partition's first epoch | Built and removed. One flipped bit in an epoch made all three brokers trim a whole log. |
| **Restore the start offset from the log's [synced range](broker-disk-rollback.md#synced-ranges)** | Chosen. It has a checksum, and is synced before the epochs are written or a segment is deleted. A trim no longer writes the epochs, so it makes no sync. |

A power loss may forget the last second's trims, but then the epochs and segments are untrimmed too. In one trial each of the spanning and
the aligned case, all three replicas returned to sync and served only the acknowledged records.

## Stray logs

The same check found `-stray` directories. If a job is deleted while a broker is down, that broker renames the job's whole log at its
next start, and never deletes it. So they can be as large as a job's log, and they accumulate. Kafka also keeps their segments open,
so a deletion alone frees nothing. Once a broker has been in sync for 15 s, `DeletionPacer` deletes and truncates them. After a job was cancelled
while one broker was dead, that broker had 9 such directories when it was ready, and none 22 s later.
