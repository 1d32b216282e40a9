# The release candidate against 9f0999b9 and the baseline

The candidate is `4fb9814`. Later fixes to Kafka tables and to the deferral of checkpoints are only in the runs of `f0891fe`, the last change of product code, and of `76e6f0a`.
Unless stated, a run had an idle 32-core AMD EPYC virtual machine, with the log on its one disk. Delays are in ms. No report had a wrong value or bound.
Most lines added to `benchmarks/results` for these runs hold only the main fields of their reports.

## Against 9f0999b9

`rack-loss-all-roles --losses 2 --long-window 20s --warm-up 20s`, alternately. Each run loses the leader's rack twice: silently at a long window's end, and by SIGKILL. No violation.

| | 9f0999b9 | 4fb9814 |
| --- | --- | --- |
| worst delay | 908, 864, 891 | 667, 691, 640 |
| normal delay p99 | 686, 767, 704 | 626, 631, 628 |
| delay at the return | 737, 695, 695 | 604, 595, 599 |
| time to exact | 2222, 2255, 2216 | 1332, 1222, 1259 |
| slowest acknowledgement | 453, 324, 272 | 281, 265, 277 |
| backups, % of busy time | 14.5, 16.7, 17.1 | 10.6, 9.2, 9.1 |
| cores of all nodes | 3.25, 2.95, 2.97 | 3.02, 2.85, 2.90 |

The delays and the backups' share fell. The ranges of the total CPU time overlap, so that is no gain.

`surge --modes adaptive --long-window 90s --warm-up 20s` was **not alternated**, for lack of time. The old figures are earlier runs of `998d1fd` on 16 cores. No violation.

| | 998d1fd | 4fb9814 |
| --- | --- | --- |
| worst delay | 5156, 4407, 4738 | 707, 615, 771 |
| time to exact | 7090, 4407, 5864 | 2598, 2594, 2715 |
| peak backups, % of the log's traffic | 9.75, 9.34, 8.96 | 3.61, 3.61, 3.75 |

`gridwell --long-window 60s --warm-up 20s --data-dir /dev/shm` has one pair, on 8 cores of a loaded Intel machine. The candidate was **5% worse** in readings per CPU-second: 1.23M against 1.29M.
Its worst delay was 659 against 715, and its normal p99 632 against 736.

`f0891fe` then ran alternately with the release on the idle machine, at 2M/s with the log on disk and at 8M/s in memory. Its third run at 8M/s was left out for lack of time. No violation.

| | 2M/s, 9f0999b9 | 2M/s, f0891fe | 8M/s, 9f0999b9 | 8M/s, f0891fe |
| --- | --- | --- | --- | --- |
| readings per CPU-second | 1.80M, 1.82M, 1.53M | 1.77M, 1.78M, 1.37M | 2.29M, 3.04M, 3.14M | 3.24M, 3.25M |
| normal delay p99 | 680, 743, 738 | 579, 698, 602 | 725, 708, 717 | 614, 591 |
| worst delay | 655, 694, 703 | 575, 581, 597 | 660, 680, 707 | 607, 608 |
| time to exact | 1796, 2073, 1913 | 579, 698, 602 | 3958, 3924, 3894 | 2107, 1907 |
| backup bytes a reading | 0.20, 0.15, 0.79 | 0.05, 0.07, 0.78 | 0.31, 0.33, 0.32 | 0.14, 0.17 |

The delays fell. The CPU time is no gain: at 2M/s, the new code had **1 to 10% fewer readings per CPU-second** in each pair, and the release's runs waited more for their host.
Both third runs at 2M/s were 60 s shorter. They probably measured the job's first window, with its transfer of keys.

## Against 5b456c6

`gridwell --long-window 60s`, which had no warm-up then. No violation.

| | 5b456c6, three runs | 4fb9814, the one run above |
| --- | --- | --- |
| readings per CPU-second | 0.60M, 0.49M, 0.52M | 1.23M |
| normal delay p99 | 1311, 1279, 1149 | 632 |
| worst delay | 1050, 1010, 1065 | 659 |
| time to exact | 1311, 1315, 1425 | 1147 |

The columns differ in machine, warm-up and the log's device, so their ratio is not a measured gain. [The baseline](baseline.md) has alternating runs of earlier commits.

With 600 workers, the candidate is [no faster than 9f0999b9](fleet.md#with-the-fix).

## Targets

Each has one run unless a range is given. The runs have fewer losses, and mostly shorter windows, than the targets name.

| scenario | commit | met | missed |
| --- | --- | --- | --- |
| rack of all roles | 4fb9814 | 640 to 691 (800), with 2 losses a run instead of 20 | backups 9.1 to 10.6% (4) |
| surge, 90 s | 4fb9814 | 615 to 771 (900) | peak backups 3.6 to 3.7% (3) |
| surge, 5 minutes | 689f0f4 | | 1372 (900); 7.9% (3); a normal window took 1779 |
| `second-rack` | dc78902 | | 1606 (1200); unprotected for 3.6 s (3); 3 late results |
| 100M meters | 689f0f4 | | 1175 (1000); backups 20.7% (5) |
| `trade`, log in memory | 13745ea | | 743 against 636 for `exact`; 4.8% (1.5); a seventh of its bytes (a twentieth) |
| `two-racks`, on disk | dc78902 | | 7612 (2000); 12 late results |
| `two-racks`, in memory | 689f0f4 | 1316 (2000) | |
| `--topology` | dc78902 | | 609 to 917 at losses and 1754 at a return (800); 4.7 cores, about 1.6 times the plain runs above (1.2) |
| Flink | dc78902 | recovery 4.3 times faster (3.5) | worker CPU 1.44 (2) |
| 32M readings/s, in memory | dc78902 | | no report |
| readings per CPU-second | f0891fe | | 1.4 to 1.8M at 2M/s (3M); 3.2M at 8M/s (6M) |
| [`daily-total`](checkpoints.md#measurements), in memory | 76e6f0a | log peak, delay, time to exact, bytes | 2.8% of CPU (1) |
| [`growth`](multiplying-partitions.md), in memory | earlier | 645 (1200) | |

- Every late result was a `NORMAL_DELAY` violation.
- `two-racks` on disk took 678, 768, 1254 and 4608 at its losses, and 7612 at a return on empty disks. One acknowledgement took 6860.
  I suspect the repair's copies on the disk that five brokers share. The run in memory fits that, but it had two rounds instead of four, and nothing was traced.
- During `second-rack` the virtual CPUs waited 263 s in total for their host, against 1 to 80 s in most runs.
- `rack-loss-all-roles --rate 32000000 --workers 12 --long-window 20s --warm-up 20s --losses 2 --data-dir /dev/shm` fell 55 s behind and gave unavailable results.
  It got SIGKILL after 205 s with 52 GB of log in memory, probably from the kernel. The virtual CPUs had waited 751 s. Its values have no final check.
- The 5-minute surge and the 100M meters precede the fix of the backup cap after a catch-up (`5dc9ba8`). That surge also precedes the fix of needless checkpoints (`fbe8588`). Neither was repeated.
- The trade's windows are 30 s, which flatters `full_60s`: it replays at most one window. With 40 s windows on a busy machine it had taken 29.5 s.
