# A backfill's recomputation ignored the replay limit

**Found by** the audit of the interface. In the simulation, 2,900 rows were read again within 3 s under a limit of 100 a second.

**Cause.** A backfill partition without a backup started its live scan at the oldest unfinished window, and live work has no limit.

**Fix.** With a limit, the live scan starts after the last finished window, and replay reads the earlier panes. Later panes stay live work, since nothing shows that any worker has read them before.

The first version also took the windows before an added query's start for finished, and so limited input that no worker had read.
The independent tester of the workers found that; `doesNotLimitFirstReadOfBackfillAfterQueryIsAdded` covers it.

**Cost.** Such a job's long windows wait for the limited replay, also after a planned move.

**Test.** `LimitedReplayTest.appliesLimitToBackfillThatIsRecomputedWithoutBackup`.
