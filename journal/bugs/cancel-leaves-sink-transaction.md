# A cancel left the sink's transaction open

**Found by** the independent tester of the clients and connectors. Two jobs shared a sink topic, at a round-trip time of 150 ms. After two of three cancels of one job,
`read_committed` consumers got the other's results 31 to 35 s late.

**Cause.** An interrupted session closed its producer with a timeout of zero, so the transaction stayed open until Kafka expired it.

**Fix.** A producer with an open transaction is closed gracefully for up to 10 s, which aborts the transaction or finishes a commit in progress. It has its own thread,
because the session is interrupted again each second. A successor fences it like any earlier writer.

**Cost.** The producer's buffer of 4 MiB may outlast its memory reservation by 10 s. If the gateway crashes or cannot reach Kafka during a cancel, the transaction still waits for its timeout.

**Test.** `CancelledSinkTest.abortsOpenTransactionWhenSessionIsInterrupted` failed before. On real processes, the longest delay after three cancels was 1.2 s.
