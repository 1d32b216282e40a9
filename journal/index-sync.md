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

A broker does not start if either method is missing, or if the class was already loaded. `IndexSyncPatchTest` records the
sync calls, so a Kafka upgrade that moves them fails the build. A user's own brokers keep Kafka's behaviour.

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
