# Many overdue windows stalled ingest

**Found by** a developer, on real processes that shared four cores.

**Symptom.** Twelve live jobs, each with 64 queries of 1 s, were held for 3 to 12 minutes. When their producers resumed, all requests got 503 after 10 s, in three of three runs.
The control topic lagged too, and gateways were reported as failed. The two runs that were not cut short recovered by themselves, the timed one after about a minute.

**Probable cause.** Each gateway appends up to 64 `unavailable` versions for each query in one round, here 49,152, and all pass through Raft. The next round does not wait for them, so it repeats them. The gateway's event loop was mostly idle.

**Failed attempt.** Starting no round while 64 appends of the job are in flight still gave the 503s. A limit across all jobs would delay versions past their deadline, and was not built.

**Fix.** One `UnavailableWindows` record holds a round's windows of all queries as ranges, and a job has one such append in flight. A round of 4,096 appends becomes one.
Each range states its spacing, because the index may not know an added query's window. The record is also the payload of its versions, so the index needs no new field. A round still has at most 64 windows of a query, which bounds the index between two checks of its limit.

**Evidence.** The same jobs were held for 3 minutes, and then sent records for 60 s. All eight nodes shared four cores of a heavily loaded machine. One run each:

| | responses | slowest batch | afterwards |
| --- | --- | --- | --- |
| 9f0999b9 | 12 with 200, and 72 with 503 | over 60 s | the status got 503 |
| with the fix | 677 with 200 | 0.8 s | the first query of each of three sampled jobs had only exact windows |

**Test.** `ResultServiceTest.keepsOneAppendOfUnavailableVersionsInFlight` was an expected failure with a limit of 64 appends. The simulated log has no capacity limit, so it only counts them.
