# A ranking ignored NULLS LAST on a partition key that the planner had chosen

**Found by** a model that tested a job's SQL. A top-2 with `ORDER BY COUNT(*) DESC, customer_id NULLS LAST` gave `[1, NULL]` instead of `[1, 3]`.

**Cause.** The ranking reduction puts NULL first, and was used for any NULL order of the partition key. Only a named key is never NULL.

**Fix.** `AggregationCatalog.isNeverNull` decides. Such a ranking now takes the general plan.

**Tests.** `NameResolutionTest.ranksNullLastInChosenPartitionKey`. A third of the generated jobs name no partition key, and a third of the rankings put NULL members last.
