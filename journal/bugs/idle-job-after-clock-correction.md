# An idle live job closed no window after the log's clock was corrected

Found by an independent tester of the core.

**Symptom.** Two brokers' clocks were an hour behind for 25 s. A minute after the correction, a window with records still had no version.

**Cause.** A gateway learns the log's clock only from its own ledger entries, and by that outdated clock none was due.

**Fix.** It writes an entry each second while its own clock says that a close is overdue by a second.

**Test.** `ConfirmedClockIngestTest.closesAnIdleJobsWindowOnceTheClockOfTheLogIsCorrected`.

**Cost.** A gateway whose clock is ahead writes one entry a second for each idle live job.
