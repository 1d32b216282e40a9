# What the fixes cost

`benchmarks/run gridwell --long-window 30s --warm-up 20s` on 32 otherwise idle cores of an AMD EPYC, with the two commits in turn. No run had a violation.

| | 37541fa | d4ae549 |
| --- | --- | --- |
| readings per CPU-second | 1.09M, 1.30M, 1.35M | 1.19M, 1.26M, 1.29M |
| delay without a fault, p99, ms | 688, 703, 698 | 708, 686, 741 |
| delay after the rack's loss, ms | 685, 620, 600 | 636, 640, 665 |
| acknowledgement p99, ms | 35, 32, 30 | 35, 32, 36 |

The median rate is 3% lower, which is inside the range of 37541fa. The backfill of a Kafka source and `ingest` each gained a pass over their input, and were not measured.

`benchmarks/run rack-loss-all-roles --long-window 20s --warm-up 20s --losses 2`, at 8M readings/s, had no violation either.

| | 37541fa | ca1776e |
| --- | --- | --- |
| worst delay after a loss, ms | 851, 1000, 947 | 886, 791, 878 |
| slowest acknowledgement, ms | 322, 282, 275 | 277, 326, 248 |
| workers' time on backups, % | 13.5, 12.5, 13.0 | 16.9, 17.6, 12.7 |

The first command again, after the further fixes up to 1d5d5bf. No run had a violation. The median CPU time is 3% higher, which is inside the range of 37541fa.

| | 37541fa | 1d5d5bf |
| --- | --- | --- |
| CPU-seconds of the whole run | 420, 394, 382 | 403, 408, 404 |
| delay without a fault, p99, ms | 719, 672, 653 | 703, 741, 700 |
| delay after the rack's loss, ms | 615, 603, 600 | 673, 594, 695 |
| time to the exact result, ms | 719, 672, 653 | 1588, 741, 1586 |
| acknowledgement p99, ms | 38, 32, 30 | 34, 33, 35 |

Two of the later commit's runs served the long windows as approximate first, and none of 37541fa's did. That was not traced.

## After the cap in a surge and the limit of received bytes

The commits ran in turn, with the commands of [the results page](../../docs/results.md). `surge` and then `new-job` had 16 cores, and `rack-loss-all-roles` and then `gridwell` the other 16. No run had a violation.

| | 37541fa | 998d1fd |
| --- | --- | --- |
| CPU-seconds of all four scenarios | 2664, 2435, 2254 | 2574, 2332, 2408 |
| `gridwell`: readings per CPU-second | 1.32M, 1.30M, 1.40M | 1.02M, 1.34M, 1.30M |
| `gridwell`: delay without a fault, p99, ms | 649, 660, 666 | 705, 651, 658 |
| `rack-loss-all-roles`: worst delay, ms | 1164, 1133, 783 | 823, 1159, 990 |
| `rack-loss-all-roles`: cores of all nodes | 3.39, 3.44, 3.06 | 3.43, 3.29, 3.36 |
| `rack-loss-all-roles`: workers' time on backups between faults, % | 11.8, 14.6, 10.8 | 15.4, 15.2, 14.9 |
| the same over the whole run, % | 13.0, 13.3, 13.0 | 13.7, 13.0, 12.7 |
| `surge`: worst delay, ms | 5271, 742, 3372 | 5156, 4407, 4738 |
| `surge`: peak backup traffic, % of the log's | 8.9, 10.3, 8.8 | 9.7, 9.3, 9.0 |
| `new-job`: first window on restarted workers, ms | 1033, 879, 891 | 980, 1078, 976 |

Each median is inside the range of 37541fa, except the time on backups between faults. In the run with 1.02M, the VM's CPUs waited 132 s for the host, against 6 to 84 s in the others.

**The cap in a surge has a cost.** At 175e897, where keys bypassed it, `surge` [took under 1 s](recovery-stalls.md#the-surge-against-commit-37541fa) with 35 to 41% of backup traffic. Both figures are back at those of 37541fa.

## Other scenarios

Three scenarios ran at a time, on 10 or 11 cores each, with `--warm-up 20s --data-dir /dev/shm` and the commits in turn. All but `job-update` had `--long-window 20s`. No completed run had a violation.
`rack-loss --losses 6` ran beside them, and gave no report on either commit within the 230 s that it was allowed.

| | 37541fa | 89a0f36 |
| --- | --- | --- |
| `stragglers --pauses 6`: worst delay, ms | 834, 733, 779 | 882, 868, 815 |
| the same: time to exact, ms | 980, 945, 950 | 2189, 2048, 949 |
| `second-rack --rate 4000000`: worst delay, ms | 1554, 1810, 1426 | 1894, 1442, 1480 |
| the same: time to exact, ms | 2564, 2257, 2152 | 2955, 3113, 2456 |
| `job-update`: worst delay during the updates, ms | 684, 636, 635 | 653, 682, 661 |
| `rack-loss-all-roles --rate 2000000 --losses 4 --source kafka`: worst delay, ms | 1286, 1056, 1209 | 1174, 1170, 1056 |
| `gridwell --gateways 3 --source kafka`: delay without a fault, p99, ms | 845, 840, 880 | 892, 873, 935 |
| the same: gateway cores | 1.22, 1.18, 1.20 | 1.25, 1.26, 1.23 |

With a paused worker or a Kafka source, the median delays rose by 50 to 90 ms. The exact results after a pause or a second loss came 0.7 to 1.1 s later. Neither was traced.

## After the fixes up to 71ae40d

`rack-loss-all-roles --long-window 20s --losses 3` had 13 cores of an AMD EPYC, and `gridwell --long-window 30s` ran beside it on 7. Both had `--warm-up 20s --data-dir /dev/shm`, with the commits in turn. Neither had a violation in any run.
`surge --modes adaptive --long-window 60s` ended with an exception on both commits and was not measured. That scenario requires a long window of at least 90 s.

| | 37541fa | 71ae40d |
| --- | --- | --- |
| CPU-seconds of the whole run | 1682, 1489, 1493 | 1597, 1564, 1496 |
| `rack-loss-all-roles`: delay without a fault, p99, ms | 803, 692, 679 | 743, 685, 665 |
| the same: worst delay after a loss, ms | 756, 768, 768 | 801, 765, 796 |
| the same: time to exact, ms | 2414, 2353, 2428 | 2555, 2384, 2341 |
| the same: slowest acknowledgement, ms | 252, 247, 274 | 261, 248, 248 |
| the same: workers' time on backups, % | 16.0, 12.2, 12.1 | 12.5, 13.6, 11.3 |
| `gridwell`: readings per CPU-second | 1.24M, 1.10M, 1.12M | 1.01M, 1.06M, 1.14M |
| the same: delay without a fault, p99, ms | 705, 798, 789 | 896, 855, 882 |
| the same: delay after the rack's loss, ms | 783, 808, 799 | 884, 781, 771 |
| the same: time to exact, ms | 1851, 2346, 1888 | 2606, 2095, 1851 |
| the same: slowest acknowledgement, ms | 73, 79, 81 | 94, 84, 84 |

Four medians are worse than every run of 37541fa. In `gridwell`, the delay without a fault rose by 93 ms and the slowest acknowledgement by 5 ms, and the readings per CPU-second fell by 6%. In `rack-loss-all-roles`, the worst delay rose by 28 ms. The ranges of the first two do not overlap. None was traced.
The VM's CPUs waited 19, 2 and 2 s for the host in the runs of 37541fa, and 9, 21 and 1 s in those of 71ae40d.
