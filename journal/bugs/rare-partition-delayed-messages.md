# A rare partition's delayed messages are late (open)

**Found by** a review of the limits in [an earlier entry](../source-idleness.md).

**Cause.** A partition that was not busy stopped holding windows after 1 s of silence, whatever else the reader knew.

**Fixed where there is evidence of a delay.**

- A partition whose intervals repeat, with up to 16 phases, holds from the time of its next message until that arrives, for up to `idle_timeout` (`MessageSchedule`). A punctual message delays nothing.
- A partition that was not read for over 2 s holds as long again, up to `producer_timeout`. Before, the reader could find it empty after a leader's failure, ahead of the producer's retry.

**Tests.** `SourceWatermarkTest.holdsForAnOverdueMessageOfARarePartition` and `holdsForAProducersRetryAfterAnOutageOfARarePartition`.

**Cost.** A periodic sender that omits a message holds results until the partition's next one. A reader needs two cycles, and at least four messages, to learn the schedule.
An independent tester showed both with a message every 5 s. Results were 4.6 s late after an omission, and still held 29 s after a stop, against 1.5 s in commit 37541fa.
The hold stays, since a lost message is worse than a late result. `closesOnTimeAfterAPeriodicSenderStops` is expected to fail. [The schedule survives a takeover](schedule-lost-in-takeover.md).

**Failed attempt.** Letting every partition that ever had a message hold like a busy one made the remaining test pass. But without any fault, windows then closed 2.6, 21.6 and 121.6 s after their
end for intervals of 3, 10 and 60 s (`passesRareAndEmptyPartitions`).

**What stays.** Until an irregular message arrives, the reader sees exactly what it would see if the partition had none. If it waits, every such topic misses
the 2 s for a result. If it does not, the message is late. Only the user knows the longest delay, and `watermark_delay` or `allowed_lateness` states it.
`SourceWatermarkTest.countsADelayedMessageOfARarePartition` is expected to fail.
