# A broker that had lost its vote during a pause was ready

**Found by** an independent tester who checked client histories. A broker was paused for 130 s. Another was killed as soon as the first was ready, and ingest stopped.

**Cause.** A broker without a vote was always ready, which [is fixed](moved-brokers.md). But right after a pause, it also still takes itself for a voter that follows a leader.

**Fix.** After a gap of over 2 s between its steps, a broker is not ready for 2 s. A voter must then catch up with the leader again.

**Test.** `VoterChangeTest.brokerThatLostItsVoteDuringAPauseVotesOnceItIsReady`.
