# A backfill's own records closed windows past its declared watermark

**Found by** the independent tester of the core. A producer sent one unsorted day without a pause, with the day's start as `Producer-Watermark`. After 11 s, 23 hours of windows closed, and 97% of its next batch was `late`.

**Cause.** Only a moving watermark restarted the timeout. The documents said so, but also that no record moves a window past a declared watermark.

**Fix.** From ledger version 4, a stored backfill batch of a producer with a declared watermark restarts its timeout. Current records do not, so a stuck watermark still cannot keep a live job from its results.

**Cost.** Such a backfill stays in the log until its watermark advances, so a very large one gets 429.

**Test.** `ProducerHoldTest.holdsUnchangedDeclaredWatermarkWhileBackfillStoresRecords`. `timesOutProducerWhoseWatermarkStandsStillDespiteReorderedSequences` used such a producer to check that gaps do not renew a hold for good. It now checks that with a derived watermark.
