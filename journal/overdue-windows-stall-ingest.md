# Many overdue windows stall ingest (open)

**Found by** a developer, on real processes that shared four cores.

**Symptom.** Twelve live jobs, each with 64 queries of 1 s, were held for 3 to 12 minutes. When their producers resumed, all requests got 503 after 10 s, in three of three runs.
The control topic lagged too, and gateways were reported as failed. The two runs that were not cut short recovered by themselves, the timed one after about a minute.

**Probable cause.** Each gateway appends up to 64 `unavailable` versions for each query in one round, here 49,152, and all pass through Raft. The next round does not wait for them, so it repeats them. The gateway's event loop was mostly idle.

**Failed attempt.** Starting no round while 64 appends of the job are in flight still gave the 503s. A limit across all jobs would delay versions past their deadline, and was not built.

**Test.** `ResultServiceTest.repeatsAFullRoundOfUnavailableVersionsOnlyAfterItsAppendsHaveEnded` is expected to fail. It shows only the repeated appends, since the simulated log has no capacity limit.
