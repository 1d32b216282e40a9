# Concurrent backfills filled a gateway's heap

**Found by** an independent tester of [the holder's exemption](index-forecast-refuses-holder.md), on real processes.

**Symptom.** After several jobs had been loaded at once, both gateways stopped serving any job's results.

**Cause.** A job's limit counted other jobs' indexes, but not their pending windows, and ingest is faster than the workers.
So each job was granted 40% of an empty pool, and 80% with a holder behind a leader.

**Fix.** A backfill's limit also counts the other jobs' pending windows.
While all forecasts together exceed 80% of the pool, a holder is served only until its closed windows take a quarter of its limit.

| gateways of 128 MB, eight queries of 1 s in each job | before | after |
| --- | --- | --- |
| three jobs with one producer each | 422,400 windows admitted; the gateways refused connections | 244,800; all exact |
| two jobs, each with two producers of disjoint periods | 584,000; another job's reads got 429 | 296,000; all exact |

**Test.** In `ResultIndexMemoryTest`, `countsThePendingWindowsOfOtherJobsAgainstABackfill` and
`leavesMemoryForReadsWhenALiveHolderAndALeaderHaveDisjointWindows` failed before their rules.

**Cost.** Concurrent backfills get 429 sooner. Each job's forecast is computed four times a second, also without requests.

**Not changed.** A live job's limit ignores other jobs' forecasts, because one that is too high would pause it.
Simultaneous backlogs of several live jobs could therefore still overfill the pool, until [a later fix](live-backlogs-overfill-result-index.md).
