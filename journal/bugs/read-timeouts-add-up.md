# A result read got its 503 after 6 to 11 s

**Found by** the independent tester of the core. In fault histories, the slowest 503 took about 6 s, and once 11 s. The promise is 5 s.

**Cause.** A read passes a barrier on the control topic, to find its query, and then one on the results topic. The first queues behind any barrier in flight,
and had only the general timeout of 6 s. The second then had 5 s of its own.

**Fix.** Pages, `/latest` and the start of a stream give both barriers one timeout of 5 s.

**Cost.** A read whose barriers would pass after 5 to 11 s now gets 503.

**Limits.** Loading results from the log has its own timeout of 15 s. Job status and the other requests still have up to 6 s for each step.

**Test.** `ReadTimeoutIT` pauses a real broker. `GatewayNodeTest.failsEachReadAfterItsOwnBarrierTimeout` covers the second barrier's shorter timeout.
