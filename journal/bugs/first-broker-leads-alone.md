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

## Growth needs the options first

If the starting gateways listed only that broker too, no running process had a trace of the growth. The cause was that a cluster could grow while the first broker's
options still described a cluster of one. The leader now registers no second broker until its own list has another (`LeaderMaintenance.canGrow`), and a broker with several
members on its disk refuses a list of only itself. `cluster start` restarts the first broker when it adds others.

| option | verdict |
| --- | --- |
| A note in the manual | Was there, and a default still lost records. |
| A trace in the witness file | It is lost with the machine, which is the case in question. |
| Refuse only the later start | Too late: an empty disk has no members to compare. Kept for clusters that grew earlier. |
| Refuse the growth | Chosen. It costs one restart of a broker that has no redundancy anyway. |

`clusterDoesNotGrowWhileTheFirstBrokerListsOnlyItself` and `brokerOfAGrownClusterRefusesToListOnlyItself` failed without it. The tests that grow a cluster now restart
the first broker beforehand, and keep their limits. The reproduction script `durability/first-broker-leads-alone` grows without that restart, so it stops at its precondition.
Reverting the disk and the options together [has no fix](../proof-reverted-brokers.md), and its expected failure is deleted.
