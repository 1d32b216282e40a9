# A request with millions of panes exhausted the workers' heaps

**Found by:** the independent tester of limits and guards.

**How it showed:** A request of 2.5 million records in as many panes got 200, and the workers exited with `OutOfMemoryError`.

**Cause:** `CommitFilter` counted a block that awaits its commit by its encoded size, but keeps it decoded, at about 550 bytes for one row.

**Fix:** It counts the decoded view too. Blocks beyond its limit are dropped and read again, as before, and the rest count towards the job's memory.

**Test:** `CommitFilterTest`.

**Cost:** very small blocks are read again sooner.
