# A corrupt Kafka leader stalls ingest once its followers are out of sync (open)

**Found by** a review of the limits in [an earlier entry](../slow-kafka-broker.md#a-corrupt-leader).

**Why it stays.** Followers stop at the corrupt batch. If no gateway changes the leader before they leave the in-sync set, only the corrupt replica may lead, and a new replica would have to copy the
same batch. A client could only delete the records up to that batch, which are acknowledged. No fix for that was built.

**Several partitions.** A fault test with bit flips on one broker stopped a job's ingest. Gateways had changed leaders after 3 s and 7 s, and appends to one partition kept expiring.
They watched one append at a time, so each stalled partition waited for the previous one. That is the likely cause; the in-sync sets were not read. They now watch one append for each partition, and change
all stalled leaders in one check (`TopicReplicasTest.changesTheLeadersOfAllStalledPartitions`).

**Test.** `CorruptLogIT.resumesIngestAfterACorruptLeaderHasLostItsFollowers`, expected to fail.
