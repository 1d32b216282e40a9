# A repeat with a corrected Content-Type was acknowledged and not stored

**Found by:** the independent tester of the clients.

**How it showed:** A CSV body sent as NDJSON got 422. With the header corrected and the same sequence it got 200 for 500 records, of which none was counted.

**Cause:** The ledger kept only a range of event times for each batch. A repeat stored nothing, and took the invalid rows of its reply from its own parse.

**Fix:** A commit carries the row count and a hash of the invalid rows (ledger format 3). A repeat whose parse differs gets the first answer, rebuilt from the rejected list and
verified by the hash, or 409. Here the row count differs, so it gets 409, which says to use a new sequence.

**Test:** `FirstAnswerTest`, `ProducerRequestsIT`.

**Not built:** with the content type in the batch ID, a body that is valid in two formats would count twice. Keeping every invalid index in the ledger has no bound.

**Failed attempt:** the first version also took `late` and `future` from the list for rows that the new parse finds invalid. The hash does not cover those, and a test got a late
row acknowledged. That case is now 409.

**Cost:** about 7 bytes for each commit, 15 with invalid rows. A differing repeat reads the whole rejected list.
A gateway of the previous release halts on format 3, so the upgrade needs a full stop. A negotiation of the format passed a rolling restart, and was removed because other fixes need that stop too.

**A stall of the fix.** An independent tester repeated a batch with 3.3M rejections after an update, and its gateway stalled for 6 s: the answer was rebuilt in sorted maps on the event loop.
It is now merged from two sorted lists, on the node's second thread. `FirstAnswerTest` and `StoredAnswerTest` cover the answers, and `FirstAnswerTest.restoresAnswerOffTheEventLoop` the thread.
