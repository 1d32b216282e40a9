# On Kafka, a gateway that starts without another rack closes no window for 10 minutes (open)

**Found by** an independent tester of the operator's tools. With one of two racks down or removed, the other rack's gateway restarted, and results stopped.

**Cause.** [The fix for one wrong clock](one-kafka-clock.md) makes a starting gateway wait for the clock of another rack.

**Why it stays.** That start is also what a machine does that has booted with a wrong clock and holds the ledger's leader. A shorter wait would let it close future windows and expire results, which is worse
than late results. The time of the other rack's departure bounds the clock's error only for a start soon after it. No fix was built.

**Test.** `ConfirmedClockTest.hasATimeWithin15SecondsWhileTheOnlyOtherRackIsDown`, expected to fail.
