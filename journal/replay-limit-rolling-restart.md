# A rolling restart restarts the replay limit's expiry

**Found by** the independent tester of the expiry. Two workers crashed in a job with `replay.max_records_per_second: 50`. Two minutes after their return, they were restarted in turn.
The window was exact 335 and 341 s after the return, against 210 s without the restarts.

**Cause.** `ClusterState.computeRecoveryAgeMillis` omits the time before the oldest current worker joined, so that an outage of all workers does not end the limit. After a rolling restart, every worker is new too.

**Still open.** The control state would have to keep the time since which it has had a worker, which changes the snapshot's format. Without the omission, the limit would not apply after an outage.

**Test.** `ReplayLimitExpiryTest.becomesExactInFiveMinutesIfAllWorkersAreReplacedInTurn` is expected to fail.
