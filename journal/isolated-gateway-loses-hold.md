# A producer timed out while its request waited in a gateway without brokers

**Found by:** an independent tester of the core.

**How it showed:** a producer sent every 4.5 s. Its gateway was cut off from the brokers, the request got 503 after 10 s, and the retry on another gateway was `late`.

**Cause:** the renewals went through the unreachable ledger. The other gateways restarted the timeouts only after the eviction, about 7 s later, when the producer had timed out.

**Fix:** in the last 3.5 s before a timeout, the gateways in use write an entry about every 500 ms. If one is silent for 1.5 s, another restarts the timeouts, once (`ProducerTimeoutGuard`).
A faster 503 was rejected, because requests would no longer outlast a broker's failover.

**Test:** `ProducerHoldTest.keepsHoldWhileIdleGatewayOfProducerCannotReachTheLedger`.

**Cost:** those entries. Detection takes time, so a fault in about the last 2 s of a timeout does not extend it.

**Still open:** an independent tester of the ingest fixes showed that case on real processes with a producer that sends every 9 s (`KnownIngestBugsTest.keepsHoldWhenGatewayFailsJustBeforeProducerTimeout`).
A timeout would have to wait for a later entry of every gateway in use. That changes the ledger's rules, and was not attempted for lack of time.
