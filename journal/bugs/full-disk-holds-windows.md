# One full disk stopped ingest and results for good

Found by an independent tester of overload.

**Symptom.** After a slow producer or a surge had filled one broker's disk, every request got 429, and no window closed again.

**Cause.** `CapacityGuard` also refused the producers whose records would have closed the oldest window, and only a close frees space.

**Fix.** Every producer that holds the oldest open window may use half of the reserve. Its limit also leaves out the fullest store, if two
other racks can take the append. Such records have two copies until that store has room, and it is not ready meanwhile. If a window does not
fit two disks, the refusal says that the disks must grow or a job be cancelled.

`AcknowledgementTest` expected the holder to be refused at 100 MiB, which was the deadlock. It now expects that at 50 MiB.

A tester showed the same deadlock at the limit of a store's index, where it reported no room at once. It now first reports room for
the holders alone (`StoreCapacityTest.fillingIndexLeavesRoomForHoldersBeforeItReportsNone`).

**Test.** `DiskReserveTest`, and `StoreCapacityTest.quorumHasRoomWithoutOneFullStoreUnlessAnotherIsDead`.
