# An added query paused revisions and replay

**Found by** the independent tester of client histories. After an update added a 10-minute window to a daily job, a revision took 477 s instead of 1 s.

**Cause.** `ReplayPause` expected a close at the ends of every operator's windows, but the ledger closes none before a query's start. So a close always seemed overdue.
A close that really was overdue had the same effect: the pause lasted four fifths of a pane, however long that is.

**Fix.** The expected close comes from `JobPlan.getLastWindowEnd`, and an overdue close pauses replay for at most 8 s at a time.

**Tests.** `RevisionBacklogTest.revisesPromptlyBeforeFirstWindowOfAddedQuery` and `ReplayPauseTest.resumesWithinTenSecondsWhileCloseOfLongPaneIsOverdue`.
