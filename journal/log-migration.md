# Migrating the Kafka log of 0.1.0

## Problem

The brokers of 312b88b were Kafka. Result versions, event IDs and snapshots refer to its offsets, retry answers to its timestamps, and a
block of version 1 counts only if it precedes its pane's seal. All of that has to reach the new log, under a crash at any point.

## Options

| question | options | choice and reason |
| --- | --- | --- |
| How to read the old log | Start the old Kafka on other ports; or read its files | Files. The first keeps the server and its patches in the product, because an unpatched Kafka may truncate to an old disk. The second needs only `kafka-clients`. |
| Which replica is right | The longest; the one whose last batch has the highest epoch; the highest entry of `leader-epoch-checkpoint` | The last. The first loses to a deposed leader's tail. The second loses when the newest leader committed inherited records and appended none. |
| A corrupt replica | Copy one whole replica; or combine them | Combine. The newest epochs name each offset's writer, so any batch with that epoch and offset is the same batch. `CopyPlanTest` flips every bit of one replica. |
| Fencing | A rolling upgrade with a cut-over record in both logs; or stop all machines | Stop. Manifests already need all gateways and workers stopped. The directory lock proves that the old broker is gone, and a `history.json` of version 2 keeps it from returning. |
| Input of version 1 | Label it during the copy; or import it in order | Import it as ordered topics, which `InputUpgrade` reads as it reads a user's Kafka, and which are deleted afterwards. Labeling needs the ledger's fold, which would be a second implementation. The price is that three voters briefly hold all input. |
| Where the cut-over is recorded | A file on each broker; or a topic in Raft | Raft. Files vanish as disks are replaced, and a disk restored from before the migration would then stop a working cluster. |

A broker with an empty disk does not know that there is a migration, and could let a gateway create the control topic. So a migrating
broker exchanges Raft messages only with brokers that have durably joined the migration.

A first draft planned the copy before it looked for the cut-over. After a power loss during the deletion, it would have refused the partly
deleted logs for ever.

## Check

The history checker sent 100,000 readings/s to a cluster of 312b88b, with windows of 2 and 60 s, and kept running through the upgrade. Each broker
held 65 MB. All brokers were killed three times: as they joined, after 7 partitions, and at the cut-over. All 13,100,000 acknowledged readings were in the
207 exact windows, with no violation. The last copy took 13 s, at a load average near 100 on 32 cores.

Three directories of `cluster join` with TLS also migrated, with an open window, after one had refused to start beside old brokers.

Kafka 4.4.0 served the first cluster's old directories without formatting, in plaintext. A source continued at its offsets (1,000 messages from before and 1,000 from after, each counted once), and so did a sink.

## Gigabytes

On an 8-core VM, the history checker sent a backfill of 240M readings in one 5-minute window, and the upgrade came when each broker held 2.9 GB. One run each.

| copy | ingest stopped for | `cluster start` |
| --- | --- | --- |
| one partition at a time | 204 s | failed after its 180 s, while the copy went on |
| six at a time | 105 s | now waits for the migration |

Blocks of 21 KB pass through Raft, one commit for each 64 KiB. The gateways then took about 40 s to label the input, and each broker's disk peaked at twice the old log.
All 93 windows were exact and right in both runs. The checker's only complaint was that batches stayed unanswered during the stop.

## Topics of deleted jobs

If a job was deleted while a broker was down, and that broker never ran again, the job's topics are copied. Counting the disks that hold a topic cannot tell
that from an old disk beside an empty one. The control state knows the last 4,096 retired job IDs, so `OrphanSweeper` now deletes their topics whatever they hold.
It therefore retires an unknown ID only if all of its topics are empty.
