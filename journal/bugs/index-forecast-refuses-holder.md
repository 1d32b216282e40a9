# The index forecast refused the producer that held the watermark

**Found by** an independent tester of [the forecast](backlog-overfills-result-index.md), on real processes.

**Symptom.** In a backfill by two named producers, one far ahead, both got 429 until results expired, which takes 24 h by default.
A Kafka source with one leading partition paused in the same way.

**Cause.** The leader's open windows filled the forecast. The holder was exempt only while closed windows took a quarter of the limit,
although its records add no window where the leader already has one. So three quarters of the acknowledged windows could not close.

**Fix.** The holder is refused only once closed windows alone exceed the limit. Those expire without further input.
A Kafka source is one producer, so its leading partitions shared the exemption. While the forecast is full, only the slowest partitions are now read.
That has its own flag, because `isLogNearLimit` also shortens the check for fast clocks.

| real processes, eight queries of 1 s | seconds closed at the last 429, before | after |
| --- | --- | --- |
| two producers, gateways of 128 MB; the leader is refused at 18,400 | 4,600 | 18,000 |
| two Kafka partitions, gateways of 160 MB | 5,883 | 22,989 |

**Test.** `ResultIndexMemoryTest.servesTheHolderOfABackfillUntilClosedWindowsFillTheIndex` failed before the fix.
`readsOnlyTheSlowestKafkaPartitionUntilClosedWindowsFillTheIndex` checks the flags that a source's reader gets.

**Cost.** If the two producers' windows are disjoint, the index can reach twice its limit instead of 1.25 times: 80% of the pool in a backfill, and all of it in a live job.
Windows with records therefore get `unavailable` versions up to twice the limit.
