# A broker that returns with an empty or old disk

## Problem

Kafka identifies a controller's disk by a directory ID that is stored on that disk. An old copy has the same ID, so it
votes at once. In an experiment before the build, one controller was frozen, 100 records were committed on the other
two, both were killed, and one came back on an old copy: the 100 acknowledged records were lost for good, although every
append was synced. An empty disk that is formatted with a new directory ID is safe, because Kafka admits it as a voter
only after it has caught up. So the launcher must tell an old disk from a current one, and a new cluster from a lost disk.

## Options for detection

| Option | Outcome |
| --- | --- |
| A start counter that is also kept off the disk | Rejected on paper. It misses a copy taken during the last run, which is what a snapshot of a running machine is. |
| Treat every restart as a lost disk | Rejected on paper. After a power failure of all three, nobody is left to refill from. |
| Compare the lengths of the metadata logs | Rejected on paper. A broker that was merely down looks the same as one that was rolled back, and two can be behind at once. |
| A generation that advances every 200 ms, known to witnesses | Chosen. It took about 2% of a core per broker (threads `disk-witness` and `transport`). |

The broker syncs the generation first and reports it afterwards, so a witness is never ahead of a current disk. A
generation of 0 that no witness contradicts is a new cluster, so no machine needs a "first start" flag.

A majority of witnesses is not enough. With three brokers, the restarting one and one peer are a majority, but that peer
may have been cut off while the other two committed. So all other controllers must answer. The price is availability in
a double failure: while one broker is dead, another cannot restart. The cluster is down at that point anyway, and
starting the dead one on an empty disk resolves it. On one machine, a witness file outside the broker's directory
answers alone. `cluster join` does not use such a file, since a snapshot of the machine would roll it back too.

## Detection was not enough

Reading the controller's source showed a second hole. A broker that registers after an unclean shutdown is removed from
the in-sync and the eligible replicas, since Kafka assumes that it lost unsynced writes. After a crash of all three,
both sets become empty, and the controller elects the partition's last leader, whatever its disk holds now.

Our brokers sync every append, so a crash loses nothing on a current disk. Once the disk is verified, `CrashRecovery` runs
Kafka's own log recovery and shuts the log manager down under the previous broker epoch. The registration is then a
clean one, and only a replaced disk loses its eligibility. Writing the clean-shutdown marker by hand would have skipped
the recovery of a torn last batch.

Measured by removing that one call. Each trial wrote 120 records to 12 partitions, killed all three brokers, deleted one
broker's directory and started all three:

| | Trials that lost records | Two of the three return |
| --- | --- | --- |
| Detection alone | 1 of 6, which lost all 120 | not ready after 180 s (1 run) |
| Detection and clean recovery | 0 of 6 | recovered (`BrokerDiskIT`) |

So `cluster stop` simply sends SIGKILL. Every stop takes the same path as a power failure.

## What went wrong

- The first version refilled as soon as two peers had verified their own disks. When the replaced broker had been the
  active controller, a peer still named it as the leader, and Kafka halted it ("inconsistent with current leader").
  The test had passed by luck; a run by hand found it. Now the peers must report another leader first.
- Reading the leader from Kafka's Raft client while it initialized threw, and halted the broker. The client is now
  published only after the controller has started.
- The first test froze the lagging broker with SIGSTOP, assuming that it would learn nothing. On resuming, it read the
  buffered reports from its socket and exposed the old disk itself (generation 36, witnessed 74). The test now kills it.

## A corrupt disk is not current

The [release check](release-check.md) flipped one bit in each segment of one stopped broker. Recovery truncated them as if they were torn,
the broker registered as clean, and in 2 of 3 trials it led: 60 of 120 acknowledged records were gone from all replicas.

| option | verdict |
| --- | --- |
| Register as unclean after any truncation | A power loss tears writes on all brokers, which brings back the second hole above. |
| Compare the end offset with the recovery point afterwards | The records behind the corrupt one are deleted by then, and may be the last copy. |
| **Scan before recovery, and treat a corrupt disk as an empty one** | Chosen (`CorruptionScan`). An invalid batch below the checkpointed recovery point was synced, so it is not torn. |

Both trials that had lost records then kept all 120. The next check lost them again, with segments truncated to 0 bytes and with a flipped
leader epoch. Rules for those two still missed a deleted file, a segment's last epoch, and everything after the last checkpoint. The rule for the
metadata log, "an invalid batch is corrupt if a valid one follows", was unsound: one append can hold several batches, written back in any order.

## Synced ranges

The common cause: Kafka's checkpoints follow the log late in both directions, so a missing record may be a crash during a truncation or a deletion.
A false alarm on two brokers stops the cluster.

| option | verdict |
| --- | --- |
| More rules over Kafka's checkpoints | Each needs an exception for a crash, and none covers the last second. |
| Sync a marker with every append | Not built. It would double the [syncs of an append](index-sync.md). |
| Elect the replica with the longest log | Not built. It would close the first limit below, but needs another election in Kafka's controller. |
| **Record each log's synced range in a memory-mapped file** | Chosen (`SyncedRangeTracker`). The files must hold the range, and whatever follows it may be torn. |

A range grows after the records' sync and before their acknowledgement, by a store to memory. So it is exact after a process crash. The file is
synced every second, and before every operation that would make an older range false. The metadata log has a range like any other.

Repeat this review before changing the version in `KafkaPatches`:

| before Kafka's | the range | synced first |
| --- | --- | --- |
| `LocalLog.markFlushed` | ends later | no |
| `UnifiedLog.updateLogStartOffset` | starts later | no |
| `LocalLog.removeAndDeleteSegments`, a write of the leader epochs | is unchanged | if its start is not yet synced |
| `LocalLog.truncateTo`, `truncateFullyAndStartAt` | shrinks | yes |
| `UnifiedLog.replaceSegments` (compaction), an `append` with a gap | allows gaps up to there | yes |
| `LocalLog.renameDir` (a deleted or stray log) | is removed | yes |

`CorruptionScan` checks the topic ID, that consecutive segments have consecutive offsets, and that the log reaches the range's end. In the segments
that recovery reads, it also checks each batch's checksum, offset and leader epoch, the last against Kafka's epoch file. A broker without the ranges,
as after an upgrade, registers as unclean once.

Two mistakes that the tests found. After a truncation inside a batch, Kafka's end offset is above its last record, which gave false alarms for 24 of 60
random seeds, and for 0 of 100 after the fix. And the JDK's `transformingMethodBodies(...).andThen(...)` intersects the two filters, so at first no call was inserted.

### Results

Three brokers on one ext4 loop device were killed together during appends, trims, topic deletions and appends to a compacted topic. After each
restart, a consumer looked for every acknowledged, untrimmed record: 1,300 to 7,400 in 12 partitions.

| then | trials | lost records | refills |
| --- | --- | --- | --- |
| Before the change: one broker's partition directories deleted | 3 | all 7,446, in one trial | 0 |
| On one broker, deleted: the directories, last segments, older segments, epoch files or topic IDs | 1 each | 0 | 5 |
| On one broker: the last batches removed, their epochs flipped, or the metadata log shortened | 1 each | 0 | 3 |
| On one broker, deleted: the recovery points, the ranges, or the ranges and the directories | 1 each | 0 | 0 |
| Power loss of all: the device's image copied without the page cache | 14 | 0 | 0 |
| Upgrade of all three from the release without ranges | 1 | 0 | 0 |

Those power losses tore no write, so only `CrashRecoveryTest` covers torn and reordered writes.

With 200 partitions, each appended to and trimmed once a round, six alternating runs made 810 to 1,112 device flushes a round before the change and
580 to 706 after it, because a trim no longer writes the epochs. A round's appends took a median of 248 to 520 ms before and 274 to 668 ms after,
longer in three of the six pairs. The machine was overloaded, so the effect on latency is not known.

## Files beside the records

An independent review then damaged one broker's other files. Each trial ran once before its fix and once after it, with 120 records.

| damage | before | fix | after |
| --- | --- | --- | --- |
| A bit of each active offset index, after SIGTERM | 0 records | Recovery ignores Kafka's clean-shutdown file, so it always rebuilds those indexes. | 120 |
| A bit of each rolled time index | 60 records, deleted by retention | `IndexScan` compares all entries with the batch headers. | 120 |
| The ranges truncated, and the segments emptied | 0 records | The broker registers as unclean, and stores that decision. | 120 |
| Two digits of `history.json` | Both healthy disks looked old | A checksum. A corrupt history counts as an empty disk. | 120 |

A wrong index only lowers the recovery point, so a false alarm costs a longer recovery and no refill. The scan reads one header for each batch
on the disk; we have not timed it on a large, uncached log. The review also found, by reading, that a crash between a truncation and Kafka's
asynchronous write of the epochs looks like corruption. That write is now synchronous.

## Limits

- After a power loss, a range may lack the records synced in the last second. Damage to just those leaves files that a torn append could have left too.
- Of an older segment, only the batch headers are read. A bit that flips in a record is not found.
- A range whose name or both copies are damaged no longer protects its log. Metadata snapshots and `quorum-state` are not checked.
- A copy from the broker's last 200 ms is not detected. Two lost disks stop the cluster.
