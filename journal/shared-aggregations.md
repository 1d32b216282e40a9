# Sharing aggregations between queries

## Problem

A worker's cost is dominated by one hash lookup for each record and aggregation, and its memory and
backups by the keys. Planned one by one, Gridwell's six queries would be six lookups, four of them
in tables of 9 million meters.

## Options

| design | Gridwell's aggregations | tables keyed by meter |
| --- | --- | --- |
| one for each query | 6 | 4 |
| shared across window sizes | 3 | 2 |
| identified by filter, group columns and member columns, with the union of the measures (chosen) | 2 | 1 |
| one table on all keys, with coarser groups rolled up at close | 1 | 1 |

The counts follow from the plans; the alternatives were not timed. The chosen form works because a
top-N of meters within a district and a distinct count of meters within a district have the same
key. The last would save the lookup in the table of 6,000 feeders, but would tie the feeder sums,
which are cheap to back up exactly, to the rounded backup of 9 million keys.

## When a partition may rank

Sending N rows for each group instead of every key is valid only if all of these hold:

- The key includes the partition key, so the partition has each member's whole value.
- There is no `HAVING`, which could remove a listed member.
- The ranking is by one stored measure, with ties and NULLs in the operator's order.
- There is no distinct count, which would have to be joined to the surviving members.

Otherwise partitions send every key and the root ranks. That is always right, and costs traffic in
proportion to the keys. `HAVING` and rankings by an expression such as `AVG` could be decided in the
partition too, but workers would then have to evaluate expressions on intervals.

`COUNT(DISTINCT id) FILTER (...)` becomes a distinct count of `CASE WHEN ... THEN id END`. That is
no longer the partition key, but its non-NULL values still live in one partition, so counts add.
Moving the `FILTER` into the aggregation's filter would have lost the groups whose count is 0.
