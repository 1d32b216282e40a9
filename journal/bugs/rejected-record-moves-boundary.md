# A rejected record moved an update's boundary

**Found by:** the independent tester of SQL and input formats.

**How it showed:** One record dated 2099 was rejected, and a query that was added to the backfill then started a year later, at the present.

**Cause:** The boundary followed a batch's largest time, clamped to the future limit, including rows that the plan had rejected. That was meant to keep a retry's answer equal.

**Fix:** The boundary follows only the stored panes. [A retry's answer is now restored](repeat-with-corrected-content-type.md) if the update has changed a row's validity.

**Test:** `JobUpdateTest.startsAddedQueryAfterNewestStoredRecordDespiteFutureRecord`.

`JobUpdateIT` expected the boundary after a rejected record. Its batch now also has a stored record in that pane, and its assertions are unchanged.

## Still open

This was reproduced, and has a test in `JobUpdateTest` that is expected to fail.

- **A stored record far ahead moves the boundary past it.** Its block lacks the added query's columns and has the old pane size, so its window cannot be exact in that query.
  Starting earlier needs queries with gaps in their windows, in the plan, the workers and the results.

An attempt gave an added query the windows in up to eight gaps without rows before the boundary: a list of ranges in `QueryLifetime`, and two epochs for each gap.
Its tests did not finish, so it is unverified and was not merged. It also made added columns start at the first gap in every job with such gaps, and a second update still started after the far record.

A smaller change was considered and not built: starting early only a query that has an existing query's window and aggregation. It would pass the test, which renames a query, but not help a query that computes anything new.

A further attempt left panes out of the boundary if they follow a gap of the longest window plus 1 minute. It passed that test, and was reverted because it gave wrong exact results.
With a record of 2 before the update and one of 10 after it, the far window of an added `SUM(id)` was 10 instead of 12: the worker had aggregated the first block under the old plan. `SUM(id * 2)` was 20 instead of 24.
