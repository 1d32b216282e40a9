# Backlogs of several live jobs filled a gateway's heap

**Found by** a developer in the code of [the fix for backfills](index-forecast-ignores-other-jobs.md), and reproduced by another on real processes.

**Symptom.** Four live jobs, each with eight queries of 1 s and a long `watermark_delay`, were loaded at once on gateways of 128 MB. They were admitted 736,000 windows, twice the pool. Once those closed, the gateways stopped serving.

**Cause.** A live job's limit counted other jobs' indexes, but not their pending windows. So each job was granted half of the pool.

**Fix.** `ResultService.findBacklogRefusal` also counts the others' pending windows. Two conditions keep a forecast that is too high from pausing a healthy live job:

| condition | why |
| --- | --- |
| The job's own pending windows exceed 10% of the pool, divided by the number of jobs. | A job without a backlog is not affected, and these allowances have a bounded sum. |
| A backfill's forecast counts only if that many of them are closed, and only then is the holder refused. | Closed windows get their results without further input, so this refusal ends by itself. |

The rerun admitted 270,400 windows, all of which became exact, and a fifth job was served throughout.

**Cost.** A live backlog beside large forecasts proceeds at the pace of its workers.

**Not changed.** A live job without a backlog can still grow into room that other jobs' open windows will need, at the rate at which its own windows close.

**Tests.** In `ResultIndexMemoryTest`, `boundsTheOpenWindowsOfSeveralLiveJobs` and `boundsTheClosedWindowsOfSeveralLiveJobs` failed before.
`acceptsTheBacklogOfALiveJobBesideABackfillWhoseForecastExceedsThePool` and `acceptsCurrentRowsBesideALiveJobWhoseForecastExceedsThePool` cover the conditions.
