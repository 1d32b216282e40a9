# A counted record stayed in the rejected list as future

**Found by:** a review of the limits that the documents stated.

**How it showed:** An attempt listed a `future` record and ended as unknown. Its retry accepted the record, which stayed listed. An existing test asserted that.

**Cause:** Rejections were listed before the commit that decides them.

**Fix:** A batch with a sequence and future records lists its rejections after its commit and before its answer. A repeat lists them if the ledger has not counted them yet.

**Test:** `AcknowledgementTest.listsNoFutureRowAndCountsItOnceWhenRetryOfUnknownAttemptAcceptsIt`.

**Cost:** one more round trip to the log for such a batch.

**Still open:** overlapping or unknown attempts can each list the same rejection (`KnownIngestBugsTest`). The list and the ledger are separate topics without a common commit, so a fix needs the ledger to name the valid
records of the list for as long as they are kept. It was not attempted. Neither was the double count of a batch that is repeated after its answer has expired.
