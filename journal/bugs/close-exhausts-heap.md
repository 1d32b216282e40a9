# A window's close ended every worker

**Found by** models that tested queries and takeovers. In each case valid input gave `OutOfMemoryError`, or a stall that got healthy workers evicted.

| how it showed | cause | fix |
| --- | --- | --- |
| 320,000 groups with eight `SUM(DOUBLE)` ended two roots of 512 MB. | An accumulator and a `BigDecimal` for each group and call take about 170 bytes, and the estimate had 24. | `BoxedAggregate` computes a group of under 16 rows when it is read, so the estimate holds. |
| A `CUBE` beside the partition key ended all workers. | A partition built its 32 sets at once. | `LocalPlanSlices` divides the rows by partition key, and merges the slices as partitions are merged. |
| A standby's rehearsal built an oversized result. | It had no estimate. | It shares `SpeculativeBuild`, and so the limits, with early results. |
| After a takeover, a close of 1M meters took 6 to 13 s, or ran out of heap. | The partition aggregated intervals as objects. | Backups are exact for a query whose partitions aggregate twice. |

| option for the first two | verdict |
| --- | --- |
| Charge 200 bytes for each call that may box | The estimate must assume one group for each input row, and a sum's bins multiply those. It would refuse windows that fit today. |
| Estimate the partition's plan, and suspend the job | The same overestimate, and the job gets no result. |
| **Need less** | Chosen. A small group is computed once for `HAVING` and once for the output. |

The last fix trades backup bytes for delay in those queries. Bounds as two columns of longs would let them be rounded again; that was not built.
A partition's output is still not reserved, so a `CUBE` without a selective `HAVING` can exceed the heap.

**Tests.** `SmallHeapTest` runs the first two in a JVM of 96 MB. `LocalPlanTest`.
