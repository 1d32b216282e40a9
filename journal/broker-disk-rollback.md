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

Our brokers sync every append, so a crash loses nothing on a current disk. Once the disk is verified, `BrokerDisk` runs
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

The checkpoint is now written every second instead of every five. The metadata log has none, so there an invalid batch counts as corrupt
if a valid one follows. Both trials that had lost records then kept all 120.

The next check found two gaps. Segments truncated to 0 bytes passed the scan, and all 120 records were lost. A follower that crashes while it
truncates looks the same, so such a broker is not refilled, and only registers as unclean. A flipped leader epoch, which the checksum does not
cover, could make `restoreStartOffsets` trim a whole log. The scan now requires that epochs never decrease, which misses a segment's last batch.
One trial each, with all segments emptied and with an epoch flipped in every partition, then kept all 120 records. No independent check has covered this (3d9c52a).

## Limits

A copy from the broker's last 200 ms is not detected. Two lost disks stop the cluster. Power losses are tested in the [release check](release-check.md).
