# `results` could not read a removed query

**Found by** the independent tester of the clients and connectors. HTTP served the results, and the command said that the job has no such query.

**Cause.** It takes the columns from the status, which listed only current queries.

**Fix.** The status also has `removed_queries`.

**Test.** `JobUpdateIT.printsResultsOfRemovedQuery`.
