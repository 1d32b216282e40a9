# Results expired at once when the log's clock was corrected

Found by an independent tester of the core.

**Symptom.** A backfill ran while two brokers' clocks were two days behind. A minute after their correction, all its final results were gone.

**Cause.** A result's age is a difference of append times, so the step counted as two days.

**Fix.** If the append time steps forward after a barrier had shown it far behind the gateway's clock, nothing expires for as long as the step, or the retention if that is shorter.

**Rejected option.** Taking the gateway's clock as the time of publication. One gateway that is a year ahead would then keep every later result for a year.

**Test.** `ResultIndexTest.retainsAResultAfterTheClockThatStampedItIsCorrected`.

**Cost.** The index's snapshot has version 3.
