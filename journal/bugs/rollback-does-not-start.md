# The documented rollback did not start

Found by an independent tester of the operator's tools.

**Symptom.** After the copies from before an upgrade were put back, the brokers of commit 37541fa reported all three disks as old, and waited.

**Cause.** That refusal is right: the witnesses prove later writes. The upgrade page repeated the steps of a restore, and omitted the one that accepts the older state.

**Fix.** The page now refers to the restore. No code changed, so there is no new test. The tester's control, which deletes the witness files, starts.
