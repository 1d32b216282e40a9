# COALESCE of two unmatched sides' window columns was never NULL

**Found by** a model that tested a job's SQL. After `v LEFT JOIN o LEFT JOIN f`, `WHERE COALESCE(o.window_end, f.window_end) IS NULL` kept no row.

**Cause.** The `COALESCE` of any two sides' window columns was replaced by the window column. That is right only if every row has one of those sides.

**Fix.** Each stage has a test of whether a set of sides covers all rows: both inputs' tests for a `FULL JOIN`, the left one's for a `LEFT JOIN`, and either for an inner join and inside `ON`.
Otherwise the result is the window column under the guard that one of the sides is present. It stays a window column, so a later `ON` still accepts it, as chained `FULL JOIN`s need.

**Tests.** Three in `NameResolutionTest`. `CompositeQueryGenerator` draws such anti-joins.
