# A paused voter repeated a drain that had been undone

**Found by** the independent tester of power loss and Raft recovery. The voter resumed after 75 s, and the active broker became `drained`.

**Cause.** A dead client's session expires after two epochs, and the request in the voter's socket then looked new.

**Fix.** Each request names an epoch before which it was not applied. The leader drops it if its session may have expired by then.

**Test.** `VoterChangeTest.pausedVoterDoesNotRepeatADrain`. It is a race: a first version of the test passed without the fix, and one of the three
seeds of this one failed.
