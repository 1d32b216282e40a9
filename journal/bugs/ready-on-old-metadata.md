# A broker on an old disk was ready with no input

Found by an independent tester of the brokers' storage.

**Symptom.** A broker on a copy of its disk from before the job reported `ready` 1 and `input_bytes` 0.

**Cause.** The store compared itself with its peers by the first metadata that it received. That could be its own broker's old copy, which
had no input topic.

**Fix.** `RaftStoreCoordinator` gives the store no metadata until a linearizable read has completed. The store then waits for every live
peer, since the first to answer may be empty too. The cost is one Raft commit for each start.

**Test.** `StoreReadinessTest.emptyStoreWaitsForLivePeerThatIsStillLoading`, and `OldBrokerDiskTest`.
