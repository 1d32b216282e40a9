# A discarded expression rejected records again in an added query

**Found by** the independent tester of [the discard's fix](discarded-query-rejects-records.md). A query with `SUM(100 / wh)` was discarded, and a later update added it again.
Records with `wh` 0 were then `invalid` for all queries, although [an added expression gives NULL](added-expression-rejects-records.md).

**Cause.** The planner shared every column of a running aggregation, also one that no current query read. So the added query got the submitted, strict column.

**Fix.** It shares only the columns that a current query reads. Stored plans are unchanged.

**Cost.** Such a query gets its own aggregation.

**Test.** `JobUpdateTest.keepsRecordWhenAddedQueryRepeatsFailingExpressionOfDiscardedQuery`.
