# After a power loss, three voters waited for a broker without a vote

**Found by** the independent tester of power loss and Raft recovery. The successor of a drained voter did not return, and the log did not resume.

**Cause.** A promotion from two voters could commit on one bad disk and the learner, so the fence waited for learners.

**Fix.** Beside three voters, a [promotion](voter-loss-during-drain.md) now commits on two of them, so they stop waiting after 5 s. The learner could
still lead with a promotion that only a bad disk held. So the voter skips 100 terms, and counts the others' positions only once they have reached its
term.

**Test.** `VoterChangeTest.votersResumeAfterAPowerLossWithoutTheLearner`.

**Limit.** One or two voters still wait for their learner.
