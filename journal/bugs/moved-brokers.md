# A broker at a new address was ready without a vote

**Found by** the independent tester of power loss and Raft recovery. Moving a second broker 5 s later stopped the log.

**Cause.** The old address kept the vote for 2 minutes, and every broker without a vote was ready.

**Fix.** A silent voter whose address belongs to no broker is replaced at once. The leader's reports list the processes to which no vote is due, and
any other broker without a vote is not ready.

**Test.** `VoterChangeTest.brokerAtANewAddressVotesOnceItIsReady`.

**Limit.** Voters are addresses, so two that move at once leave no quorum until they return to them. `VoterChangeTest.resumesAfterTwoVotersMoveAtOnce` is expected to fail.
