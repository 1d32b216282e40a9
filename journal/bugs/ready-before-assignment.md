# A replacement broker was ready before it had copied its input

Found by an independent tester of the operator's tools.

**Symptom.** Brokers that were replaced one after another, each under a new ID, were ready with about 20 MB of 2 GB. Acknowledged records
were lost.

**Cause.** `PeerInventories` latched `isCaughtUp` in its first round. A broker that the metadata did not list yet had no partition, so it
had nothing to compare.

**Fix.** `CatchUpMonitor` repeats the comparison every second. It needs metadata that lists the broker and, to become ready, an inventory of
every live store of each partition. A pass counts for 5 s, and a partition that moves to the store voids it. So a paused or isolated broker
stops being ready too. The partitions of a new topic are exempt, or each job submission would make all brokers unready.

The cost: a replacement is ready only after its copy (43 s for 160 MB on disks with 250 ms syncs), and a store that stays behind under
overload is not ready.

**Test.** `StoreReadinessTest`: `unregisteredStoreIsNotCaughtUp`, `storeWithNewPartitionsIsCaughtUpOnlyAfterCopyingThem` and
`isolatedStoreStopsBeingCaughtUp`.
