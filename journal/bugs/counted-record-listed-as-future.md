# A counted record stayed in the rejected list as future

**Found by:** a review of the limits that the documents stated.

**How it showed:** An attempt listed a `future` record and ended as unknown. Its retry accepted the record, which stayed listed. An existing test asserted that.

**Cause:** Rejections were listed before the commit that decides them.

**Fix:** A batch with a sequence and future records lists its rejections after its commit and before its answer. A repeat lists them if the ledger has not counted them yet.

**Test:** `AcknowledgementTest.listsNoFutureRowAndCountsItOnceWhenRetryOfUnknownAttemptAcceptsIt`.

**Cost:** one more round trip to the log for such a batch.

**Invalid records** had the same fault: an update can make one valid before the retry. They are now listed after the commit too. At a load average near 100, a batch of 10 rows with an invalid one then took 17 to 25 ms, against 17 to 19, and one of 20,000 took 22 and 42 ms, against 28 (`RejectionCountTest.listsNoInvalidRecordOfAFailedAttemptThatAnUpdateHasMadeValid`).

**Overlapping attempts** each listed the same rejections, because the list and the ledger have no common commit. A reader now omits a record of the list that equals one of the 32,768 before it
and has a sequence (`DuplicateRejectionIndex`, `FirstAnswerTest.listsRejectionOfConcurrentAttemptsOnce`). A gateway that is first asked for a later page reads the list up to it once.
Attempts that differ in their headers or rejections are still both listed.

**Still open:** a batch that is repeated after its answer has expired (`ExpiredAnswerTest`).
