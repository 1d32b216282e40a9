# A former voter kept a cancelled job's data

**Found by** a model that tested the replicated log. It kept 11 MB of results for good.

**Cause.** Blobs are deleted by the broker's own Raft state, which stops at its removal. Frequent elections stopped the deletion too, since each leader restarted the epoch.

**Fix.** A broker without a vote discards its Raft log and blobs once the leader reports that the voters hold them all. Every voter times the epoch.

**Test.** `BrokerMembershipTest.formerVoterDeletesItsBlobsAndLog` and `frequentElectionsDoNotStopTheDeletionOfBlobs`.
