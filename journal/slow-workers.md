# Roles on slow workers, and a shorter catch-up

## Problem

With 600 workers on 30 shared machines, some machine had lost 30 to 60% of its CPU in nearly every close. Mergers and standbys stayed on it.
The slowest standby of a lost rack caught up after 0.7 to 2.5 s, and each close started 13 needless hedges.

Two traced fleet runs are compared below: **before**, with 2290b97f, and **after**, with d7ae1524. Each is one run, and the second also has the changes to merging and to the compiler.

## The signal

| option | verdict |
| --- | --- |
| Mergers report the arrival times of their inputs. | They mix the sender, the network and the receiver, and say nothing about a candidate for a merger. |
| The time from a window's end to a worker's partial. | It needs synchronized clocks, and follows the worker's roles, so a move would move the signal. |
| Steal time from the operating system. | It misses slow processors, run queues and collections, and the simulation has none. |
| The time by which idle waits exceed their timeout (`StallReporter`). | Chosen. It needs only the monotonic clock, and every worker has it. |

In `shared-hosts` with 60 workers, the rack with 60% steal time reported 280,000 to 456,000 ppm, and the racks with 15% about 100,000. In the fleet, the median worker reported 3,000, and the two slowest machines 20,000 to 60,000.

A worker reports the median of three 10 s intervals, and only a large change. The control fold compares it with the median worker. Roles leave slow workers, prefer fast ones, and never return, so nothing oscillates.
The price is a reaction time of about 20 s. A merger's standby is stored, and not derived from the ring, so that it can be chosen by speed and replaces its primary with compiled code and open connections.

### The threshold was too low at first

It was twice the median plus 8,000 ppm. In the fleet, 76 to 169 partitions then ran as duplicates, and about 80 reports arrived in each interval. The lateness of a machine's last partial against the close's median, over 17 closes:

| the machine's median, ppm | samples | median, ms | 90%, ms |
| --- | --- | --- | --- |
| under 4,000 | 314 | 11 | 40 |
| 4,000 to 16,000 | 172 | 20 | 46 to 55 |
| 16,000 and more | 24 | 14 to 27 | 60 to 72 |

So the margin is now 20,000, and a report needs a change of 8,000. That run had little steal time: 6% on the median machine.
A third run, with that margin at 3f3079e8 and 12% on the median machine, still had 101 to 181 duplicates. There they paid: see below.

## What each change gained

| change | gain | cost |
| --- | --- | --- |
| Mergers and standbys move (b629309e). | With one slow rack of 40 workers, medians of 728, 752 and 833 ms against 891, 720 and 798: none that shows. With 60 workers and a slow root, and the changes below, closes took 899 to 1,787 ms before the move and 680 to 857 from the third after it. | **The move itself delays a close.** With a slow root, the six closes around it had medians of 1,024 to 1,075 ms against 753 to 1,081, worst closes up to 3.2 s, and 25% more CPU time. A rack was a fifth of those workers, and the move came 1.7 s before a close. It now follows a close at once. |
| A slow primary's standby runs duplicates (9d7f959d). | In the fleet, the last partition's partial came 0 to 48 ms sooner, and 5 ms in the median close. In the third run it came up to 273 ms sooner, and 36 ms in the median of 19 closes. | A second partial, and one replay of the open windows. |
| An open-pane backup 1 s before the end (790df9d8). | See below. | One exact backup of 15,000 keys in each pane, only above 3 MB for each log partition. |
| The usual silence of a primary is tolerated (8f9a1a2e, and later for overdue seals). | A simulated primary that pauses 100 times for 250 ms gets 4 hedges at nine of ten phases, and 15 at one. The test used to allow 48. | A real failure of such a primary is noticed up to 290 ms later. |

## The catch-up

A standby read the whole open pane of a log partition that five partitions share: 9 MB for 133,000 rows. Aggregating took 15 to 100 ms of elapsed time, and the whole catch-up 45 to 140 ms of CPU time.
It waited up to 230 ms for a core, and up to 23 ms for collections. The waits for the brokers were not traced; they are what remains, at most about 200 ms. The controller's model expected about 60 ms, and so never backed up the open pane.

| two losses at 8M readings/s, about 20 standbys each | before | after |
| --- | --- | --- |
| rows read | 126,000 to 140,000 | 10,000 to 25,000; once 137,000 |
| CPU time, median | 88 ms | 26 ms |
| caught up, ms after the window's end: median | 125 | -19 |
| the last | 261 and 278 | 205 and 220 |

The last one gained little, since it mostly waits for a core. All now end before the last rows arrive.

| option | verdict |
| --- | --- |
| Assume a tenth of the speed in the controller. | Its backup would come just before the end, when all workers are busiest. With large dictionaries, it would back up continuously. |
| A rounded backup. | The short windows' results would become approximate, which needs a replay and a second merge. |
| The standby keeps the pane's blocks. | 9 MB in the old generation of a 96 MB heap, in every pane. |
| Every standby runs its partition. | It doubles the partials of every close. Only the standbys of slow primaries do. |
| The reserve races the standby. | It has no backup, and would fetch the whole pane. |

## Needless hedges

Before, most started 470 to 980 ms after the end, against one worker in a full collection or a long merge, and hardly any finished first. The fleet then had 0 to 3 in a steady close, and after the changes 0, and up to 11 at the peak.
Shorter closes and fewer collections explain part of that. A close that ingest stalled for 2.3 s still had about 75.

Applying the usual silence to mergers too made a merger's pause of 300 ms visible in the simulation, so only partitions use it, and only silences up to 250 ms count.
A heartbeat that says "my early partials are sent" would remove more hedges. It was not built: they cost under 1% of a close's CPU time, and it would delay the takeover after a late row.

## Safety

A seed of the simulation is mostly too short for a report. So a patched build made a random fifth of the workers slow every 2 s, and applied all rules at any cluster size. Its 400 seeds had no violation.

## What stands in the way

**A machine that has only just become slow.** `shared-hosts --workers 40` takes 60% of one rack's CPU 5 to 10 s before it loses another, which is less than the reaction time.
In one run on a busy machine, the closes after the loss took 3.0, 2.8, 2.6 and 1.8 s. Standbys in the other racks caught up in 0.2 to 0.5 s, and one in the slow rack in 3.2 s, of which it computed for about 0.3.
The reserves hedged those partitions from the log after 1.5 to 3 s. A reaction within one interval, for very long stalls, was not tried.

The two losses of the third fleet run (990 and 764 ms) say little about the catch-up: both machines were slow, so most of their partitions already ran as duplicates.

## Mergers keep their partitions

With as many partitions as workers, 50 mergers without a partition would give 50 other workers two, and each move of a merger would replay one. A merger's own partial is done when its inputs arrive.
Mergers prefer the workers with the fewest partitions, so with fewer partitions than workers they have none.

## The backups' share of the CPU

It is still 11% between faults, against a target of 4% (`rack-loss-all-roles --rate 8000000 --long-window 20s`, one run on a busy machine). No part dominates. Shares of 3,084 samples of the event loops, over 70 s with two losses:

| recurring | % | after a start or a move | % |
| --- | --- | --- | --- |
| planning | 1.3 | rehearsals | 1.5 |
| open panes | 1.2 | decoding keys | 1.3 |
| messages and bookkeeping | 1.5 | encoding keys | 0.4 |
| sealed panes | 0.7 | self-contained backups | 0.4 |

Nothing was changed for it.
