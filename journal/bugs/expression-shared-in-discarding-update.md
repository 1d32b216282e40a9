# An update shared the expression of the query that it discarded

**Found by** the independent tester of [the previous fix](readded-expression-rejects-records.md). One update discarded a submitted query with `SUM(100 / wh)`, and added or
redefined one with the same expression. Records with `wh` 0 stayed `invalid` for all queries. With two updates they were accepted.

**Cause.** The planner counted the queries that the update discards as readers of their columns.

**Fix.** It omits them. A query that began to share a submitted expression in an earlier update [keeps it](added-expression-rejects-records.md).

**Cost.** Such a query gets its own aggregation.

**Test.** `JobUpdateTest.keepsRecordWhenAddedQueryRepeatsFailingExpressionOfDiscardedQuery`.
