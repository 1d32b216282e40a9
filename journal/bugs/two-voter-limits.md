# What two voters cannot know

Three known bugs that no protocol can fix while one disk may be old. Each has a test that is expected to fail.

## The longer absent of two crashed voters returns

**Found by** the independent testers of the brokers' storage and of client histories. C is down for over 2 minutes, B crashes, and C returns. The log waits for B,
because C lost its vote. Two promises conflict:

1. After crashes of their processes, any two voters resume.
2. After one has been silent for 2 minutes, the other two resume although one of them reboots.

Let C be silent for 2 minutes. A is cut off, and C returns. To B and C, A looks crashed, so by 1 they commit a record. Then C stops, B reboots on a copy
of its disk from before that record, and A is reachable again. A and B now see exactly what they would see after a plain reboot of B. By 2 they resume, and the record is
lost with one old disk. The same holds for every assignment of the roles, so only one promise can hold for all of them.

Keeping C's vote would trade one outage for the other. We kept 2, since a reboot beside a dead machine seems likelier, and a crashed process can be started again. If B is lost for good,
start an empty broker at its address. The test is `VoterChangeTest.resumesWhenTheLongerAbsentOfTwoCrashedVotersReturns`.

## After reboots, the log needs all three voters

**Found by** reading the manual. B and C commit a record that A lacks. All reboot, B on an old disk, and C stays down. A and B cannot tell this from
a run without that record. Release 0.1.0 trusted a witness file on the same machine, which [missed a rollback of under 200 ms](../broker-disk-rollback.md#limits), and which a snapshot of the machine
rolls back too. An empty broker at C's address resumes the log. The test is `VoterChangeTest.resumesWithTwoVotersAfterReboots`.

## Two old disks

**Found by** reading the manual, and reproduced in the simulation. If the third voter has the record, its log wins. Otherwise no disk has a trace of it.
A running node that has seen the record [now exits with an error](restore-beside-running-nodes.md) (`ClusterIdentityTest.runningClientDetectsTwoOldDisks`).
If all nodes have rebooted, the state equals that of a cluster that lost power earlier (`votersDetectTwoOldDisksAfterAllNodesHaveRebooted`). Only committing on all three
voters would prevent it, and then no broker could fail.
