# `peak <> 0 AND wh / peak > 1` failed with a division by zero

**Found by** a model that tested clients. Commit 00fc8218 answered it in `WHERE` and `HAVING`, and PostgreSQL 15 does, although its manual promises no order.

**Cause.** The engine reorders the operands of `AND`, and in a `SELECT` list it evaluates all of them. The order had been right by chance, until a comparison was inlined into the call that divides.

**Fix.** `Connectives` puts each operand of `AND` and `OR` that calls Java into a `CASE`, after the earlier operands.
Two kinds of operand stay outside, and so neither protect nor are protected: an equality without a constant under `AND`, which may be the key of a join, and one with a subquery, which must run once.

**Cost.** All of those operands but the last are computed twice. With psql, at a load average of 120 on 32 cores, old and new ran alternately three times after a warm-up:

| condition over `generate_series` | rows | old, ms | new, ms |
| --- | --- | --- | --- |
| `g > 5 AND g / 7.0 > 100` | 1,000 | 33 to 60 | 40 to 97 |
| the same | 2M | 518 to 793 | 458 to 572 |
| `g % 3 = 1 AND g / 7.0 > 100 AND ln(g) > 2` | 1,000 | 28 to 103 | 31 to 54 |
| the same | 2M | 291 to 410 | **531 to 613** |

**Test.** `DifferentialTest`, with six statements in `statements.sql`, of which four failed before. 10,000 generated statements with the new seed 20270110 then showed no difference.
With that seed, the test of single calls had no difference either, but compared 356 statements where it demands 358.
