# A 400 discarded a declared watermark

**Found by:** the independent tester of the clients.

**How it showed:** In a backfill with a constant `Producer-Watermark`, one wrong CSV header closed 57 windows, and the corrected batch was late.

**Cause:** A malformed request commits its sequence without a watermark, and the producer's state then derived one from the records.

**Fix:** A commit without rows does not replace a declared watermark. Like all new rules of the state machine, it applies from format 3 on, so that a replay of older entries gives the same closes.

**Test:** `ProducerHoldTest.keepsDeclaredWatermarkAfterMalformedRequest`.
