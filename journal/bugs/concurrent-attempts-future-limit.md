# Concurrent attempts at one batch got different answers

**Found by:** the independent tester who checked histories of requests.

**How it showed:** Three attempts at a batch around the limit for `future` got `accepted` of 521, 526 and 548. The results counted records that the first answer had rejected.

**Cause:** Each attempt took its own limit, and the ledger merged all their commits.

**Fix:** The state machine ignores a commit whose future limit or invalid rows differ from the batch's first commit, and that attempt gets the first answer. It cannot use the table of
answers, which snapshots omit. So the gateway checks that table, and its commit says how many first commits it had seen. `FirstCommitTable`, which is in the snapshot, covers
the later ones. If it has already dropped one of them, the commit is ignored and answered as unknown.

**Test:** `FirstAnswerTest.givesConcurrentAttemptsOneAnswer`, `FirstCommitTableTest`.

**Cost:** up to 32,768 entries of about 20 bytes in a snapshot. A commit that reaches the ledger 20 s or 32,768 batches behind its gateway's state gets 503.
