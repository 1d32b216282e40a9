# A corrupt Kafka leader stalls ingest once its followers are out of sync (open)

**Found by** a review of the limits in [an earlier entry](slow-kafka-broker.md#a-corrupt-leader).

**Why it stays.** Followers stop at the corrupt batch. If no gateway changes the leader before they leave the in-sync set, only the corrupt replica may lead, and a new replica would have to copy the
same batch. A client could only delete the records up to that batch, which are acknowledged. No fix was built.

**Test.** `CorruptLogIT.resumesIngestAfterACorruptLeaderHasLostItsFollowers`, expected to fail.
