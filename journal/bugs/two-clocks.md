# With one broker down, one wrong clock closed windows and deleted results

**Found by** the independent tester who checked client histories. The leader's machine, which also ran a gateway, was two days ahead for a minute. All
final results expired, and current records were `late` for two days.

**Cause.** `MedianClock` used the leader's own clock unless it knew two others.

**Fix.** Of two clocks within 20 s, their median with the last agreed time counts; a tester showed that the lower one closed windows 15 s late.
Beyond that, the one counts that still matches the last agreed time on the monotonic clock. If
there is none, appends wait.

**Test.** `AppendTimeTest`.

**Rejected.** Always the lower clock, as first proposed: one that is over a minute behind makes every current record `future`.

**What failed.** A tester showed that restarting one of the two brokers made it forget the agreed time, and stopped the log while both were ready. Brokers now report that time to each other.

**Cost.** If one voter is down, one clock is wrong and both other voters restart together, one by a reboot, ingest and reads answer 503 until the clock is corrected or the voter returns. The brokers log that, and are not ready.
The log's last append time would rule out a clock that is behind it, but not one that is behind by less than the outage.
Taking the lower clock would then reject current records as `future`, which loses a Kafka source's messages.

**Clients as a third clock.** Each status request now carries the client's rack and time. If two voters disagree and know no earlier time, the clock counts on which more racks agree than may be wrong (`ClientClocks`).
A client in the voter's own rack adds nothing, since the tester's gateway shared the wrong machine. A later tester noted that a foreground client has a default rack, so it could still confirm its own machine's clock.
Processes whose monotonic clocks have the same origin, within a minute, now count as one machine (`ClockReading`). If only the two voters' machines run, each time has one clock, and the log still waits.
`appendsAfterARebootIfEachClockIsConfirmedOnlyInItsOwnRack` is expected to fail.
