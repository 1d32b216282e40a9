# Readers mixed the results of a redefined query

**Found by** independent testers of the clients and of the dashboard. After `job update --discard`, `results --follow` printed NULL as the exact value of a renamed column,
and an open dashboard kept the deleted results and plotted them beside the new ones.

**Cause.** Both identified a query by its name, and read its columns once.

**Fix.** A query has an `id` in the status, and as a stream's `Query-Id`. The command ends with an error when it changes, and the dashboard starts afresh.

**Tests.** `CommandLineIT.stopsFollowingRedefinedQuery`, `DashboardValuesIT`.
