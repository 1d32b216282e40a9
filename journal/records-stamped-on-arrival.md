# A few records with the current time ended a backfill

**Found by:** a review of the limits that the documents stated.

**How it showed:** In a simulation, 2, 4 or 100 records with the current time turned a backfill live, and its next batch, 8 s later, was late.

**Cause:** Four records confirmed any advance at once, and two after 1 s.

**Fix:** An advance of over an hour that ends within an hour of the clock waits 10 s, however many records support it. A later batch of that producer with earlier times discards it.

**Test:** `BackfillClosingTest.ignoresRecordsWithCurrentTimeIfBackfillContinuesSecondsLater`.

**Cost:** a job that goes from old records straight to current ones, without a watermark, turns live 10 s later.

## Still open

Both have tests in `KnownIngestBugsTest`.

- **Wrong times in the past, or a pause of over 10 s after wrong records.** Up to the next batch, the gateways see the same requests as from correct input with a gap, whose windows must close.
  Any wait only moves the threshold, and waiting at every gap would delay each step of a sparse backfill.
- **A lone last record far ahead closes nothing.** It is the same input as one wrong clock before a pause. Closing would lose the rest of that backfill, while an open window loses nothing, and `POST /watermark` closes it.
