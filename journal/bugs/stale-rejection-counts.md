# A gateway could serve counts that lacked answered rejections

**Found by:** an independent tester, by reading the code.

**How it showed:** in a simulation, a gateway that had been paused had no count of a late record that another gateway had answered.

**Cause:** `/late-records` and the job's status read the gateway's own prefix of the ledger.

**Fix:** both first wait until the gateway has reached the ledger's current end. An own entry would also be a barrier, but would let a polling dashboard advance the ledger's timeouts.

**Test:** `RejectionCountTest.readsCountOfAnsweredBatchOnGatewayThatIsBehind`.

**Cost:** one round trip to the log for each such request.
