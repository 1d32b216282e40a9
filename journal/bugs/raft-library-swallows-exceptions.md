# The Raft library swallowed exceptions

**Found by** a reading of MicroRaft. No trigger is known.

**Cause.** Its tasks log an exception and continue after a half-applied step.

**Fix.** `InlineExecutor` calls a task's body itself, so the exception stops the broker. The library runs the two tasks that start a pre-vote and an election inline, past the executor.
So `ElectionTimer` counts the pre-votes itself, and submits both tasks.

**Test.** `RaftFailureTest`.
