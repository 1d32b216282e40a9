# The release archive lacked the upgrade steps

**Found by** an independent tester of the operator's procedures.

**Symptom and cause.** The archive's upgrade guide requires the steps in CHANGELOG.md, which `tools/release` did not copy.

**Fix.** It copies that file.

**Test.** `DemoIT.archiveHasTheChangelogWithTheUpgradeSteps`.
