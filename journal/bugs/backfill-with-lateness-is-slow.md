# A backfill with lateness was 6 to 10 times slower

Found by a model that used the product as a newcomer. 5,760 windows took 41 CPU seconds without lateness, and the first 2,278 took 103 s with it.

Sealed panes waited in a queue for the cache of revisions. The queue had no limit, and every measurement of memory visited it. A seal now caches the oldest itself beyond 16 panes. In one run on a shared machine, the script took 38 CPU seconds with lateness and 54 without.

`PartitionSizeTest.queuesFewPanesForRevisionsWhileOnlyLiveWorkRuns` shows it.
