# Generating the results page

## Problem

Figures were copied by hand into several pages, and the reports named neither a commit nor a machine. The README once put the backup
cost of one run beside the delay of another.

## Decision

Each report in `benchmarks/results` has its command, commit and machine. `benchmarks/write-results` builds docs/results.md from them,
so a row's delay and cost come from one run. The page lists the last commit and the release, and counts the other runs. The README's
table is still copied by hand. The first release's reports lack those fields, and are in git history with all other superseded runs.

## Limits of the runs at b3e0f81

- The 32-core machine ran three alternating pairs with short long windows, a warm-up of 20 s and two losses each, all with the leader.
  With 30 s windows, 312b88b gives 0.90M to 0.97M readings per CPU-second, so its earlier 1.17M with 5-minute windows is no baseline for these runs.
- The runs of 20 losses, `surge` and `trade` ran on 8-core machines, with the generator and the checker. At 49138a8, 8M readings/s left
  such a machine 0 to 38% idle. Steal time reached 37%.
- In those runs of `rack-loss-all-roles`, the rack's return was often worse than its loss: at 8M readings/s, 19 losses took at most
  1.63 s and the first 5.98 s, while four returns took 2.1 to 6.1 s. Starting JVMs on the same cores is the probable cause; it was not isolated.
- The 25 s of one `trade` run was predicted: the expected delay was 23 s just before that loss. Its machine had 11% steal time on average.
  The run's other two losses took 1.7 s.
- `job status` predicted the delay of `adaptive` within 30% in 5 of the 14 losses of `trade`.
- One `new-job` run at 49138a8 did not start, because another run held its ports.
