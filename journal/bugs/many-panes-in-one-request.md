# A request with millions of panes exhausted the workers' heaps

**Found by:** the independent tester of limits and guards.

**How it showed:** A request of 2.5 million records in as many panes got 200, and the workers exited with `OutOfMemoryError`.

**Cause:** `CommitFilter` counted a block that awaits its commit by its encoded size, but keeps it decoded, at about 550 bytes for one row.

**Fix:** It counts the decoded view too. Blocks beyond its limit are dropped and read again, as before, and the rest count towards the job's memory.

**Test:** `CommitFilterTest`.

**Cost:** very small blocks are read again sooner.

**Still open:** such requests delay other jobs. Beside two requests of 1M panes each, a live job's acknowledgement once took 2.4 s, and its results 2.6 s instead of 0.8 s, in one run at a load of 125 on 32 cores.
With 100,000 panes, the worst was 1.0 s. The step that takes this time was not found, and no fix was tried.
