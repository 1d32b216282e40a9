# Two restarted voters forgot the agreed time

**Found by** a developer, as the cost of [an earlier fix](two-clocks.md). With one broker down and one clock over 20 s off, a restart of both live brokers stopped the log.

**Cause.** Only running processes knew the last time on which two clocks had agreed.

**Fix.** `ClockWitness` keeps that time's offset from the monotonic clock in the witness directory. If two clocks disagree and no broker knows an agreed time, the restored
times decide, provided that two brokers have the same within 20 s.

**Rejected.** One broker's record alone. A suspended machine stops both its clocks, so its record would confirm its wrong time.

**Still open.** A reboot or a new container deletes the record. Two clocks without any history do not tell which is right, so the log waits;
`appendsAfterBothLiveVotersRebootBesideAWrongClock` is expected to fail.

**Cost.** One write of 8 bytes to `/dev/shm` at the start, and whenever the agreed time moves by 5 s.

**Test.** `AppendTimeTest.appendsAfterBothLiveVotersRestartBesideAWrongClock`. `waitsForAThirdClockIfTwoHaveNeverAgreed` had the same setup and the opposite expectation, and now deletes the record.
On real processes with one clock an hour ahead, the old code was not ready after 120 s, and the new code published an exact result.
