# On Kafka, a gateway that starts without another rack closes no window for 10 minutes (partly open)

**Found by** an independent tester of the operator's tools. With one of two racks down or removed, the other rack's gateway restarted, and results stopped.

**Cause.** [The fix for one wrong clock](one-kafka-clock.md) makes a starting gateway wait for the clock of another rack. Only the gateway's process knew the confirmed time,
and a departed node counted as another rack for good.

**Fix.** A gateway sends its time to four nodes of its own rack, which advance it by their monotonic clocks. A starting gateway uses the earlier of that time and its own.
A departed node stops counting after 600 to 1,200 ticks of the control topic (`DepartureExpiry`), which no clock step shortens.

**Rejected.** Ignoring nodes that left at their own request: after `cluster stop` all have, and the first machine to boot may have a wrong clock. Ageing departures by append times: those may be that machine's.

**Test.** `ConfirmedClockTest.continuesAfterARestartWithTheTimeThatItsRackRetained` and `ignoresADepartedRackAfterEnoughTicksButNotAfterAClockStep`. With the rack removed, the tester's script
had no result before the fix, and has one after 1.7 s with it.

**A second rolling restart** still stopped results, as another tester of the operator's tools found. A gateway did not pass on a time that was itself retained, so workers that restarted after it held none.
It now offers that time, and a node without one accepts it (`keepsItsTimeThroughRepeatedRollingRestarts`). Taking the later of two retained times was rejected: rounding could add a millisecond in each exchange.

**Open.** If all nodes of the last rack restart before the departure expires, the gateway still waits. A machine that has booted with a wrong clock and holds the ledger's leader looks the same,
and would close future windows and expire results, which is worse than late results. `hasATimeWithin15SecondsWhileTheOnlyOtherRackIsDown` is expected to fail.
Earlier releases' snapshots have no tick count, so departures before an upgrade count as recent.
