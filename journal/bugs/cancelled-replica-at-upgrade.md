# A cancelled job's corrupt replica stopped the upgrade

**Found by** the independent tester of [the check of synced ranges](truncated-replica-at-upgrade.md). One of three brokers of 0.1.0 was down while a job was cancelled, and had a truncated segment of that job.

| symptom | cause | state |
| --- | --- | --- |
| The upgrade was refused. Commit 37541fa took the truncation for a torn write. | The others had deleted the job's topics, so it was the only replica. | Ignoring such a replica would lose records silently if another disk is old. So the upgrade reads the control topic first, and omits a damaged job only if that no longer has it. |
| After `log/synced-ranges` was deleted, as the error advised, `cluster start` failed again. | Only the first broker exits. The others keep their scan. | The error and the documentation say to restart them. |

**Tests.** `CopyPlanTest.advisesARestartAfterTheRepair`, `toleratesACorruptReplicaOfACancelledJobOnOneBroker` and `refusesACorruptOnlyReplicaOfARunningJob`.
