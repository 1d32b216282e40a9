# A second upgrade deleted the log of 0.1.0 without copying it

Found by an independent tester of the operator's tools.

**Symptom.** After a rollback that copied the old directory over the new one, or that left one broker its upgraded disk, the next upgrade
deleted the Kafka logs.

**Cause.** A broker deleted its log as soon as any broker knew of a cut-over, even from its own unconfirmed disk. Nothing showed that this
log had been copied.

**Fix.**

- A cut-over counts only in metadata that a quorum has confirmed. A broker with unconfirmed files says so, and the others wait.
- A broker records that it has offered its log to the copier (`migrating.json`, version 3). It moves any other log aside.
- A log that 0.1.0 may have written beside the files of an upgrade is refused at the start.
- The deletion is synced before the marker is removed.

A tester found that a truncated `history.json` was taken for a rollback. It no longer is (`MigrationStartTest.corruptFenceIsNoRollback`).

**Test.** `MigrationIT.secondUpgradeKeepsKafkaLogThatItHasNotCopied`.
