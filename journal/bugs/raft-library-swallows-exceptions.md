# The Raft library swallowed exceptions

**Found by** a reading of MicroRaft. No trigger is known.

**Cause.** Its tasks log an exception and continue after a half-applied step.

**Fix.** `InlineExecutor` calls a task's body itself, so the exception stops the broker. The two tasks that the library runs inline, which start a pre-vote and an election, still catch their own.
Both are repeated after a timeout.

**Test.** `RaftFailureTest`.
