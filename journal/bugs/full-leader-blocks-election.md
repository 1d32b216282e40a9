# A former leader with a full disk blocked every election

**Found by** the independent tester of power loss and Raft recovery. After both followers rebooted, the term never changed.

**Cause.** It reported entries that it could not sync. The fence admitted only a log that long, and that broker cannot campaign.

**Fix.** A broker that does not lead, and whose journal fails, reports the later of its synced and its committed position. It has counted nothing
beyond those.

**Test.** `VoterChangeTest.electsALeaderBesideAFormerOneWithAFullDisk`.
