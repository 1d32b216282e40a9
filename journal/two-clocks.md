# With one broker down, one wrong clock closed windows and deleted results

**Found by** the independent tester who checked client histories. The leader's machine, which also ran a gateway, was two days ahead for a minute. All
final results expired, and current records were `late` for two days.

**Cause.** `MedianClock` used the leader's own clock unless it knew two others.

**Fix.** Of two clocks within 20 s, the lower counts. Beyond that, the one counts that still matches the last agreed time on the monotonic clock. If
there is none, appends wait.

**Test.** `AppendTimeTest`.

**Rejected.** Always the lower clock, as first proposed: one that is over a minute behind makes every current record `future`.

**Cost.** With one voter down and a clock that was wrong since the start, ingest and reads answer 503 until it is corrected or the voter returns. The
brokers log that.
