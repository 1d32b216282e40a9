# A constant in GROUP BY replaced every equal literal

**Found by** a model that tested a job's SQL. With `1 AS level` among the keys, `SPLIT_INDEX(path, '/', 1)` suspended the job with a `ClassCastException` at the first close.
With `0 AS k` in `ROLLUP`, `-SUM(v)` was NULL in the total row, because the binder writes a negation as `0 - x`.

**Cause.** `substituteGroupKeys` replaced each subtree that equals a key. `planRanking` did the same with constants in `PARTITION BY` and `ORDER BY`.

**Fix.** A literal becomes a key only through the name that `GROUP BY` used. Skipping only the literals inside calls is not enough: a subquery's `1 AS k` must be NULL in `k + 1` of a total row, and a second `1 AS c` must not.
`PlanCheck` also compiles each plan at submission, so that another mistake of this kind is refused instead of suspending a job.

**Test.** `NameResolutionTest.keepsConstantKeyApartFromEqualConstants`. Both query generators draw constant keys.

A model that tested this fix found that `CAST(1 AS BIGINT)` still matched, and that two equal columns of a subquery were one key. Every expression without a column now counts as a constant,
and under grouping sets `GroupByClause.distinguishColumns` makes a subquery's columns differ.
