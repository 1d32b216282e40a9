# After an upgrade through 00fc8218, closed windows took records

**Found by** a model that tested the operator's tools, on real processes. A live job was updated twice on 9f0999b9, ran on 00fc8218, and was upgraded.
Its `closed_until` was a minute behind its final results. Records of those windows got 200 and were never counted, and `suspect_windows` did not name them.

**Cause.** [The replay of 00fc8218](upgrade-after-job-update.md) voids commits. That leaves a gap in their producer's sequence, whose hold then stops the replayed watermark. The repair kept that state,
and named only the panes that had closed in part.

**Fix.**

- A gateway admits no batch until the ledger has closed what the control topic had closed at the gateway's start (`PlanGuard`). That holds for any later change of the replay too.
- The repair's times extend to that closed time. If 00fc8218 has caught up meanwhile, they extend to the ledger's first close after the damaged panes, which is the one that ended the stall.

The second rule names one pane too many if nothing stalled, and all times before the ledger's last 1,024 closes if that close is older.

**Tests.** `PlanConflictTest.rejectsRowsOfWindowsThatOnlyTheControlTopicHasClosed`, `UpdateFormatsTest.namesTheWindowsThatAnEarlierUpgradeHasReopened`.
