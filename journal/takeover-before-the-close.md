# Finishing a takeover before the close

This continues [merging during the watermark delay](early-merge.md) and [continuous protection](continuous-protection.md).

## Problem

At 8M readings/s, a rack's loss usually gave a result after 700 to 770 ms, but once after 1,880 ms, and on shared cores after 1.2 to 1.3 s. The target is 800 ms, of which `watermark_delay` takes 500.

Temporary trace statements in the workers, their cursors and the root showed that most takeovers had caught up long before the close. The time went into work that waited for the close without need:

| cause | evidence, in ms after the window's end | change |
| --- | --- | --- |
| The early close started after the latest arrival of three panes. A catch-up counted as an arrival, so a worker that had just returned never closed early, and the early merge needs every worker. | Two of four survivors sealed until 660 instead of 580; under load until 783. | The estimate is at most 50 ms above the median of five panes, and ignores partitions that catch up. |
| A partition closed early only once. A failed gateway's requests arrive after that. | In the code; the acknowledgements around a loss take 230 to 650 ms. | It closes again, up to three times, and a merger replaces the earlier batch. |
| Approximate partials waited for the seal. | Computed by 353, merged at 629. | They use the early tree. |
| The root built the results after the close. If it failed meanwhile, the window needed a whole takeover. | 20 to 200 ms for six results. A loss at 680 gave 1,180. | The root and its alternate build them before the close, and append them in one step. |
| Fast probes began 500 ms before the end. | A silent loss at -1,456 was hedged at -804 and -611, and the catch-up lasted until 329. | They begin up to 2.5 s before it, in proportion to the worker's load. |
| Replay paused from -500 to 1,500, also if a group was `unavailable` until it ended. | 1,880 is that pause and one pane's replay. This is inferred: that run had no trace. | For an approximate window it pauses from 100 to 700. |

The unavailable group itself came from a self-contained backup that omitted members of small districts. b1c5a4db changed that.

## Results

`benchmarks/run rack-loss-all-roles --rate 8000000 --long-window 20s --warm-up 20s --losses 4`, seeds 1 to 6, on an idle 32-core machine with the log on disk, at 96d9b662 with the traces and the final pause of replay.
The changes were not measured one by one. Commit a69c0f12 had worst delays of 769, 1,880 and 729 ms with seed 1.

| seed | the four losses, ms | worst return, ms | median without a fault, ms |
| --- | --- | --- | --- |
| 1 | 629, 591, 640, 671 | 634 | 576 |
| 2 | 671, 662, 631, 696 | 652 | 591 |
| 3 | **822**, 613, **4,784**, 618 | 636 | 576 |
| 4 | no output: stopped at its limit of 240 s, where the others took 206 to 238 s | | |
| 5 | 634, 630, 632, 613 | 633 | 575 |
| 6 | 593, 637, 593, 656 | 636 | 575 |

No run had a violation. So **18 of 20 losses met the target**, and no return was visible.

- 822 ms was a silent loss of the Raft leader's rack at 547, which is between the close and the results' append. That loss was not traced. In others an election took about 190 ms.
- In the 4,784 ms the root's job restarted. A trace statement threw an exception whenever a result had an unavailable group, as the log of a local run with the same timeline showed.
  So that loss probably had an unavailable group. The run preceded b1c5a4db.

The later runs shared a machine whose load average was 80 to 130, and had the log in memory. None had a violation or an unavailable group.

| scenario | cores | after b1c5a4db | worst delay, ms | target |
| --- | --- | --- | --- | --- |
| `rack-loss-all-roles --window-end-only --losses 6` | 8 | yes | 683, 690, 576, 653, 667, 654 | 800 |
| `surge --long-window 90s` | 8 | no | 777 | 900 |
| the same, seed 2 | 8 | yes | 768 at the peak; **1,800** while the killed rack returned | 900 |
| `rack-loss-all-roles --window-end-only --losses 4 --string-ids --rate 3000000` | 8 | yes | **949, 940, 907, 1,388**; returns up to 3,068 | 800 |
| `second-rack --rounds 2 --long-window 20s` | 16 | yes | 784 silent, 661 killed | 1,200 |
| `second-rack --gap 2500ms --workers 6 --rate 4000000 --set replay.max_records_per_second=100000`, stopped before its final check | 8 | no | 673 silent, 761 killed | a bounded result |

The losses with string IDs were [traced later](backups-after-a-return.md). At 8M readings/s that run was stopped, because its windows closed up to 2.9 s late on 8 cores.
Not run: `surge` with 5-minute windows, and 100M meters.

The generator's chargers switch every 131 s, so heavy consumers change within windows in every run.

## Where the remaining time goes

| step, with a rack lost | ms after the window's end |
| --- | --- |
| detection | 10 to 50 after a kill, about 140 after silence |
| restore, and the catch-up from an open-pane backup | 70 to 100 more; 550 to 800 without that backup |
| early close of 12 partitions | 220 to 380 |
| early merge and build | until 350 to 470 |
| close in the ledger | 505 to 535 |
| manifests, and the digest in the control topic | 550 to 580 |
| append, and delivery to the client | 590 to 680 |

- **A return on too few cores is still slow.** When a killed rack's four JVMs started on the same 8 cores as all other nodes, results took up to 6.3 s, and closes up to 3.7 s. A resumed rack cost at most 844 ms there.
  The 2.7 s acknowledgement at 100M meters was not traced.
- **Protection.** In `second-rack` every partition was protected again after 2.4, 2.7 and 2.6 s, and once not within 4.5 s. That loss came in the middle of a pane: the last self-contained backup followed after 3.3 s,
  and the last slices after 4.7 s. The result after the second loss took 661 ms.

## Slow machines

In a fleet, some new primaries needed 12 to 30 s for a catch-up that took others under 4 s. They answered every probe, and a recovering primary was never hedged for being late.
Now its standby hedges it after 1 s, and the reserve after 2 s. That fleet also started 229 hedges for 48 lost partitions, so a worker that is 1 s late itself now waits for 1.2 s of silence.
`SlowTakeoverTest` covers the first rule. Neither has run in a fleet.

## A ranking's close

With 100M meters in 240 partitions and 2,000 districts, selecting the top members took 12% of the workers' samples. Half of that was a heap that compared keys at every tie.
`TopSelection` now finds the last score by quickselect, and compares keys only for the members that have it. CPU time for one partition, in three alternating runs on the shared machine:

| keys, groups | heap, ms | quickselect, ms |
| --- | --- | --- |
| 417,000, 2,000 | 13.2, 9.6, 10.8 | 7.5, 6.8, 8.3 |
| 187,000, 200 | 1.6, 0.9, 1.2 | 1.0, 0.7, 1.1 |

It is still a pass over all keys. At that size the larger cost is the partials: 20 of a partition's 208 members in each district, or 9.6M rows for a result of 40,000.

## Not built

| option | why not |
| --- | --- |
| Early partials list only the members above a share of the previous global cut-off, and the root verifies that each group has enough. | It would remove most of those 9.6M rows. But one short group among 2,000 sends the window to the full partials, which nobody has computed by then. It needs a second round for single groups. |
| A store sends only the reader's partitions of each block. | A standby with one partition fetched 187 MB to use 23 MB, in 330 to 700 ms, of which it waited for about 230. But the store would have to parse blocks, and the takeovers above met their targets without it. More `source.log_partitions` have the same effect. |
| Backups wait for the whole catch-up. | They ran during one of 900 ms, which still ended 700 ms before the close. |

## Wrong guesses

- That a result could be built from any early merges. After a late row, two operators of one query had different groups, and their join suspended the job in simulation seed 845. 69b68a62 requires equal digests.
- That the restore or the catch-up decided the delay. With an open-pane backup, both together take about 100 ms.
- That replay could run until 200 ms before the close. On 8 cores it stretched the early close from 80 to 280 ms, which then missed the close.
