# Late records in non-adjacent windows stalled every job

**Found by** the independent testers of the workers and of the guards. 3,400 late records in every second window got no revision in 5 minutes, and delayed another job by 15 s.

**Cause.** Each partition sent one batch for each range of windows. At every control record, each batch was intersected with all ranges of its round, and the set operations of `TimeRanges` and `WindowEnds` were quadratic.

**Fix.** A batch covers up to 256 ranges, `TimeRanges` searches instead of scanning, and unions of many sets sort once. Replay is planned for 256 ranges of a task at a time.

**Test.** `RevisionBacklogTest.revisesThousandsOfNonAdjacentWindows`. Without the fix it was stopped after several minutes in `FinishedWindows.containsBatch`. It now takes seconds.
