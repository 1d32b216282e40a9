# The first message of a fast clock made a paused producer's backlog late

**Found by** reading the code, as a limit of [an earlier fix](fast-clocks-in-a-source.md). On real processes, 136 messages of a 15 s pause were `late`.

**Cause.** In a partition that was current, one message advances the event time as far as the clock. That also held for the first message after a pause, although a clock that is fast by up to the pause
is then not ahead of the true time, and so is not recognized.

**Fix.** The first read after a pause does not advance the partition's time. The next read with messages decides, or else the first one counts after 1 s of silence (`SourcePartition.deferredMillis`).

**Rejected.** Waiting for a second message without a timeout would hold a busy partition's windows for `idle_timeout` if the first message is the only one.

**Tests.** `SourceWatermarkTest.keepsABacklogOnTimeThatStartsWithTheFirstMessageOfAFastClock` and `SourceBacklogTest`. In the run on real processes, no message is `late` now.

**Cost.** After a pause, the held windows close one message later, and at most 1 s later.

**Limits.** A backlog that comes over 1 s after the fast message is still late, since until then the reader sees what a producer without a backlog would send.
`SourceBacklogTest.keepsABacklogOnTimeThatFollowsAnUnknownFastClockBySeconds` is expected to fail. Fast messages in two consecutive reads confirm each other, and a new reader detects only pauses above 5 s.
