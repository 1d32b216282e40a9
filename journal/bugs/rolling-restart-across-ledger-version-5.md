# `cluster restart` mixed gateways of ledger versions 4 and 5

**Found by** the tester of [the change to version 5](source-rejections-not-counted.md).

**Symptom.** On running nodes of commit 89a0f367, `cluster restart` reported success. Meanwhile the old gateway had halted with "ledger record has version=5". No data was lost.

**Cause.** [The refusal](rolling-upgrade-refused.md) depends on the version of `cluster.json`, which had not been raised with the ledger's.

**Fix.** `cluster.json` has version 4. The transport's version is unchanged, so a gateway of that commit in another directory still halts with that error.

**Cost.** That upgrade needs a full stop. **Test.** `NodeProcessesTest.refusesARollingRestartOfTheNodesOfVersion3`, which failed without the fix.
