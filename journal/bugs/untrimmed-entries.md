# One record of a later window kept its whole batch in the log

Found by an independent tester of the brokers' storage.

**Symptom.** A backfill with one meter whose clock was 30 days ahead got 429 for good, although nearly all its rows were in final results.

**Cause.** `FrameAppender` packed the blocks of all panes into one entry with the highest timestamp, and stores trim whole entries.

**Fix.** Only records with equal timestamps share an entry. Each further series of a batch, and each notice, costs 60 bytes on disk and 32
in the store's index. So an unordered backfill fills the index, and gets 429, sooner (`indexHoldsAsManyBatchesOverSeveralPanesAsOverOne`, expected to fail).

**Test.** `StoreCapacityTest.recordOfALaterWindowDoesNotRetainItsBatch`.

**Why that stays open.** One entry for each batch is the cause above. Sharing an entry among panes that are trimmed together needs their trim times, which depend on results that do not exist yet.
A smaller index entry, or an index on disk, would only move the limit, and changes the stores' read path. None of these was built.
