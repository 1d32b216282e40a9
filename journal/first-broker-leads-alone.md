# The first broker of a grown cluster led alone on an old disk

**Found by** the independent tester of power loss and Raft recovery. It acknowledged 1,000 rows while the others were down, and the exact result
lacked them.

**Cause.** The only voter of a disk's configuration waited just 700 ms for others. MicroRaft had also elected it before the fence admitted it.

**Fix.** Without a witness, the only voter waits for every bootstrap address. The library's election at the start appends nothing and is undone, so
the old disk now catches up instead of exiting.

**Test.** `ClusterIdentityTest.firstBrokerOnAnOldDiskWaitsForItsBootstrapAddresses`.

**Still open.** If its options also list only itself, its disk, options and messages are exactly those of a healthy cluster of one, which must start.
`firstBrokerOnAnOldDiskDoesNotLeadWithItsOriginalOptions` is expected to fail. Gateways could refuse a single voter while other addresses of their
list are silent; that was not built, since one live broker must suffice for a starting node.
