# Offsets went back after a restart, and revisions stopped

Found by an independent tester of the core.

**Symptom.** One broker had started with a clock an hour ahead. After a later restart of all brokers and gateways, acknowledged late records were in no revision for 320 s.

**Cause.** All offset clocks adopt the highest reading, but restarted from the wall clock. A worker's cursor kept a start offset from before, and filtered every new entry.

**Fix.** A store's clock also adopts the highest offset on its disk. An entry that arrives while the disk is still loading is marked so that every cursor reads it.

**Test.** `StoreClientTest.resumesAtOffsetAfterAllStoresAndWritersHaveRestarted`.
