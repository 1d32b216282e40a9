# Closing during the watermark delay

## Problem

A worker with 3M keys spent 100 to 150 ms on a close, which lies on the path of every result and competes with a takeover.
Profiles showed it idle for the 200 ms before: the pane's last rows had arrived, and it waited for `watermark_delay`.

## Options

| option | verdict |
| --- | --- |
| **Compute the partials in advance, and use them if the pane's row count is unchanged at the seal** | Built, for exact tumbling windows of jobs without `allowed_lateness`. |
| Keep the candidates, and correct them with the rows that follow | Works for any input, but a negative row can remove a candidate, so it needs a second path beside the full one. Not built. |
| Send the early partials to the standby as its backup | A late loss would then cost nothing, but they are about 4 MB a pane, against 7 MB for all backups. Not built. |

Work in advance is lost when another row comes. So a worker starts 20 ms after the latest arrival of the last three panes' rows, only when it is idle, and once for each pane.
Input that uses the whole watermark delay never triggers it. Gateways announce commits of a pane that has just ended at once, instead of within 250 ms.

## Result

`benchmarks/run trade --modes adaptive --rate 10000000 --long-window 50s`, one run each on a busy machine. The generator's readings are at most 200 ms late.

| | delay of the last four short windows without a fault, ms | silent loss 450 ms after the long window's end, ms |
| --- | --- | --- |
| before | 834, 800, 796, 826 | 1,401 |
| after | 657, 659, 635, 652 | 1,182 |

## Samples that were dropped

A partition's seal can arrive before the control record of the close. The open pane was then gone, its row count was overwritten with 0, and the pane gave no sample.
A worker could thus have one delayed pane as its only sample, and not close early. `EarlyMergeTest` failed for 5 of 30 seeds, and for none once the count was kept.
The bisection first blamed an unrelated commit, which had only changed the schedule of the test's one seed.
