# The fleet's tail on one machine

## The problem

With 600 workers, 42 of 45 closes waited for a machine that had lost 30% or more of its CPU. A run on 51 machines takes an hour, which is too long to compare changes.
`benchmarks/run shared-hosts` scales that fleet down. Each rack of small workers has its own cores, and real-time threads take a share of them in random slots of 20 ms.

## What was tried

| attempt | result |
| --- | --- |
| 100 workers on 16 cores, 3 s windows | The cold cluster did not recover in 2 minutes. It started about 100 hedges every 10 s, and its event loops used 11 cores. |
| 96 workers on 16 cores, 5 s windows | The start and the warm-up took 168 s. The median was then 1,657 ms without a slow rack, and 1,086 ms half a minute later with one: compilation hid the effect. |
| Brokers and gateways on two cores from the start | Ingest fell 35 s behind while they compiled. They now get all cores until the warm-up ends. |
| 8 workers a core, 5 s windows at twice the fleet's rate | Chosen. A close sends 0.2 to 0.3 MB a worker, against 0.19 in the fleet. |

Stopping the workers with signals was not built. It wakes every thread of each JVM, which would add to the CPU time that is measured.

**Where it differs from the fleet.** A rack is a fifth of the workers, not a thirtieth, so each survivor takes over far more, and losses are slower than there.
The network adds no delay. The workers still compile during the first phase.

## What each change gained

Four builds ran at once on 8 cores each of a 32-core VM, and changed cores between runs. Each build includes those above it. Cells are the median/worst delay in ms of three runs.
The host withheld over 1,700 vCPU-seconds in the runs marked †, which timed out before their losses had ended. The other runs finished with no wrong value.

`--workers 40 --warm-up 70s --closes 6 --losses 2`:

| build | no slow rack | a slow rack | the root's rack is slow | worst close of each loss |
| --- | --- | --- | --- | --- |
| 2290b97f | 1376/2221, 950/1257, 954/1405† | 1191/2281, 1174/1855, 1083/1398† | 1150/1687, 1385/2641, 833/1657† | 6468, 3910, 4775, 3025 |
| 5686e679, all hot code optimized | 750/989, 888/1158, 1141/1659† | 891/2261, 720/1084, 798/1419† | 1081/2038, 856/1479, 753/1465† | 4978, 1688, 6584, 4041 |
| b629309e, roles move | 757/1153, 894/1277, 1069/1551† | 728/1598, 752/1195, 833/1380† | 1062/2508, 1075/1481, 1024/3166† | 5437, 2399, 3783, 1040 |
| 817754cc, one merge, two roots, faster rendering | 739/1094, 754/1008, 848/1702† | 1069/1294, 647/1052, 728/1117† | 773/956, 840/1750, 757/1512† | 7640, 1123, 1176, 1051 |

Roles move after 20 s, so six closes show the move's cost and little of its gain. `--workers 40 --warm-up 70s --phases no_slow_rack,slow_root --closes 10 --losses 2`:

| build | no slow rack | the root's rack is slow | hedges a close then | a worker's CPU ms a close then | worst close of each loss |
| --- | --- | --- | --- | --- | --- |
| 2290b97f | 1119/3101†, 982/1584, 980/1889 | 2662/4276†, 1191/2447, 1259/2137 | 19†, 11, 11 | 267†, 197, 216 | 8065, 2588, 7590, 6828 |
| 817754cc | 1039/2689†, 655/1084, 737/1445 | 1199/2526†, 664/999, 696/1052 | 15†, 9.7, 6.0 | 273†, 201, 213 | 4630, 996, 2818, 1042 |
| 9d7f959d, later hedges, duplicates of slow primaries | 980/2370†, 679/1060, 754/1329 | 930/1687†, 689/1304, 755/1085 | 6.7†, 4.2, 3.7 | 248†, 210, 226 | 3688, 1989, 3032, 1231 |
| ecb2c613, a close in one commit, and later work on all of these | 945/4161†, 639/881, 661/1184 | 770/1279†, 582/928, 590/826 | 4.7†, 2.5, 2.4 | 244†, 206, 220 | 8429, 1230, 1773, 2632 |

## What remains

- **Losses.** The worst took 8.4 s, and no build was reliably below 2 s. The slowest ones were a cluster's first loss, of the root's rack. The likely cause is takeover code that runs for the first time on saturated cores; it was not traced.
- **A worker's CPU time** for each window did not fall in the first three minutes, in which the compilers still run. The bytes of a close fell by 4 to 30%.

## The generator and the checker

With TLS, `generate` takes 107 ns of CPU for a reading, a quarter of it in the kernel, and took 138 ns with string IDs. That is 9.4M readings/s on a core of a busy machine.
One late producer holds every window, so a fleet needs about one shared vCPU for each 1M readings/s.

| change | result |
| --- | --- |
| Eight hexadecimal digits at a time | Encoding a reading with a string ID fell from 26 and 29 ns to 12 and 14. Kept. |
| No branches in a reading's energy | 22 ns to 16 in one run, and no change in another. Dropped. |
| An oracle that adds rows on all its threads, with compare-and-set | For 160M readings of 9M meters, 4.4 s against 4.5, with 41% more CPU. With 100M meters, 6.5 s against 8.4. Dropped. |

An oracle that lags delays only the end of a run. The checker now waits while it advances; before, it reported unanswered batches after 60 s.

## The cost on one machine

Three alternating runs with six workers and the log in memory. `gridwell --long-window 60s` ran on 10 cores, beside `rack-loss-all-roles --losses 2 --long-window 20s` on 22.

| measure | 2290b97f | effe0fde |
| --- | --- | --- |
| 2M/s: median, ms | 590, 567, 574 | 542, 541, 545 |
| 2M/s: at the loss, ms | 599, 587, 582 | 544, 547, 541 |
| 2M/s: readings per CPU-second | 1.06M, 1.53M, 1.40M | 1.45M, 1.46M, 1.34M |
| 8M/s: median, ms | 562, 576, 579 | 540, 538, 537 |
| 8M/s: worst loss, ms | 767, 641, 664 | 740, 569, 601 |
| 8M/s: cores of all nodes | 2.87, 2.90, 3.00 | 2.69, 3.08, 3.35 |

The median delay fell by about 35 ms. The CPU times overlap, so these runs cannot exclude a rise of a few percent at 8M/s.
