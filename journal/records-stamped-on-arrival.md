# A few records with the current time ended a backfill

**Found by:** a review of the limits that the documents stated.

**How it showed:** In a simulation, 2, 4 or 100 records with the current time turned a backfill live, and its next batch, 8 s later, was late.

**Cause:** Four records confirmed any advance at once, and two after 1 s.

**Fix:** An advance of over an hour that ends within an hour of the clock waits 10 s, however many records support it. A later batch of that producer with earlier times discards it.

**Test:** `BackfillClosingTest.ignoresRecordsWithCurrentTimeIfBackfillContinuesSecondsLater`.

The independent tester of this fix found two gaps: such records in a job's first batch, and the producer's own watermark, which jumped at once and let another producer close its windows.
A first batch that also has rows over an hour old now counts as such an advance, and the producer's watermark ignores one until it is confirmed (`ProducerHoldTest`).

**Cost:** a job that goes from old records straight to current ones, without a watermark, turns live 10 s later. So does one whose first batch has a single stale record.

## Still open

Both have tests in `KnownIngestBugsTest`.

- **Wrong times in the past, or a pause of over 10 s after wrong records.** Up to the next batch, the gateways see the same requests as from correct input with a gap, whose windows must close.
  Any wait only moves the threshold, and waiting at every gap would delay each step of a sparse backfill.
- **A lone last record far ahead closes nothing.** It is the same input as one wrong clock before a pause. Closing would lose the rest of that backfill, while an open window loses nothing, and `POST /watermark` closes it.

An independent tester of the fix found two more regressions. One old record every 5 s kept a job from turning live, so after the first second only a batch of several records that are over an hour old contradicts the jump. A producer whose every batch ended with current timestamps never advanced, so its watermark now follows the bulk of such a batch. Both cases are in `BackfillClosingTest`.

**The fix is undone.** A third tester showed that two old readings every 5 s still kept a live job in backfill, and that an upload of the last six hours closed no window. A straggler and a resuming backfill send the same requests. A job without live results is worse than a backfill whose sender gets 422, so the original bug stays, as expected failures.
