# An absolute budget made every average unavailable

**Found by** the independent tester of bounds. With `{relative: 0.5%, absolute: 1000}`, the loss of one worker left `AVG` unserved for 23 s. The stricter `0.5%` served it in 1.1 s.

**Cause.** Backups applied the absolute part to each measure in that measure's unit, so the count behind the average was rounded as if it could be off by 1,000 records.

**Fix.** `QueryPlan.computeMeasureBudget` gives backups the absolute part only if the query serves and ranks its aggregates unchanged. Any expression or `HAVING` over them leaves the relative part alone.
Results are still checked against the whole budget.

**Cost.** Such a query's backups are more precise, and so larger, for all measures of its operator. Without a relative part they are exact.

**Test.** `AbsoluteBudgetTest`.
