# A few fast meter clocks made a Kafka source reject the backlog of an outage

**Found by** an independent tester of the Kafka connectors. With 4 of 100 meters 45 s ahead, a restart, a paused broker or an open transaction made every message of the outage `late`.

**Cause.** Two messages that agree set a partition's event time, so it was always 45 s ahead of the clock. Windows then closed by the clock although nothing was read.

**Fix.** `FastClockFilter` limits that time in two ways.

- It may pass the clock time up to which the reader has read everything only by what exceeds the 60 s that a clock may be fast.
- If the reader has seen a fast clock or has a backlog, and most recent messages are behind earlier ones, their median counts.

The tester proposed only a limit at the last fetch that reached the end. That closes nothing during a long backlog. It also misses a producer that sends its own backlog
after an outage of Kafka, because the reader is then at the end.

**Test.** `SourceWatermarkTest.keepsTheBacklogOfAnOutageOnTimeInSpiteOfFastClocks`.

**Cost.** While a backlog is read, windows close 60 s of event time later, and the reader makes one more pass over the event times. With fast clocks, a partition that is over 5 s behind the clock
trails by about 16 further messages, or two fetches.

**Found afterwards.** A tester measured results 7.8 s late at 2 messages a second, because the median always trailed like that. Two messages that agree with each other and with the clock now
count at once (`closesOnTimeAtALowRateInSpiteOfFastClocks`).

The tester also lost a paused producer's backlog with a restart or an update during the pause, because only the reader's memory knew of the fast clocks. Its reports now carry the latest
fast time to the next reader (`remembersFastClocksThroughRestartsDuringAPause`).

Counting two messages at once caused a loss, which the tester found too. With meters 20 to 50 s fast, two of them in a producer's backlog agreed with the clock, and about 590 of 800
messages were `late`. Two messages now count only if neither is ahead of the clock, and none of the last 32 samples was behind it
(`keepsTheBacklogOfAPauseOnTimeInSpiteOfUnequallyFastClocks`). So a partition with both fast and slow clocks trails by the median. By reading, the loss remains possible if the first read
after a pause has only messages whose clocks are fast by the length of that pause.
