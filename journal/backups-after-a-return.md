# Slow losses with string IDs, and a second pass over the backups' cost

This continues [what backups cost](backup-cost.md) and [the takeover](takeover-before-the-close.md).

Unless stated, runs used 8 pinned cores of a 32-core Intel VM whose other cores were overloaded, with the log in memory, temporary trace statements around each backup step, and every value checked. None had a violation or an unavailable group.
*Old* is dc78902d, and *new* has the changes of 0a9efeb1.

## Losses with string IDs

`rack-loss-all-roles --rate 3000000 --warm-up 20s --long-window 20s --string-ids --window-end-only --losses 3`, alternately. The first old run had the profiler on. The first new run lacked the change to rehearsals.

| code | silent at -1,342 ms | killed at -731 ms | killed at -13 ms, 12 to 15 s after the rack's return | worst return | median without a fault | backups in the whole run; between faults, % |
| --- | --- | --- | --- | --- | --- | --- |
| old | 1,165 | 1,112 | 1,716 | 957 | 597 | 15.4; 19.6 |
| new | 597 | 834 | 795 | 1,206 | 642 | 13.5; 20.2 |
| old | 1,232 | 1,132 | 2,136 | 1,313 | 684 | 17.4; 21.8 |
| new | 938 | 1,302 | 1,199 | 1,004 | 706 | 13.3; 20.4 |
| old | 945 | 1,040 | 1,900 | 1,198 | 634 | 16.4; 21.2 |
| new | 739 | 1,126 | 868 | 1,051 | 651 | 13.0; 17.6 |

Each loss had its own cause. **The target of 800 ms was met in three of the nine new losses.**

| loss | cause | change |
| --- | --- | --- |
| silent | From 0.7 s of silence on, the survivors send their keys to the reserves. The early close ran only in steps without other work, so 50 to 90 ms of keys pushed it past the close. | The early close precedes backups. |
| after a return | The returned workers [took their catch-up for a surge](bugs/catch-up-taken-for-a-surge.md), and the cap withheld their backups. | The cap ignores catch-ups. |
| killed at -731 ms | The takeover had caught up 400 ms before the window's end, and no backup ran. What remains is the close itself. | None, and no gain. |

Samples of the workers' threads, summed for each 100 ms, show that close. This is the old code in `rack-loss`, where the result took 901 ms:

| ms after the window's end | work |
| --- | --- |
| 100 to 200 | The last rows arrive, and each survivor aggregates its buffers: 50 to 65 ms. |
| 200 to 480 | The early close of 12 partitions: 95 to 115 ms of CPU, of which the rankings take half. |
| 500 to 800 | The root merges for 60 ms and builds for 70 ms. It starts only after its own early close. |
| 700 on | Replay resumes on all workers, and competes with the root for cores. |

The root's 240 ms of CPU took 600 ms, probably because it waited for cores: the compilers took up to two thirds of one in each worker. The same scenario has not run on 32 cores.

## 100M meters

| run | losses, ms | worst return, ms | backups between faults, % |
| --- | --- | --- | --- |
| A quarter of it: `--meters 25000000 --workers 3 --rate 2000000 --long-window 40s --set source.partitions=60`, with the profiler | 1,227; 813; 1,105 | 1,069 | 22.0 |
| The whole, on a separate 32-core machine at 689f0f48, before these changes and without traces | 806; 1,054 | 1,175 | 20.7 |

So the 4,191 ms of an unavailable group did not repeat in five losses. That is too few to rule it out: the model allows 0.03 such groups in a restore of all partitions.

In the quarter, a survivor closes 30 partitions of 417,000 keys. Its takeover had caught up by 330 ms at the latest. The early close then covered a part of them in 150 ms, and the seals and the other partials took 270 ms more, until about 900.
Merging and building added 100 to 300 ms. **At this size the delay is the passes over all keys at the close, not the takeover.**
In the silent loss, sending and decoding keys for the reserves still took about 110 ms between 200 and 600.

## Where the backups' time goes

Shares of the backups' elapsed time, with the new code. The first two columns are whole runs, with their starts, losses and returns.

| part | string IDs, % | a quarter of 100M meters, % | `trade` in its steady state, % | one step |
| --- | --- | --- | --- | --- |
| dictionaries: encoding, decoding and indexing | 37 | 37 | 0 | 1.4 ms for 125 KB of strings |
| open panes with all values | 17 | 17 | 20 | 2 to 4 ms |
| open panes with heavy keys only | 2 | 9 | 48 | 2 ms, three times in a pane of `trade` |
| sealed panes | 14 | 15 | 22 | 3 to 5 ms |
| rehearsals | 10 | 6 | 0 | 10 to 220 ms, 4 to 8 times in each process |
| planning | 12 | 9 | 6 | 0.6 ms, and far more in a new process |
| receiving | 7 | 6 | 5 | 0.1 ms |

- The fault-free periods of the rack scenarios are the seconds after a return, so their figure is mostly dictionaries, rehearsals and new processes.
- A sparse backup is no cheaper than an exact one. In `trade`, the old code spent a seventh of the encoding on presence, three tenths on finding the light members, a sixth on gathering and writing the heavy ones, and a fifth on exact values.
  The methods that run once in a backup were mostly still interpreted in the microbenchmark, after several hundred backups.
- Before each open-pane backup, the buffered rows are aggregated, which counts as live work. An eighth of that prefetches the index again.

## Changes

| change | gain by itself |
| --- | --- |
| Values are folded by vectorized loops before they are packed, and a later presence scan tests only the absent keys. | See the next table. |
| Keys are copied by range, and a standby reserves their text once. | With string IDs, a message of keys took 0.80, 0.90 and 0.85 ms before, and 0.47, 0.57 and 0.48 ms after. A step of decoding took 0.89, 1.07 and 1.03 ms, and then 0.64, 0.74 and 0.67 ms. |
| Only the root and its alternates rehearse results. | A rehearsal took 84 and 73 ms on average before, and 57 and 52 ms after. With three workers, nothing changes. |
| A message is sent without a last copy. | Not measured by itself. That copy was 1 to 2% of the samples. |

`operators open-pane-backup --meters 750000 --partitions 4 --rate 1000000 --panes 12 --phases 55,88,97`, alternately, in ns of CPU a key. The sizes are unchanged.

| backup | old | new |
| --- | --- | --- |
| exact at 88%, encoding | 7.6, 7.7, 7.3 | 6.0, 6.0, 5.6 |
| the same, decoding | 8.5, 8.4, 7.9 | 7.0, 7.1, 6.3 |
| heavy keys at 88%, encoding | 10.7, 10.4, 10.2 | 9.8, 9.5, 8.7 |

**`trade` shows no gain beyond its noise, and no target for the backups' CPU is met.** With `--modes adaptive --rate 12000000 --long-window 30s --warm-up 10s --losses 0`, the old code took 8.7 and 8.0% of the busy time, and the new 7.8 and 8.2%.
With 40 s windows the new code took 5.7%. The old took 7.9% there, but with the profiler on.

On a quiet 32-core machine at 13745ea, one run of each mode with 30 s windows gave 4.8% and a worst delay of 743 ms for `adaptive`, and 3.9% and 636 ms for `exact`.
**So an error budget still saves only bytes**, a factor of 7.

## Not built

| option | why not |
| --- | --- |
| Assume a faster catch-up, which would remove one or two of the backups in a pane. | With a broker lost too, catch-ups took 2 to 4 times their reading time, so the assumed 40% is not pessimistic. |
| Send no backup during the watermark delay, even without a timely early close. | The saturated workers of one `trade` run sent a fifth backup there. It shortens a loss in the last 200 ms, and the gain was too small to measure here. |
| Hold back the keys for reserves from a window's end to its results. | Up to 110 ms in a silent loss at 100M meters. It delays protection, and was too small to measure here. |
| Give a returning primary the key IDs of the present one. | It would spare the dictionaries of moved primaries, but needs a handover of the session. It is the largest remaining step for the rack scenarios. |
| Track the heavy keys during aggregation. | It is the only way to a backup without a pass over all keys, which `trade` needs for 1.5%. It adds work to every row. |
| Compress or pace a job's first dictionaries, which are the peak of `surge`. | Not examined again. Pacing them leaves a new job without backups for longer. |

## Wrong guesses

- That string keys are slow to restore. A survivor restored its four partitions in 15 to 105 ms.
- That the bit packing dominated an exact backup. It is now vectorized, and the backup is a fifth faster: the rest is patches, sampling, allocation and copies.
