# A cursor of the rejected list passed entries that appeared later

**Found by** the tester of [the labels' fix](source-future-listed-and-counted.md), which caused it.

**Symptom.** A client paged `/rejected` while one of two gateways had pauses of 100 ms. It missed 33,030 of a source's 483,000 entries.

**Cause.** A page omitted every uncommitted label, also that of an attempt whose commit was still in flight.

**Fix.** A source's rejected record names one checkpoint that its attempt replaces (`CommitPrecondition`). While the ledger still has that checkpoint, the attempt may commit, so the page ends before it.
A page that starts there waits, if committed entries follow. The reader catches up with the ledger after it has fetched the list's end, so an unknown checkpoint is never a future one.

**Rejected.** Showing pending attempts lists counted messages as `future` again. A timeout for commits would stop a source on a slow link.

**Cost.** The records have version 3, with about 32 more bytes. If an attempt fails and its partition cannot be read again, the page with the later entries answers 503 until it can.

**Tests.** `SourceRejectionsTest.endsAPageBeforeAnAttemptThatMayStillCommit` and `skipsAKilledAttemptOnceItsMessagesAreReadAgain` failed without the fix.
