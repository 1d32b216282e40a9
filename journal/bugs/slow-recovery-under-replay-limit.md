# Slow recoveries under a replay limit

**Found by** fault runs: windows were not exact after 5 and 12 minutes, and final only after 383 s.

**Check.** The first two ran with a limit of 400 records/s against 3,200 on one key, at which each minute of input takes eight to replay. To see whether replay also wastes its limit,
`LimitedReplayTest.replaysLiveWindowForRevisionAtNearlyTheLimit` revises a window whose rows take 120 s at the limit. It finishes within 140 s. The original runs were not repeated.

Two stalls that could have added to them are fixed: [the backlog of rounds](revision-backlog-stalls-workers.md), and [the pause for an overdue close](added-query-pauses-revisions.md).

## A low limit broke the 5 minutes

40,000 rows at 100 a second cannot keep both the limit and the promise. The promise now comes first: the limit ends once a worker has had a backlog for 3.5 minutes, and applies again to the next backlog.
Live work keeps its priority. The cost is that the limit protects the brokers only for that long.

**Test.** `ConflictingSettingsTest.becomesExactWithinFiveMinutesUnderLowReplayLimit`, which failed before.
