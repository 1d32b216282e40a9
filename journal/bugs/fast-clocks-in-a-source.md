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
(`keepsTheBacklogOfAPauseOnTimeInSpiteOfUnequallyFastClocks`).

## Three more cases

| case | found by | before | fix | test in `SourceWatermarkTest` |
| --- | --- | --- | --- | --- |
| The first read after a pause has only messages that are fast by that pause. | reading the code | 1,951 messages late | After an interval of twice the longest of the last 32, plus 1 s, the median counts for 16 samples. A new reader starts with a sample at the checkpoint's time. | `keepsABacklogOnTimeThatStartsWithClocksThatAreFastByThePause` |
| One fast meter went unnoticed, since no second message agreed with it, until a backlog put two in one read. | reproducing the first case | 257 of 1,000 late | In a live job, one fast message suffices. For the next 15 minutes of event time, every backlog follows the median. | `keepsABacklogOnTimeInSpiteOfOneFastClock` |
| Each slow clock counted as a backlog. | the tester | results 7.5 s late | A message that is behind the last current one is no backlog. | `closesOnTimeAtALowRateInSpiteOfFastAndSlowClocks` |

**Cost.** With a fast clock, the first 16 messages after a pause close no window.

**Limit.** A majority of clocks that are fast by a pause looks like a producer that resumes without a backlog. [An unknown fast clock](unknown-fast-clock-after-pause.md) has its own entry.
