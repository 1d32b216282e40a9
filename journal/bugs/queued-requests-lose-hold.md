# Requests that waited in an overloaded gateway were late

**Found by:** the independent tester of overload.

**How it showed:** In a 4x surge of 4,000 producers, requests waited over 10 s without a 429, and were then answered `late`.

**Cause:** Requests wait for a carrier thread before their admission, some before their headers are read, while the event loop keeps the timeouts running. Reading the code showed a second cause:
a ledger entry took 1,000 renewals, and the rest were dropped.

**Fix:** A request [renews its producer from its headers on](slow-upload-loses-hold.md). For unread requests, a platform thread starts a virtual thread as a probe. While the probe waits, the gateway restarts
all running timeouts every 750 ms, and from 4 s on it answers 429. Renewals beyond 1,000 go into the next entry.

Two leads of the same tester are fixed too. Timeouts restart when a close gives up on a silent gateway, and a gateway that is not ready writes no entries that only advance them.

**Test:** `HoldRenewerTest`, `ProducerHoldTest.renewsMoreProducersThanFitInOneEntry` and `restartsTimeoutsWhenCloseTimesOutSilentGateway`, `IngestReadinessTest`.

The tester's script passed 3 of 4 runs. The other came first, at a load average near 90, and starved the script's own producers: their event loop printed nothing for 55 s, and one
sent nothing for 16 s. In a passing run, requests still waited up to 24 s before the first 429, so the probe's delay is far below a request's whole wait.

**Cost:** a dead producer holds windows for as long as any gateway is that overloaded.

In a later run at a load average near 150, 3 of 4,000 producers got `late` after answers of 503, although they had retried within 10 s. That was not traced. The same commit passed on an idle machine.

A run after [the further fixes](starved-gateway-loses-hold.md), at a load average near 200, had 15 producers with late records. The three that were printed had a pause of 6.9 s after their last 200, and then a request of 7.6 s.
The script's own event loop was starved too, and printed no progress line for 38 s instead of 5 s. So that 200 may have been sent over 3 s earlier, and the timeout may rightly have passed. The run had no record of the gateways' side, so it neither shows nor rules out a fault. One at a load average near 80 passed.
