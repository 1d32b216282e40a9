# One failure during a drain stopped the log

**Found by** the independent tester of power loss and Raft recovery. With three of four brokers healthy, ingest answered 503. A full disk on a staying
voter had the same effect.

**Cause.** The drained voter left before its successor's promotion, because MicroRaft commits on two of four voters. The two voters in between
tolerate no failure.

**Fix.** The successor is promoted first. `MajorityCommit` takes the acknowledgements while there are four voters, and commits on three. A broker
whose journal fails, or hangs for 5 s, is not ready and is given no vote.

**Test.** `VoterChangeTest.survivesOneFailureAtAnyMomentOfADrain`, `drainsBesideAVoterWithAFullDiskWhichIsNotReady` and `fourVotersCommitOnlyOnThree`.

**Cost.** If all machines reboot in the moment with four voters, the log needs all four.
