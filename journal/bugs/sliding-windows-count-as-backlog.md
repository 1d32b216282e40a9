# A live job with sliding windows got 429 beside another job's backlog

**Found by** a tester of [the limit on live backlogs](live-backlogs-overfill-result-index.md), on real processes.

**Symptom.** A gateway of 128 MB had ten jobs. One had 16 queries of one hour that slide by 10 s, and only current records. Once another live job had 288,000 pending windows, its requests without `Producer-Id` got 429 until that job was cancelled. Commit 89a0f367 accepted them.

**Cause.** Each current record makes all overlapping windows pending, and `ResultService.findBacklogRefusal` took those for a backlog.

**Fix.** A live job's allowance also includes the overlap of its sliding windows. Its own limit still counts them.

**Cost.** Other jobs' pending windows do not count against that overlap, as before the limit.

**Test.** `ResultIndexMemoryTest.acceptsCurrentRowsOfSlidingWindowsBesideALiveJobWhoseForecastExceedsThePool` failed before.

## The watermark delay

The allowance now also includes the windows that end within `watermark_delay`. The first attempt had no cap, and failed `boundsTheOpenWindowsOfSeveralLiveJobs`: jobs with a delay of 800 s together exceeded its bound.
So the jobs with such windows share a tenth of the pool. Beyond that share, the heap is the limit, and 429 is right. The case `watermark_delay: 25s` of `acceptsCurrentRowsBesideALiveJobWhoseForecastExceedsThePool` covers it.
