# One cost model, aimed at the delay target

This replaces the constants of [the first controller](backup-controller.md) and of [its cap](backup-cap.md).

## Problem

The controller aimed at a fixed 2 s, and `error_budget: 0` had four times the cap. A job with a budget recovered in 2.1 s at 9M meters and
7.2 s at 50M, and one without in 0.9 and 2.5 s.

## Decisions

- A standby reads with its spare time until the close, and with all of it afterwards. One formula gives the risk of sealed panes,
  that of open panes, and the expected delay. The usual delay is measured, as the median of five windows.
- A standby reports its utilization only if it differs by 0.1 from what the primary assumes, so an even cluster sends no report.
- The cap is the same with and without a budget. A surge lowers it to the old value. A fixed high cap would let a surge flood the network,
  and a fixed low one would keep `exact` from its target. The price is that `exact` now has a quarter of its old cap in a surge.
- Folding the buffered rows before a checkpoint now counts as live work, because the close would fold them anyway. It counted as backup time before,
  so part of any fall in that share is accounting. `process_cpu_over_none_percent` has no such choice.

Deleted: the random safety factor and its share for catching up, three conditions on omission, the graded reserve of the burst, and the factor for exact jobs.
They were not measured apart.

## Result

`benchmarks/run trade --long-window 30s --warm-up 20s`, d3b127a, an idle 32-core VM, one run each. All losses were silent.

| | load | backups' share | bytes a reading | loss 450 ms after the long window's end: measured, expected | loss 2 s before a short one's |
| --- | --- | --- | --- | --- | --- |
| `adaptive`, 9M meters, 13M/s | 39% | 6.5% | 0.052 | 1.54 s, 0.92 s | 0.92 s, 1.19 s |
| `exact`, the same; ended before its report | | | | 1.31 s, for the rankings | |
| `adaptive`, 50M meters, 10M/s | 46% | 26.6% | 0.59 | 2.45 s, 0.98 s | |

The targets for delay and CPU are missed, and the budget was still 0.2 s slower than none. The earlier figures are for a kill 1 s before the end of a 60 s window, an easier case.
Without a fault, the slowest results of these runs already took 1.15 and 1.36 s.

Not yet profiled, so these are suspicions:

- The model counts half a row for each restored key. The late losses suggest about 2. A restored interval has two arrays, which are copied into the slice and again into the window's sum.
- The share is elapsed time, and all workers checkpoint at once on shared cores. It is 60 and 90 ns a key in each pane, against 13 to 17 for three checkpoints in the microbenchmark.
  The number of checkpoints in a pane was not recorded.

A first attempt ran three clusters on one VM. Closes came 10 s late and more, so it measured nothing.
