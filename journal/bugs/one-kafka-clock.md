# With Kafka as the log, one machine's clock deleted results or rejected current records

**Found by** an independent tester of Kafka as the log. A machine with the ledger's leader and a gateway was 2 days ahead for 20 s: all results expired, and two days of windows
closed. A leader that was 2 minutes behind made current messages `future`.

**Cause.** Kafka's append time is one broker's clock. A close or an expiry also needs the writing gateway's clock, but that can be the same machine's. The limit for `future` had no second clock.

**Fix.** On Kafka, a gateway's clock is a `ConfirmedClock`: every second it asks nodes in other racks, or on other hosts if there is one rack, and stays within their range. A record
is `future` only if it is so by that clock too. Its records in a results topic carry that time in a header, which replaces an append time that is far behind. Asking Kafka's brokers would need a partition led by each, which Kafka does not guarantee.

**Test.** `ConfirmedClockTest`, `ConfirmedClockIngestTest` and `KafkaLogTest`.

**Cost.** A gateway that starts while all other racks are down [may wait for 10 minutes](gateway-without-a-second-clock.md). With two racks, a clock that is behind delays closes, and one that
is ahead lets future records in.

**A ledger's leader that is behind** still delayed closes by its error. An entry now tells whether its writer's clock is confirmed, and that time replaces an append time that is over 500 ms behind it
(`closesLiveWindowWhileTheClockOfTheLogIsBehind`). A gateway with no node in another rack or on another host has no confirmed clock. Of its two clocks either may be right, so the earlier one closes windows.

**A new job's first results** still expired early, since no gateway had written to their topic yet. A gateway with a confirmed clock now appends a barrier as soon as it opens a job
(`JobLifecycleTest.retainsFirstResultThatWasAppendedWithAnEarlyTimestamp`, whose simulated log now models the header).
