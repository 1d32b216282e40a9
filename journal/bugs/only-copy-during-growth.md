# A drain gave up the only copy of a grown cluster's input

**Found by** the independent tester of the operator's tools. A cluster grew from one broker to four, and the first crashed, with an intact disk, when the
others had at most 9 of its 60 MB. They reported ready, `brokers remove` succeeded, and a window of 200,000 acknowledged rows became `unavailable`.

**Cause.** Readiness and `PeerInventories.isHandoverComplete` tolerate one silent store, because an acknowledged entry has two copies. Entries from before the growth have one.
The new brokers got their votes within a second, so the cluster went on without the first.

**Fix.** The number of voters now records whether that assumption holds.

- The third voter is promoted only once both others report that a store in another rack has synced all that they held (`SecondCopyMonitor`). Until then the log needs the first
  broker, so without it nobody is ready and nothing can be drained. The second voter is promoted at once, so that the log survives the loss of the first disk.
- With fewer than three voters, no silent store is given up, and readiness needs each voter's inventory. That covers a first broker that runs but is still loading its disk.
- A client with old metadata could get an acknowledgement from the first store alone after the growth. Such a frame is now marked, and refused by a store that knows of others or has no metadata yet.
- The same mistake for blobs: a voter that had been absent for 2 minutes counted as drained at once, even if the others lacked its blobs. It now counts as a voter until they have them.

Two brokers acknowledge on both, so growth from two was safe, and a drain never leaves fewer than three.

**Rejected.**

- A flag in `StoreSet`. It changes the Raft format. The replay of earlier entries would also give other sets, fail their `ReleaseStores`, and so shift the metadata versions that are topic IDs.
- Delaying the second voter too. The loss of the first disk during the copy would then lose the whole log.

**Cost.** The cluster has two voters while it copies, so a crash of either stops the log until that broker runs again, on an empty disk if need be. In any cluster with two voters,
the third waits until both have loaded their input and compared it once. The store protocol has version 2; no stored format changes.

**Tests.** `BrokerGrowthTest`, `StoreClientTest.failsAppendsOfAClientThatKnowsOnlyTheFirstStore` and `VoterChangeTest.absentFirstBrokerIsNotDrainedWhileItHasTheOnlyCopyOfABlob`.
On real processes, with the first broker killed after 10 MB of the copy, the old code lost a window of 12,000 rows. The new code refused the removal, and the window was exact after the first broker's restart and removal.

## An upgrade in the middle of a growth

Commit 37541fa gave the votes at once, so its three voters prove nothing. `BrokerGrowthTest.upgradeDuringGrowthKeepsTheOnlyCopy` starts on disks that it wrote, and the new
brokers were ready without any input. The metadata now has `mayLackSecondCopies`. It is true if the log's first entry has no term ID, and the leader clears it once every
broker with input reports a second copy.

The first idea was to ask only the voters. That fails: a silent first broker loses its vote after 2 minutes. A flag that starts false in every cluster was rejected too,
since a broker that fails in a new cluster's first second would then block all drains. The cost is that such a cluster needs all its brokers once after the upgrade.
