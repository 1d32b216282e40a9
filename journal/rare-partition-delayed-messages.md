# A rare partition's delayed messages are late (open)

**Found by** a review of the limits in [an earlier entry](source-idleness.md).

**Why it stays.** Until the delayed message arrives, the reader sees exactly what it would see if the partition had no message. If it waits, every topic with a rare or empty partition misses
the 2 s for a result, by as long as the wait. If it does not, the message is late. Only the user knows the longest delay, and `watermark_delay` or `allowed_lateness` states it.

**Test.** `SourceWatermarkTest.countsADelayedMessageOfARarePartition`, expected to fail.
