# A result's texts exceeded their estimate, and a join had a fixed limit

**Found by** a model that tested limits, and by seed 6 of `RandomLargeJobsIT`. Three queries ended the root and its successors:

- A join repeated one text of 30 kB in 20,000 rows. The estimate used the mean length.
- `HAVING` kept all rows of long keys. Their size was compared with the reservation only after the build.
- A partition's plan sent texts as values, which counted as 0.

A join with over 20,000 rows more than its inputs never got a result, because reserving the product of its inputs would have refused ordinary joins.

**Fix.** What no estimate can bound is charged when it is produced (`BuildBudget`): a join's further rows, the served rows, and each served text. Beyond its estimate a build takes up to three quarters of the free memory, and then its window is oversized.
A background build's input also stays reserved now; it had left the job's measurement.

The first version charged five bytes for each byte of text, also for strings that the merger already held. A ranking of 6.7 MB of keys that had fitted 96 MB became oversized, which a sweep of sizes against the previous commit showed.

**Left.** A join tests at most 16M pairs more than its inputs have rows. That bounds the time for which it holds the one thread of all builds.

**Tests.** `OversizedWindowTest`, `JoinedTextBuildTest`.
