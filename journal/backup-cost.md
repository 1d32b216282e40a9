# What backups cost

## Problem

At 9M meters, backups took 12 to 15% of the workers' busy time between rack losses, and at 50M meters 30%.
Unless stated, each figure below is **one traced run** on 8 or 16 pinned cores of a 32-core machine whose other cores were overloaded. The log was in memory.

## The profile

`rack-loss-all-roles --rate 8000000 --long-window 20s --warm-up 20s --losses 4` at 592eae4a: 17.1% between faults, with the profiler on. A partition has 187,500 keys, and the workers are busy for about 6 s in each pane.

| kind | how often | time | bytes | floor, estimated |
| --- | --- | --- | --- | --- |
| open pane, exact | 1 to 3 in a pane | 2 to 3 ms | 355 KB | 0.4 ms |
| open pane, sparse | one in six of those | 2 to 3 ms | 35 to 100 KB | 0.3 ms: one scan of 1.5 MB, and 5,000 kept keys |
| sealed panes, rounded | 1 in a long window | 3.2 ms | 180 KB | the same |
| self-contained | after a move | 3.8 ms | 90 KB | 0.5 ms |
| the dictionary | 64 for each loss and return | 23 ns a key to encode, and 37 to decode and index | 1.7 MB | 10 ns a key |
| rehearsals | 12 in each new process | 30 ms | | 0, if compiled code were cached |
| planning and receiving | 90 and 300 in a pane | 0.5 and 0.1 ms | | |

So a sparse encoder existed, as the *summary*, but the policy almost never chose it. Self-contained backups were under 1% of the cost.

## Which groups may omit their light members

A group becomes unavailable if an omitted member enters its ranking after a restore. A model of Gridwell's ranking counted such groups for a restore of **all** partitions.
A member was light below a share of the median cut-off, and a group omitted if its previous cut-off exceeded 70% of the median.

| workload | windows | phase of the backup | kept keys, % | unavailable groups |
| --- | --- | --- | --- | --- |
| 9M meters, 8M/s, 10 s | 14 | 0.60 | 14.4; 4.6; 2.6 | 2; 17; 62 |
| | | 0.75 | 14.2; 4.4; 2.6 | 0; 0; 7 |
| | | 0.85 | 14.1; 4.4; 2.6 | 0; 0; 0 |
| the same, 20 s | 12 | 0.50 | 16.4; 4.8; 2.7 | 2; 8; 25 |
| 100M meters, 8M/s, 10 s | 8 | 0.72 | 11.8; 3.7 | 4; 8 |
| | | 0.87 | 11.3; 3.5 | 2; 2 |
| | | 0.97 | 10.9; 3.3 | 0; 0 |

| rule | outcome |
| --- | --- |
| The cut-off exceeds the limit plus 1.3 times the highest score of a light member. | It counted the limit twice, and omitted nothing at phase 0.75, where the model has no failure. |
| Without a history, every group whose cut-off is 2.5 times the limit. | 25 failures in 12 windows at phase 0.5, most in small districts. This was probably the 1,880 ms in [continuous protection](continuous-protection.md#against-the-release); it repeated as 1,974 ms. |
| 1.1 times the highest score. | Most backups became sparse. **But at 100M meters a group was unavailable for 4.2 s:** with 0.8 rows a key, the highest score varies too much. |
| That, and a Gumbel model of the scores that allows 0.03 expected failures (`OmissionRisk`). | Chosen. At 12M/s and phase 0.65, 1.86 bits a key and no failure in 3 panes. |

The share of kept keys now falls from 15% in the middle of a window to 2% at its end. Without a history, a group needs 50 to 85% of the median cut-off.

## Other changes

None of these was measured by itself.

| change | reason |
| --- | --- |
| The controller ignores failures after the usual time of the early partials, and sends nothing during the watermark delay. | Those need no takeover. Workers that share two cores close too late to gain from it. |
| Lists of the small groups' members replace a cached mask. | A small group lacks a heavy member at random, so the mask missed in most backups: a fifth of a sparse backup at 100M meters. |
| A standby decodes a dictionary at the end of its transfer, into arrays of the final size. | Growing them was a quarter of the decoding. Indexing, at 14 ns a key, remains. |
| 6 rehearsals instead of 12, and one result of each kind. | Half of their time was building results in the interpreter. |
| A planning aggregates no rows. | That live work was 40% of the planning. It now counts as live work, which lowers the share without saving CPU. |
| A measured fetch speed is not reduced to 40% again. | It is measured in recoveries. Backups doubled after the first loss. |

## Outcome

**No target is met.**

| scenario | state | result | target |
| --- | --- | --- | --- |
| `trade --rate 12000000 --long-window 40s` | before the Gumbel model, two runs | 5.8 and 5.4% of the busy time; 0.083 and 0.064 bytes a reading; 997 and 973 ms | 1.5% |
| the same | 3a87951e | see [the results page](../docs/results.md#backup-cost-against-delay) | no slower than `exact`, and a twentieth of its bytes |
| `rack-loss-all-roles` at 100M meters on 12 workers, 2 losses | before the Gumbel model and the lists | 1,268 ms, and 4,191 ms with the unavailable group; returns 849 ms; 24% between faults, and 8 to 28% of a pane without a dictionary transfer | 1.0 s, 5% |
| `surge --long-window 90s` | 1.1 times the highest score | 723 ms; peak 22% of the log's traffic at the job's start, and 4.3 to 5.6% in the surge | 3% |

`operators open-pane-backup` at 100M meters with the Gumbel model had no unavailable group in 4 panes at phases 0.72, 0.87 and 0.97, with 6.1, 2.3 and 1.4 bits a meter. The cluster was not run again at that size.
The published runs took 80 to 82 ns a reading in every mode, against 59 to 63 earlier, as the machine was busier. That probably moved the first backup of a pane so early that it stayed exact; the Gumbel model may have done so too.
The surge's peak is the first transfer of the dictionaries, so `surge` now also reports `surge_backup_bytes_peak_percent`.

### Where the remainder goes

- **Three backups in each pane of `trade`**, at 65, 88 and 98%, because a standby on shared cores would read the pane too slowly. Each takes 1.2 to 2.5 ms, of which the two scans are a quarter. One backup at its floor would be 0.2% of the busy time.
- **The first of them keeps 10% of the keys, or all** when a slow machine moves it before 60% of the pane. An omitted charger can then still enter a ranking, so this is the price of availability.
- **A sparse backup has 14 KB of exact feeder sums**, and 1 to 5 KB of block IDs, beside 12 to 47 KB of members. An exact backup has 355 KB, so the feeders alone limit the ratio of bytes to 25.
- **Between two rack losses, most of the cost is the return:** dictionaries, rehearsals in the new processes, and exact backups until those have a history. At 100M meters, a loss or a return sends 500 to 600 MB of keys in 5 to 6 s of CPU.
- **At 100M meters a sparse backup takes as long as an exact one**, 2 to 4 ms for 417,000 keys, and there are two to four in a pane. A presence bit for each key is 52 of its 80 KB.

Not tried: giving a new primary the key IDs and the history of the old one, which would spare the dictionaries of a return; one scan for presence and weight; and rounding the feeder sums above 256 rows a key.

### A comparison that failed

Four modes of `trade` ran side by side on an idle 32-core machine at b1c5a4db, three times, each with its own cores for workers. The clusters took up to 23 cores on average, and disturbed each other, so the runs are not on the results page.
Three clusters printed no report for an unknown reason, and the third round timed out. `adaptive` had 6 violations in the first round. Their kind was not printed, and no other run repeated them.

| round | mode | delays of three losses, ms | worst, ms | backups, % | bytes a reading |
| --- | --- | --- | --- | --- | --- |
| 1 | `adaptive` | 1,083; 732; 650 | 1,083 | 4.7 | 0.11 |
| 1 | `full_3s` | 937; 569; 630 | 937 | 17.6 | 3.07 |
| 2 | `adaptive` | 1,338; 743; 1,077 | 8,870 | 7.4 | 0.36 |
| 2 | `exact` | 1,193; 1,036; 890 | 9,776 | 6.0 | 0.72 |
| 2 | `full_60s`, with 3 violations | 17,672; 1,750; 6,761 | 17,672 | 1.5 | 0.17 |

[A second pass](backups-after-a-return.md) has later figures.

## Checks

Two of 11 simulation seeds force omission, and make backups self-contained while a standby lacks a few keys. In 36 such seeds, a third sent sparse or self-contained backups, and standbys restored 33 and 3 of them.
Before, 150 seeds had sent one sparse backup, even with forced omission, because few generated jobs allow it.
