# From merged intervals to a served result

## Problem

After a failure the root has an interval for each aggregate. Output expressions, `HAVING` and the
ranking must turn those into bounds that are certain, or withhold the group.

## Expressions

One evaluator serves the gateway's derived columns, exact results and intervals. For an interval it
applies the exact operator to the bounds. That is sound without outward rounding, because each
operator is monotonic including its own rounding, and it makes exact inputs give exact bounds. `MOD`
and a divisor that may be zero give "unknown". An undecided `CASE` gives the hull of its branches.

The alternative was a second, columnar evaluator on `long` for the gateway. It would repeat every
rounding rule, so we measured the shared one first (below): 13 to 26 ns a record for a comparison,
and 79 to 139 ns for a filter with a decimal division. A job without expressions pays nothing. We
kept one evaluator; the columnar one is the next step if a filtered job is limited by its gateways.

Intervals do not know that two aggregates are correlated, so `SUM(a) - SUM(a)` is wide. That costs
availability, not correctness. An undecided `HAVING` withholds the whole window, because an
approximate window must list the same groups as its exact successor.

## Rankings

| option | why not |
| --- | --- |
| serve a ranking only if its order is certain | Two nearly equal members anywhere in the top N would withhold the group, though either order is within the budget. |
| give each row its member's own interval | The true i-th value can lie outside it, when a member further down has a wide interval. |
| bound the position as well (chosen) | |

Members are listed by lower bound. The true i-th largest value lies between the i-th largest lower
bound and the i-th largest upper bound, where the bound on unlisted members counts as any number of
members. Row i gets that range, widened to its own member's, and the last row also covers every
unlisted member. Two heaps of N entries do this in one pass.

## Cost

`tools/run-module benchmarks dev.ridethrough.benchmarks.sql.SqlBenchmark`, one thread, JDK 25 with
`-Xmx4g -XX:ActiveProcessorCount=4`, on a 32-core VM with a load average of 40 to 65 from other work,
so the figures are pessimistic. Each cell has the medians of three alternating runs.

| result | sorted by key, then built | built, then sorted by a `double` prefix of the key (kept) |
| --- | --- | --- |
| 6,000 exact groups | 5.6, 5.3, 4.9 ms | 2.5, 2.9, 1.9 ms |
| 6,000 approximate groups | 8.6, 7.4, 7.6 ms | 5.3, 5.7, 5.5 ms |
| 2 million exact groups | 7.9, 8.6, 7.2 s | 3.7, 3.7, 2.9 s |
| 2 million approximate groups | 6.3, 6.7, 7.4 s | 4.8, 4.2, 5.1 s |
| top 20 of 2 million keys (not affected) | 0.48, 0.77, 0.79 s | 0.66, 0.42, 0.67 s |

The two changes were not timed apart. A window with millions of served groups misses the 2 s delay:
each group is about ten objects. Fixing that needs columnar tables from the merger to the encoder.
