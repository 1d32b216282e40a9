# Dividing the worker's largest classes

**Problem.** `JobRunner` called its parts in a hand-written order in five methods, so each new part had to edit them all.
`JobState`, `PartitionState` and `PartialOutbox` had several responsibilities each.

| class | parts |
| --- | --- |
| `JobRunner` | six `JobComponent`s over a shared `JobContext` |
| `JobState` | `JobPlacement` and `WindowProgress`. It still forwards the queries that other modules use. |
| `PartitionState` | `ReplayBacklog`, `WindowEmitter` and `KeyCompactor` |
| `PartialOutbox` | `OutboxEntry`, `OutboxUsage`, `AlternateSender` and `MergerIncarnations` |

`MergeService` and `BackupScheduler` could have implemented the interface themselves, but their packages would then form a cycle with the root.
`BackupPolicy` is the worker's only reader of `backup.mode`.

**Check.** 300 simulation seeds gave identical counters before and after the changes to `JobRunner`, `PartitionState` and the backup modes,
once one added clock read in `FixedBackupSchedule` was removed for the comparison. The simulated clock stalls at every nth read, so an added read changes a run.
A draft with further reads made `RecoveryStallTest.backsUpLargeDictionaryWithinSecondsAfterTakeover` miss its deadline. That sensitivity was not traced.
