# Nested aggregates, joins, percentiles and DOUBLE

## Problem

Only one aggregation and one ranking could run. A utility's questions need several, and most start from one row for each meter: 9M rows that must not reach the root.

## Decisions

The keyed state is unchanged. Everything new is a stateless operator at the close, or a hidden key of an aggregation.

| question | chosen | rejected, and why |
| --- | --- | --- |
| Binding | A query is a tree of stages, each with the old pipeline. Window columns pass between stages as themselves. | A general relational algebra. The stored plans of three releases must equal the planner's, and an update compares bound queries. |
| Work in partitions | `PartitionPushdown` moves filters, aggregates and rank candidates into a `LocalTable` reduction, whose partial is a table. | Partials of `AllKeys` with a synthetic schema. They hold 128 bits, but no text, wider product or unknown value. |
| Evaluation by column | `ColumnEvaluator` computes on longs, and leaves each row that overflows, fails or is an interval to the row evaluator. | A second full evaluator. Errors and intervals would be defined twice. |
| A window over a window | The inner start is a hidden key. State is keys times inner windows. | Feeding inner results to the outer window, which needs a second log and its own recovery. |
| `FIRST_VALUE` | The event time in the accumulator's carry. Over aggregated rows: the extreme time, then the extreme value at that time, which inherits both operators' bounds. | A struct measure, with codecs of its own. |
| `SUM` of `DOUBLE` | Two integer sums, and the exponent's bin as a hidden key. One bin spans 2^-24 to 2^40. | Bins of 8 exponents with one sum: four keys for typical data. A superaccumulator: 536 bytes a key. |
| A `DOUBLE` in expressions and results | Its shortest decimal, which keeps order and identity. So intervals and result records are unchanged. | A further value class in every operator and codec. |
| Percentiles | The value is a hidden key with a count. | A sketch, whose bounds are not certain. |
| `REGEXP_EXTRACT` | RE2/J. | `java.util.regex`: one pattern could stall a gateway, and a stack overflow is not deterministic. |
| Rounding in backups | None for a query that compares aggregates for equality or rank. | Rounding, which made each such window unavailable. |
| A join's size | The root reserves 20,000 rows more than its inputs. That was a limit at first; the join now [reserves further ones](bugs/served-text-exceeds-estimate.md) itself. | Reserving the product of the inputs, which no heap has. |

## Cost

CPU time of one thread on a shared machine, best of 4. One partition has 190,000 meters, 10,000 feeders and 6 readings a meter; the root merges 48 such partials, as for 9M meters.

| query | gateway, ns a reading | worker, ns a reading | partition at the close, ms | partial, kB | merge, ms | root, ms |
| --- | --- | --- | --- | --- | --- | --- |
| sum by feeder | 0 | 6 | 4 | 40 | 10 | 5 |
| the same with a filter and an argument of 12 nodes | 59 | 6 | 2 | 53 | 8 | 3 |
| last minus first value by meter, summed by feeder | 0 | 40 | 5 | 13 | 12 | 1 |
| `HAVING` by meter | 0 | 28 | 4 | 0 | 0 | 0 |
| deduplication by meter and time | 0 | 121 | 22 | 40 | 13 | 1 |
| three percentiles of a rounded `DOUBLE` | 15 | 63 | 17 | 6,182 | 997 | 94 |
| peak of six inner windows | 7 | 14 | 2 | 241 | 86 | 1 |
| `ROLLUP` | 0 | 10 | 0 | 50 | 13 | 4 |
| `RANK` by meter | 0 | 25 | 8 | 14 | 1 | 61 |
| `AVG` of `DOUBLE` by feeder | 6 | 20 | 2 | 133 | 27 | 10 |
| top-N by `AVG` of `DOUBLE` by meter | 8 | 52 | 124 | 84 | 6 | 75 |
| join of feeders with their districts | 0 | 29 | 1 | 101 | 35 | 6 |

`ROUND` of a `DOUBLE` took 246 ns through its decimal. It now does that only near a tie. The merge of percentiles is the largest remaining cost, and exact sums by meter still use `BigDecimal`.

On real processes, one job ran ten such queries, with 20 s of allowed lateness, an update that added an eleventh, and the loss of a rack 1 s before a close. It had 6 workers and a watermark delay of 500 ms. Each size ran once, on a loaded machine.

| meters | readings a second | delay after the window's end, before the loss | after it |
| --- | --- | --- | --- |
| 20,000 | 5,000 | 0.57 to 0.69 s | 0.57 to 0.78 s |
| 1,000,000 | 400,000 offered | 0.93 to 1.23 s | 1.07 to 1.37 s |

The final sums of seven queries agreed with the plain query's. Every version was exact, so these runs did not test bounds.

### `examples/utility.yaml`, query by query

A backfill of 15 minutes: 200,000 meters with text IDs on 4,000 uneven feeders, 18M readings as Arrow from the Python package. One broker, one gateway and three workers shared 8 cores of a loaded machine, with a profiler attached.
Each row is one run of a new job, in this order, so the first rows include JIT compilation. One feeder's value was checked against NumPy, except in the two alerts. The single producer limited each run to 1.6 to 2.3M readings a second.

| query | workers' CPU, ns a reading | from the last close to its exact result, s |
| --- | --- | --- |
| `feeder_utilization` | 1,085 | 0.05 |
| `overload_alert` | 521 | 0.04 |
| `voltage_quality`, three percentiles | 619 | **1.79** |
| `register_energy`, nested | 323 | 0.12 |
| `peak_load`, a window over a window | 451 | **1.17** |
| `energy_totals`, `ROLLUP` | 315 | 0.07 |
| `silent_meters` | 343 | 0.06 |
| `deduplicated_energy` | 1,063 | 0.25 |
| `energy_today`, `CUMULATE` with a join | 505 | 0.05 |
| all nine | 3,193 | 7.77; the workers' 57 s of CPU exceeded the 10 s of input |
| all nine on 10,000 meters, on a cold cluster | | 0.95 |

The worst gap is the close of the two queries with a hidden key, and **it is not fixed**. Each of 48 partitions holds nearly every pair of feeder and voltage, or of feeder and inner window.
About half of the close is `PartialMerger` looking up and adding those pairs, with no single hot spot, and a quarter to a third is encoding them. It grows with the partitions, so a larger cluster does not shorten it.
Two designs would: merge each inner window when it closes, and divide a percentile's merge by group among shards, as rankings are.

## Evidence and wrong guesses

- `CompositeQueryGenerator` composes all constructs at random against H2, exactly and after a lossy restore. The simulation writes about half of its queries in an equivalent nested, joined or united form.
- The first mismatch was H2's: its `PERCENTILE_DISC` takes the nearest rank. The reference now indexes a sorted array.
- 22 scalar cases gave the same values in Flink 2.2.1, in one run outside the tests. Most are in `QuerySemanticsTest`.
- PostgreSQL 15 gave the same 189 rows for percentiles, `CUBE`, `GROUPING SETS`, `FULL JOIN` and `DENSE_RANK`, also outside the tests.
- The limit of 4,000 nodes first applied to each stage, so 30 stages could square a number 30 times. It now counts the earlier stages.
- `IS NOT DISTINCT FROM` was first no hash key of a join, so a simulated window with 8,748 rows exceeded the limit of pairs.
