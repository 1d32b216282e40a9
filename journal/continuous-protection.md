# No gap in a partition's protection

## Problem

A partition had no usable backup in four situations:

1. From a silent failure to the eviction, 4 s later, and for 3 s after every takeover.
2. After a planned move, until the former primary had the new primary's dictionary.
3. After a rebalance of standbys, which discarded the old copy first.
4. After a compaction of the keys or a lost message, which started a new session.

## Decision

| change | closes | alternative |
| --- | --- | --- |
| A *reserve* in a third rack gets backups after 0.7 s of silence, and is the standby from the eviction on. | 1 | The former fallback worker was a hash of the placement, so it changed with the eviction. Permanent backups to two racks would double the cost. |
| Backups wait 0.5 s after a takeover, or until just after a near close. | 1 | |
| A successor backs up to its future standby before it reports that it is ready. Sessions name their sender, not an epoch, so they outlast the move. | 2 | Sharing the old primary's key IDs sends the same bytes, and needs a handover of the session. |
| A *next standby* reports its complete copy, and only then replaces the standby. The freeze near a window's end is deleted. | 3 | A freeze only moves the gap. |
| A standby keeps the old session's copy until the new one is complete. | 4 | |

The controller also plans at deadlines instead of five times a second, aims at 800 ms instead of 1 s, and closes restored windows during the watermark delay.

## Measurements

**Each row is one run**, on 14 cores of a 32-core machine whose load average was 45 to 265, with the log in memory and a warm-up of 20 s. No run had a violation or an unavailable group.
Early partials, larger replay reads and a new worker scheduler landed during the same hours, so no row shows one change's gain by itself.

| scenario | state | worst delay, ms | target | cost | target |
| --- | --- | --- | --- | --- | --- |
| `second-rack --rounds 2` | with the corrected model | 623 silent, 604 killed | 1,200 | protected again after 1.8, 2.7, 1.7 and 3.0 s | 3 s |
| `surge --long-window 90s` | first version | 1,427 | 900 | peak 20.7% of the log | 3% |
| the same | with the corrected model | 1,180 | 900 | 12.6% | 3% |
| `rack-loss-all-roles --losses 4` | before the corrected model | 1,281, 559, 599, 745 | 800 | 17.5% of busy time | 4% |
| `rack-loss --losses 2`, 50M meters at 4M/s on 6 workers | before all changes | 1,160, 841; returns 851 | 1,000 | 24.3% | 5% |
| the same | with the corrected model | 863, 802; returns 941 | 1,000 | 30.5% | 5% |

The last run had a median of 830 ms without any fault, because the machine was overloaded.
Not run: 20 losses, a surge with 5-minute windows, 100M meters, `--string-ids`, the log on disk, and `trade`. Heavy consumers change in every run, as the generator's chargers switch every 131 s.

## Where the remaining time goes

In the second surge run the rack fell silent at -984 ms:

| step | from | to |
| --- | --- | --- |
| slow probes | -984 | -418 |
| restore | -418 | -386 |
| one standby reads the whole pane of 7 partitions: 12M rows, of which aggregating takes 693 ms | -386 | 1,098 |
| close, merge and delivery | 1,098 | 1,180 |

The standbys with 4 partitions finished at 466 and 782 ms, and the fourth had only one. The probable cause is that a replacement waits for the dictionary if the old standby has it, which takes minutes in a surge.
A standby with a self-contained backup now probes fast from 2 s before the end. That should save about 350 ms, and **was not measured**.

The bytes' peak was not located in time. Dictionaries are due outside a surge, and a surge is detected from samples of 5 s, so the ramp is the first suspect.

## Where the backups' time goes

Shares of the event loops' samples, outside any recovery:

| part | 9M meters, with deadlines | 50M meters, before |
| --- | --- | --- |
| open-pane backups | 2.8 | 8.0 |
| sealed panes | 0.3 | 2.5 |
| planning | 0.8 | 2.1 |
| rehearsals | 2.6 | 2.6 |
| decoding keys | 0.3 | 1.4 |
| messages | 0.8 | 1.1 |

The scenarios report far more. Their fault-free periods are short and follow a start or a return, when standbys decode dictionaries and rehearse: at 50M meters, that was 14% of the first two minutes.
At 50M meters, a third of the encoding is the 6,000 feeder sums of each partition, and half of that looks up their hints. **The sparse encoder was not built.**
The lower target and the corrected model probably add a second open-pane backup in each pane, which was not counted.

## Wrong guesses

- **That a catch-up runs at the measured speed.** The model allowed 800 ms for a pane that took 770 to 1,160 ms, while the rack's store failed over and all survivors fetched and compiled at once.
  It also counted one log partition where a standby fetches two. It now assumes 40% of the speed, which is fitted to that one loss.
- **That all background keys could go at a quarter of the base.** Queries without a self-contained backup then lacked their keys when the first backup was due.
- **That a successor has a share of the cap.** The share counted only primaries, so it sent 32 KB/s, and a rack's return took 25 s.
- **That reserves can always be promoted.** In an outage of most workers, that piled partitions on the first ones to return.

## Not done

A standby still fetches whole log partitions. The 2.7 s acknowledgement during a return at 100M meters was not traced; at 50M meters, the longest around a fault was 85 ms.
`trade` now restarts all nodes before each mode, so that none gains from a warmer compiler, but its comparison has not been run since.

## Against the release

`benchmarks/run rack-loss-all-roles --rate 8000000 --long-window 20s --warm-up 20s --losses 4`, alternately on an idle 32-core machine, with the log on disk. No run had a violation.

| three runs | 9f0999b9 | a69c0f12 |
| --- | --- | --- |
| worst delay, ms | 1,198; 708; 714 | 769; 1,880; 729 |
| unavailable groups | 0; 0; 0 | 0; 1; 0 |
| backups' share of the busy time between faults, % | 16.7; 15.9; 13.4 | 14.6; 14.6; 12.2 |
| slowest acknowledgement, ms | 757; 405; 282 | 477; 268; 1,031 |
| million readings per CPU-second | 2.90; 3.11; 3.03 | 2.69; 2.74; 2.75 |

So a single loss is no faster, and a reading costs about 10% more. The 1,880 ms followed the kill of a follower's rack 1.05 s before a long window's end. Other changes lie between the two commits. [A later entry](takeover-before-the-close.md) traces the delays.
