# The first broker of a grown cluster led alone on an old disk

**Found by** the independent tester of power loss and Raft recovery. It acknowledged 1,000 rows while the others were down, and the exact result
lacked them.

**Cause.** The only voter of a disk's configuration waited just 700 ms for others. MicroRaft had also elected it before the fence admitted it.

**Fix.** Without a witness, the only voter waits for every bootstrap address. The library's election at the start appends nothing and is undone, so
the old disk now catches up instead of exiting.

**Test.** `ClusterIdentityTest.firstBrokerOnAnOldDiskWaitsForItsBootstrapAddresses`.

**With its original options.** If it lists only itself, its disk, options and messages are those of a healthy cluster of one, so it must lead. But the nodes may know better. A starting node with
several addresses now ignores a broker that has never seen another, so nothing is acknowledged. One live broker of a larger cluster still suffices. On an empty disk, that broker also founded
a cluster with a new ID, for whose report the returning voters waited for good. It now exits when another cluster names it as a voter, as it does on an old disk.
`clientOfSeveralBrokersIgnoresAFirstBrokerThatKnowsNoOther` fails without the fix.

**Cost.** A node that lists brokers which have yet to join a cluster of one waits for the first of them.

**Still open.** If the starting gateways list only that broker too, no running process has a trace of the growth.
`firstBrokerOnAnOldDiskDoesNotLeadWithItsOriginalOptions` is expected to fail.
