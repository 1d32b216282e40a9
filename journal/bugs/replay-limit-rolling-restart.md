# A rolling restart restarts the replay limit's expiry

**Found by** the independent tester of the expiry. Two workers crashed in a job with `replay.max_records_per_second: 50`. Two minutes after their return, they were restarted in turn.
The window was exact 335 and 341 s after the return, against 210 s without the restarts.

**Cause.** `ClusterState.computeRecoveryAgeMillis` omitted the time before the oldest current worker joined, so that an outage of all workers does not end the limit. After a rolling restart, every worker is new too.

**Fix.** While it applies the control topic, each node notes the periods without a worker, and the gaps of over 5 s between records. The age omits only those, so a second outage does not restart it either.
The tester's case is now exact after 210 s.

**Rejected.** Storing the periods changes the snapshot's format. Counting every outage ends the limit when it matters most.

**Cost.** A worker that starts from a snapshot taken after an outage counts that outage, so its limit ends early. Snapshots are at least 2,048 records apart.

**Test.** `ReplayLimitExpiryTest.becomesExactInFiveMinutesIfAllWorkersAreReplacedInTurn` and `becomesExactInFiveMinutesAfterLongOutageIfOnlyWorkerRestartsAgain` failed before. `ClusterStateTest` covers snapshots and clock steps.
