# HAVING and OVER read a record's column instead of the alias of its sum

**Found by** a model that tested a job's SQL. With `CASE WHEN status >= 500 ... END AS errors` in a `WITH` clause and `SUM(errors) AS errors ... GROUP BY status`,
`HAVING errors > 2` kept no group, and a top-1 named the wrong status. The results were exact and final.

**Cause.** The input column won if its expression shared any source column with a key. Subqueries are flattened, so the column then passed as an expression over the key.

**Fix.** `ExpressionBinder` records the names that `GROUP BY` uses, and only those hide an alias. Comparing expressions instead was the first idea. It fails for `amount AS errors`, which flattens to the key itself.

**Tests.** `NameResolutionTest.resolvesNameToAliasUnlessGroupByNamesTheColumn`. `QueryGenerator` now shadows an alias with a copy of a key.
