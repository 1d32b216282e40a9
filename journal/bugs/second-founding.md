# Founders with new disks founded a second cluster

**Found by** the independent tester of the brokers' storage. The first three of six brokers had been drained and emptied in turn. After a restart
there were two leaders, and the job was gone.

**Cause.** A broker without a vote has no Raft log, so its disk looked new. Three such founders asked nobody else.

**Fix.** Every broker stores the cluster's ID and latest voters in its journal (version 2) before it is ready, and a starting broker waits for the
latest voters that anyone names. Founding also needs a report from every bootstrap address, which covers founders that never became ready.

**Test.** `ClusterIdentityTest.foundersWithNewDisksFoundNoSecondCluster`; `StoredVoterTest` opens version 1.

**Cost.** A new cluster starts only when its whole `--bootstrap-servers` runs. The previous release cannot read the new journal.
