# The upgrade silently dropped a corrupt tail

Found by an independent tester of the operator's tools.

**Symptom.** With one zeroed 4 KiB block on a cluster of one broker, an exact result counted 6,146 of 10,000 rows, and the old log was
deleted.

**Cause.** `ReplicaScan` stopped at a malformed header, and a loss was noticed only as a gap before an intact record. So any corrupt tail
counted as an interrupted write.

**Fix.** Only the proper start of a batch, at the end of the last segment, counts as interrupted. Any other tail stops the upgrade if it is
on the only replica, or if a second replica is corrupt or lost. The cost: a power loss that leaves zeros at the end of such files also stops
it, until the operator truncates them. A file that was cut short on all replicas still goes unnoticed.

**Test.** `CopyPlanTest.refusesAnyFlippedBitInTheOnlyReplica` and `refusesAZeroedTailOnTwoOfThreeReplicas`.
