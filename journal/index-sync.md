# One sync for each append

## Problem

With `flush.messages=1`, Kafka 4.4.0 makes five sync calls for each append on each replica: one for the records, and an
`msync` and an `fsync` for each of the two indexes (`LogSegment.flush`). A request's partitions are appended one after
another, so these calls set the round trip of a group commit, and with it the rate at which a backlog drains. At 8M
readings/s the disk received about 2,300 flushes and 5,500 writes a second.

## Why the index syncs are not needed

Read in Kafka's source:

- After a crash, `LogLoader` rebuilds the indexes of the segment that holds the recovery point, and of all later ones.
  That always includes the active segment. Without `flush.messages`, Kafka relies on the same rule.
- An index is trusted only after its segment was rolled, recovered, or prepared for a clean shutdown. Each of these calls
  `AbstractIndex.trimToValidSize`.
- With `flush.messages=1`, Kafka never syncs that trim at a roll, since the recovery point has already passed the segment.
  So syncing there closes a small gap as well. We did not try to provoke it.

## Options

| option | verdict |
| --- | --- |
| A larger `index.interval.bytes` | A clean file's `fsync` still flushes the device, and fetches scan more. Not run. |
| Our own copy of the class, earlier on the class path | It would copy 560 lines of Kafka, and go stale silently. |
| A Java agent | Needs a JVM option and a manifest for the same effect. |
| **Transform the class with the JDK's class-file API, before Kafka loads it** | Chosen. `flush` becomes empty, and its body runs at the end of `trimToValidSize`. |

A broker does not start with another version of Kafka, if either method is missing, or if the class was already loaded. `IndexSyncPatchTest` records the
sync calls, so a Kafka upgrade that moves them fails the build. A user's own brokers keep Kafka's behaviour.

## Review against Kafka 4.4.0

Repeat this before changing the version in `KafkaPatches`. It is a reading of the source, and no power was cut.

| power loss after | why the indexes are right |
| --- | --- |
| an append | `LogSegments.values` starts at the floor of the recovery point, so the last segment is rebuilt even if all its records are below that point. `CrashRecoveryTest` checks this. |
| a roll | `LocalLog.roll` trims, and so syncs, before it creates the next segment. The time index gets its last entry before the trim. |
| a recovery | `LogSegment.recover` trims both indexes before the recovery point can advance. |
| a clean shutdown | `LogManager.shutdown` calls `prepareActiveSegmentForClose` for every loaded log before it writes the clean-shutdown file. |
| a truncation | The truncated segment becomes the last one. Kafka does not sync its indexes there either. |
| a compaction or split | Both call `onBecomeInactiveSegment` on the new segment. |
| a write to the metadata log | `KafkaRaftLog` always opens it as unclean, with recovery point 0. |

Kafka does not sync the directory after it deletes the clean-shutdown file. With or without the patch, it relies on the file
system to commit that deletion no later than the next synced append.

### Two faults in crash recovery

The review found two faults that do not come from the patch. Both need an `IOException` during recovery, as on a full disk.
The `full-disk` fault had missed them, because it frees the disk before the restart.

| fault | fix |
| --- | --- |
| `LogLoader.recoverLog` treats any `IOException` as corruption, also one from writing the producer snapshot, and empties the segment. In `BrokerDiskTest`, 30,216 bytes of synced records became 0. | `LogRecoveryPatch` removes that handler. An incomplete or corrupt batch is still truncated, by other code. |
| `LogManager` only reports a log that failed to load. `BrokerDisk` then marked the disk as clean, so the next start would have trusted that log's unsynced indexes. | `CrashRecovery` checks the failure channel, and the broker exits. |

Kafka alone would refill the segment from a leader. Our brokers stay [eligible to lead](broker-disk-rollback.md) after a recovery,
so the first fault could lose acknowledged records. In one trial for each build, a single real broker acknowledged 100 records,
was killed, started with every write failing with ENOSPC, and started again normally. Before the fixes it then served with an
empty segment. With them, the segment kept all 107,000 bytes.

## Gain

`rack-loss-all-roles --losses 2` at 8M readings/s on 14 cores, one run each; nothing else differed but the heap limits.

| | five syncs | one sync |
| --- | --- | --- |
| disk flushes a second | 2,300 | 650 |
| disk writes a second | 5,500 | 2,500 |
| acknowledgement, median of a second | 115 to 143 ms | 93 to 140 ms |
| highest rate in the drain after a frozen rack | 11.4M/s | 19.5M/s |

Later runs with one sync drained more slowly again ([append-backlog.md](append-backlog.md)), so the last row overstates
the gain. Broker CPU did not change measurably: between runs it varies by more, with the cost of page faults.
