# A discarded disk without term IDs was taken for an old one

**Found by** a review of the fault model, which excluded the case.

**Cause.** Two entries of format version 1 cannot be compared, and counted as equal.

**Fix.** Such a log has no witness. Before its admission, it is discarded if a peer has committed a term with an ID, and the broker is refilled as on an empty disk.
Refusing the disk was rejected: during an upgrade, the other voters can commit that term before a healthy one is admitted.

**Test.** `StoredVoterTest.replacesALogWithoutTermIdsBesideAnUpgradedCluster`.
