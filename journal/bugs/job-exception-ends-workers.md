# One job's exception ended every worker

**Found by** the independent tester of the workers, through an `EXTRACT` that threw in the root. The worker halted, the root moved, and the next worker halted.

**Cause.** Any exception on a worker's event loop or build thread halted the process.

**Fix.** Every entry into a job's runner passes a `FailureLatch`: steps, timers, messages, cluster changes, status and metrics. The root has a second
latch for background builds and append callbacks. After the first exception the latch runs nothing more, so a failed build cannot mark its window as finished.
The worker suspends the job, with the exception as the reason, and retries after 2 s, doubling to 2 minutes. Closing a runner no longer reads its partitions.
An exception in membership, the control reader or the log client's own step still halts the node. The simulation and the fault tests still fail on any job's exception.

**Test.** `JobFailureTest`: an inline build, a background build and a message handler. All three ended the simulated process before.

**Cost and limits.** An exception that would not repeat now delays its job by 2 s and a replay, where the halt caused a takeover from backups.
An exception from inside a call to the log client counts as the calling job's.

**Also fixed,** from the reading of the tester of the bounds: the status skips a hedge that the cluster state already names as primary. It had no backup state yet,
so `BackupScheduler.describeOperators` threw `NullPointerException`, as `PartitionHostTest` showed.
