# One dead broker of three made jobs degraded

**Found by** a model that tested the replicated log. After 2 minutes, jobs had `brokers_down` and the advice `--accept-data-loss`, although both other brokers held every record.

**Cause.** The dead broker lost its vote, and fewer than three voters were taken for a growing cluster, whose input may have one copy.

**Fix.** The command `RecordThirdVoter` stores that the cluster has had three voters.

**Test.** `StoreIntegrityTest.oneDeadBrokerOfThreeIsNoProblemEvenAfterALaterReboot`.
