# `peak <> 0 AND wh / peak > 1` failed with a division by zero

**Found by** a model that tested clients. Commit 00fc8218 answered it in `WHERE` and `HAVING`, and PostgreSQL 15 does, although its manual promises no order.

**Cause.** The engine reorders the operands of `AND`, and in a `SELECT` list it evaluates all of them. The order had been right by chance, until a comparison was inlined into the call that divides.

**Fix.** `Connectives` puts an operand of `AND` or `OR` into a `CASE` if it divides by a variable, calls a function such as `ln`, or casts text. Its guards are the earlier operands that cannot fail in those ways, and read no other column.
An equality may be the key of a join, so each of its sides gets a `CASE` instead. An operand with a subquery is no guard, since it must run once.

**The first fix was worse than the bug.** It put every operand that calls Java into one `CASE`, after all earlier ones. A model that tested the fix found two regressions:
a join by `y.t >= x.t AND y.t < x.t + interval '3 hours'` became a cross product, and timed out at 40,000 rows; and each level of parentheses doubled the SQL, so that 20 conditions were refused.
`SelectTest` has both cases; they were written with the second fix.

A second tester found that a guard in parentheses, and a division in an equality, were still unprotected. Both are fixed, with statements that failed before.

**Still open.** A condition in `ON`, or in a subquery's `HAVING`, does not protect a division in the outer `WHERE` (`DifferentialTest.protectsDivisionByConditionOfAnotherClause`).
The engine moves conditions between those clauses. Copying the guard would be wrong under an outer join, and a barrier would stop the filtering before joins that the first fix had lost. Neither was built.

**Cost.** A guard is computed twice. These figures are of the first fix, which gave both conditions a `CASE`; now only `ln` gets one. With psql, at a load average of 120 on 32 cores, old and new ran alternately three times after a warm-up:

| condition over `generate_series` | rows | old, ms | new, ms |
| --- | --- | --- | --- |
| `g > 5 AND g / 7.0 > 100` | 1,000 | 33 to 60 | 40 to 97 |
| the same | 2M | 518 to 793 | 458 to 572 |
| `g % 3 = 1 AND g / 7.0 > 100 AND ln(g) > 2` | 1,000 | 28 to 103 | 31 to 54 |
| the same | 2M | 291 to 410 | **531 to 613** |

**Test.** `DifferentialTest`, with seven statements in `statements.sql`, of which four failed before. 10,000 generated statements with the new seed 20270110 showed no difference after the first fix.
With that seed, the test of single calls had no difference either, but compared 356 statements where it demands 358.
