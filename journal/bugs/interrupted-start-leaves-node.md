# An interrupted `cluster start` left a node that `cluster stop` missed

Found by an independent tester of the operator's tools.

**Symptom.** After a signal during the start, `cluster stop` reported success while a broker ran on, and the next start failed on its port.

**Cause.** The process ID reaches cluster.json only after the process has started.

**Fix.** Without a valid ID, the commands look for a process with the node's data directory whose output goes to the cluster's logs, and a start stores its ID.
A shutdown hook would not cover SIGKILL.

**Test.** `NodeProcessesTest.findsANodeWhoseProcessIdWasNotStored`.

**A regression.** An independent tester of the fix found that it scanned all processes once for each dead node: `cluster status` took 42 s instead of 3 s for 605 stopped nodes.
`start`, `stop` and `status` now scan once.

The tester of that change found that `cluster restart` no longer scanned, and refused with "is not running" for a node that `status` showed as running.
It scans too (`NodeProcessesTest.refusesARollingRestartOnlyForTheDeadNodeIfAProcessIdWasNotStored`).
So does the upgrade's check for nodes of an earlier release. It had missed a broker of 37541fa, which `cluster start` then adopted, and the start timed out
(`refusesTheUpgradeBesideAnEarlierNodeWhoseProcessIdWasNotStored`).
