# A takeover lost a rare partition's schedule

**Found by** an independent tester of the Kafka connectors. After a takeover, three delayed messages of a sender with a period of 5 s were `late`.

**Cause.** Only the reader's memory had [the schedule](rare-partition-delayed-messages.md), and the next reader needed two cycles to learn it.

**Fix.** A report of a partition that is not busy has the recognized cycle and the last message's time. The next reader continues that cycle, also with the messages that it finds in its first read.

**Tests.** `SourceWatermarkTest.holdsForAnOverdueMessageThroughATakeover` and `SourceBacklogTest.keepsTheScheduleOfARarePartitionThroughATakeover`. On real processes, where a job update
replaced the readers, both delayed messages were `late` before the fix, and none after it.

**Cost.** Such a report grows by 7 bytes, and about 3 for each of up to 16 intervals. A takeover no longer ends the hold of a periodic sender that has stopped.

**Limit.** A cycle that is not recognized yet is learned again.
