# A backfill that ended at the present passed its declared watermark

**Found by** the independent tester of [the earlier fix](constant-watermark-times-out.md). An unsorted export of the last 30 minutes had its start as `Producer-Watermark`, and 61% of it was `late`.
One that ended 5 minutes earlier lost nothing.

**Cause.** Only a batch whose newest record was over a minute old restarted the timeout.

**Fix.** A batch also does if its oldest stored pane is over a minute overdue. Both rules belong to ledger version 4.

**Still open.** Since the earlier fix, a job's first producer keeps it from turning live if its clock has stopped and it declares that time. It looks like the loader of a short period,
whose records a timeout would reject, so the job waits.

**Test.** `ProducerHoldTest.holdsUnchangedDeclaredWatermarkOfUnsortedBackfillThatEndsAtCurrentTime`, and `turnsLiveAlthoughFirstProducerDeclaresItsStoppedClock`, which is expected to fail.
`timesOutUnchangedDeclaredWatermarkOfCurrentRecordsDespiteReorderedSequences` checks again that gaps do not renew a declared hold for good.
