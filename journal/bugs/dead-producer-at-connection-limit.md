# A dead producer held windows for as long as a gateway accepted no connection

This was the stated cost of [an earlier fix](starved-gateway-loses-hold.md). A gateway that stayed at its connection limit restarted all timeouts for ever.

**Fix.** It stops after 2 minutes without an accepted probe. The longest wait in the starved runs was 43 s. From then on the gateway counts as unreachable, and its producers must use another.

**Tests.** `AcceptQueueMonitorTest`.
