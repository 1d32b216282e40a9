# A rebooted voter did not record the agreed time

**Found by** the independent tester of [the previous fix](agreed-time-after-restart.md), twice on real processes. One broker was down, and another rebooted with its clock an hour ahead.
The log went on, but stopped when the processes of both live brokers later restarted.

**Cause.** `MedianClock` wrote its record only while the clocks agreed. The rebooted voter had the agreed time from its peer, and never wrote it.

**Fix.** The record is also written when the agreed time decides between two clocks.

**Cost.** One write of 8 bytes at such a start.

**Test.** `AppendTimeTest.restoresAgreedTimeThatWasLearnedFromAPeer`. On real processes, both brokers are now ready 5 s after the restart.
