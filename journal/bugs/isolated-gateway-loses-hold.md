# A producer timed out while its request waited in a gateway without brokers

**Found by:** an independent tester of the core.

**How it showed:** a producer sent every 4.5 s. Its gateway was cut off from the brokers, the request got 503 after 10 s, and the retry on another gateway was `late`.

**Cause:** the renewals went through the unreachable ledger. The other gateways restarted the timeouts only after the eviction, about 7 s later, when the producer had timed out.

**First attempt:** gateways in use wrote entries in the last 3.5 s before a timeout, and 1.5 s of silence restarted the timeouts. A fault in the last 2 s was detected too late,
which an independent tester of the ingest fixes showed with a producer that sends every 9 s.

**Fix:** only the command `ExpireProducers` ends a timeout. A gateway submits it once every gateway in use has created an entry after the deadline (`ProducerTimeoutGuard`).
If one is silent for 1.5 s, or leaves the cluster, the timeouts restart, once. A gateway is in use for the timeout plus a minute after a request.
A faster 503 was rejected, because requests would no longer outlast a broker's failover.

**Tests:** `ProducerHoldTest.keepsHoldWhileIdleGatewayOfProducerCannotReachTheLedger` and `keepsHoldWhenGatewayFailsJustBeforeProducerTimeout`.
The second was seen to fail at its last assertion with `core` as it was before `ExpireProducers`; the first passed there, because the first attempt covers it.

**Cost:** a timeout takes two entries of each gateway in use, and the command. A stopped producer holds windows for one more timeout if such a gateway fails.
