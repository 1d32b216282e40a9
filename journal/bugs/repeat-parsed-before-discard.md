# A repeat got 409 after a query was discarded

**Found by** an independent tester of ingest, with hedged batches and a gateway that was paused during the update. A rerun gave 47 of 480 hedges a 409.

**Cause.** The paused gateway parsed them with the old plan, for which a discarded expression made some rows invalid. The first commit, under the new plan, had late rows, and
[such an answer cannot be rebuilt](repeat-with-corrected-content-type.md) from that parse. The 409 was final, although a retry would have got the answer.

A second cause showed in the code. An attempt that an update refuses has already listed its rejections. `AnswerRestorer` merged the entries of all attempts, so their hash did not match the commit's.

**Fix.** A repeat whose plan is older than the ledger's gets 429 instead of 409, like other requests in flight at an update. Each attempt's entries are also compared with the hash on their own.
In the rerun, all hedges ended with the first answer.

**Not built.** The outdated parse could classify the rows by their event times. But the ledger refuses its commit anyway if a row is beyond the update's boundary.

**Cost.** One more request for such a repeat, and a third map of the batch's entries while an answer is rebuilt.

**Tests.** `JobUpdateTest.refusesRepeatAsRetryableWhenItWasParsedBeforeADiscard` and `restoresAnswerWhenARefusedAttemptHasListedOtherInvalidRows` got the 409 before.
