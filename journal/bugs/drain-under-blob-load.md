# A drain never finished while large results kept arriving

**Found by** seed 81 of 150 of `OrderedFaultTest`: a learner had the whole log, but was not promoted for a minute.

**Cause.** Clients store a blob only on voters, so a learner copies each one after its commit. It counted as complete only at a sweep that found nothing missing, which under load never came.

**Fix.** A member is complete at the index of an earlier sweep once it has all blobs of that sweep. The promotion only ever required the index of the learner's addition.

**Rejected.** Sending blobs to learners too. One lost message in each sweep interval would have the same effect.

**Test.** `VoterChangeTest.drainFinishesWhileBlobsKeepArriving` failed without the fix.

**A second bug.** The new timing made `BrokerMembershipTest.replacesEveryBrokerByDraining` fail, with an append of 522 ms against its limit of 300. When the leader of four voters resigned, two of
the others each won a pre-vote, and split the vote. The resigned leader now grants its pre-vote only to the first in rank (`ElectionTimer.prefersOtherSuccessor`). Five voters will need a general rule.
