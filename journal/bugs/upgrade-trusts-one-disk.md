# One bad disk overrode two intact ones in the upgrade

Found by an independent tester of the operator's tools.

**Symptom.** With an empty segment and a flipped bit in the leader epochs on one broker, an exact result counted 800 of 1,000 rows. With the
directory of an earlier cluster at the same address, the job was gone. The intact logs were deleted.

**Cause.** `CopyPlan` followed the highest epoch in a file without a checksum, even if no batch had that epoch. The cluster ID followed from
the addresses alone.

**Fix.** A replica that extends the latest leader's log without a conflict is preferred to it, which at worst keeps records that were never
acknowledged. Replicas with different topic IDs stop the upgrade before it deletes anything.

A tester found that one corrupt byte in an ID stopped the upgrade too, so only IDs that differ in most characters do.

**Test.** `CopyPlanTest.keepsBatchesThatOnlyACorruptCheckpointContradicts` and `refusesAReplicaOfAnEarlierCluster`.
