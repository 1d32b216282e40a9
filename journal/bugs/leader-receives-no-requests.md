# A leader that received no requests kept leading

**Found by** a model that tested the replicated log. Large packets to the leader were dropped, and results took up to 45 s.

**Cause.** Only the small Raft messages showed a leader's health.

**Fix.** Each follower reports a request that it has forwarded for 1 s. The leader resigns if it has not received those of most voters (`LeaderHealth`). A late reply alone would also cause elections under overload.
It also resigns if its disk has failed and only another voter reaches a majority.

**Test.** `LinkFaultTest`.
