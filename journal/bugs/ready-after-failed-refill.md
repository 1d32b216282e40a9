# A broker whose refill failed was ready

Found by an independent tester of durability.

**Symptom.** A broker on an empty disk whose syncs failed reported `ready` 1 and `input_bytes` 0.

**Cause.** `ReplicaRepair` cleared the missing IDs when a reply arrived, and an entry counted as present once it was in the index, which
precedes its sync.

**Fix.** Only an empty reply clears missing IDs. A comparison counts only after the writes before it are synced, and any failed write voids
it. A repair takes one more round trip.

**Test.** `StoreReadinessTest.refillCountsOnlyOnceItIsSynced`.
