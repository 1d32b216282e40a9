# A takeover whose cost follows the kept keys

This continues [the profile of a restore](restore-profile.md), and replaces the decoding and the light limit of [one-pass backups](one-pass-backups.md).

## Problem

A backup that omitted 97% of its values was decoded into two arrays with an entry for every key, copied twice, and scanned like exact state.
So an error budget made a takeover slower, not faster.

## Method

`benchmarks/run trade --modes adaptive`, with async-profiler in the workers, whose samples we summed for each 100 ms of a takeover.
Three workers share two cores, and the loss is the hardest one: silent, 450 ms after the long window's end. Each row is **one run** on 11 cores of a
32-core Intel VM at a load average of 20 to 70, where a reading cost about twice what it does on an idle machine. The rate and the long window were
changed on the way, and a faster fold and transport landed between rows 2 and 3. So the table shows what each profile found, not clean gains.

| state | rate, long window | load, % | delay, ms | backups, % of busy time | what the profile showed next |
| --- | --- | --- | --- | --- | --- |
| start | 10M/s, 30 s | 69 | 2,191 | 12.6 | Restore 200 ms and restored partials 200 ms on each survivor; 170 ms of collections |
| summaries | 8M/s, 30 s | 55 | 1,698 | 13.2 | The survivors hedged each other. Each needless hedge cost a rebuilt dictionary. Most backups omitted nothing. |
| keys kept across hedges, later delay hedges | 9M/s, 40 s | 40 | 1,386 | 6.2 | The summary's code ran in the first compiler tier. The compilers took a quarter of both cores. |
| rehearsal, shared panes | 10M/s, 60 s | not read | 1,487 | not read | Key compaction expanded every summary, inside the close. |
| compaction declines first | 10M/s, 50 s | not read | 1,401 | not read | A third of the event loops' time was the survivors' own close. |
| [early close](early-close.md) | 10M/s, 50 s | 40 | 1,182 | 5.8 | Rows of the next pane were read before the seal. |
| those rows postponed | 11M/s, 50 s | 35 | 1,166 | 6.3 | `exact` took 1,029 ms and 7.3% in the same run. Adding summaries was slower than closing exact state. |

## Decisions

| decision | reason, or rejected alternative |
| --- | --- |
| A restored backup with omitted values stays a `Summary`: two bitmaps and the kept intervals. Later rows go into ordinary exact slots, and are folded into it at the seal. | Decoding took 1.3 to 2 ns a key instead of 8 to 15 for exact values (`operators checkpoint`, same machine). The fold's code path stays the usual one. |
| Small later rows of an omitted key are omitted too, which widens its interval by a quarter. | Their true maximum would take another pass. |
| A ranking sees the kept members and N + 1 omitted ones of each group. | The first version listed no omitted member and added the bound by hand. A property test then found a table with fewer rows than the exact one. |
| A summary is always whole. | An increment's bitmap of changed keys is as large as the presence bitmap, so the chain saved little: 1.7 against 1.1 bits a key at 50M meters. |
| The limit is the magnitude that 4% of a sample exceed. | A sixth of the cut-off made single readings of heavy meters light when a key has two readings in a pane. |
| The members of groups that keep their values are cached for each phase. | Finding them took 1.7 ns a key. One cache for all phases was rebuilt twice in each pane. The cache for each phase still misses often, and its gain was within the noise. |
| A hedge borrows the decoded keys, and its own keys are removed afterwards. | Rebuilding took 0.3 to 1 s in 30 s, up to a third of the backups' time. |
| A standby rehearses twelve restores on its real copies. | A synthetic warm-up cannot know a job's key types or produce a realistic summary. |
| A late primary is hedged only after twice the standby's own close, and a recovering one only after 400 ms of silence. | Under load, survivors hedged up to 23 of each other's partitions during their own takeover. |
| Hedges replay, and outlast an eviction that names another primary. | Simulation seed 81204657 left a group unavailable until the eviction. It passes with this change alone. |
| Standbys stay for 5 s after the long window, but move until its last quarter. | Standbys of a silent primary were swapped 2 s after its loss. With a freeze of three quarters, one worker was the standby of a whole rack at the next loss. |
| Compiler threads share the weight of one; eight or more get `SCHED_IDLE`. | On few cores that policy could keep a saturated worker in the first tier for minutes. |
| The dictionary goes at the base cap unless it is urgent, and a stall does not end a surge. | `surge` peaked at 24.5% of the log's traffic, and at 10.3% afterwards. Successors' partitions then still raised the cap. |

## After the last row of the table

| change | measurement |
| --- | --- |
| Summaries are added in one pass over the kept keys. | Restore and close take 11.6 ns a key, against 16 for exact values. Encoding cold state takes about 7 ns a key, against 7.5. |
| A large checkpoint that omits nothing stays exact. | Rounding it was slower than copying it, so the budget cost CPU. |
| Presence flags are set row by row between close checkpoints. | It saves a scan of all keys in each checkpoint. Not measured alone. |
| A replay's fetch speed leaves out its pauses. | Pauses for live work counted as a slow log, so the controller asked for needless checkpoints. |
| Only four of the twelve rehearsals build results. | In `rack-loss`, whose workers restart all the time, rehearsals were 42 to 64% of the backups' time between faults, and results four fifths of that. |
| `trade` takes the cost from the third long window. | The second holds the one-off rehearsals of `adaptive`, but not those of `exact`: 7.0 against 3.5 ns a reading. The third gave 4.6 for `adaptive` in another run, with the profiler on. Of that, 22% finds the keys to omit, 29% writes them, and 13% plans. |
| The expected delay always includes the restore and 100 ms. | The status promised the usual delay where a loss took 400 ms more. |

## Outcome

At b2d0035, `trade` with 9M meters gave 1.3 to 2.8 s at 4.6 to 5.9% (four runs at 12M/s), against 1.3 to 1.7 s at 5.2 to 5.6% for `exact` (three).
**So a budget saves three quarters of the bytes, but neither CPU nor delay.** Both modes checkpoint equally often and scan every key each time, and a takeover
is mostly work that both share. Of the 25 windows that a loss was aimed at, 12 took at most 1 s, and the expected delay was within 30% for 18.
Not traced: the two runs of 2.8 s, whose worst window was not one of those, and one loss of 23 s in `duplicate`.

## Wrong guesses

- **That a summary would make encoding several times cheaper.** It takes about 5 ns a key, against 10 for exact values. Two scans remain, and the 4% of kept keys
  touch half of all cache lines. Only a fold that tracks heavy keys could avoid the scans; that was not built.
- **That load-based standby moves need a wider tolerance.** It broke the spreading by spare CPU. A move now needs a target that is clearly less loaded.
- **That the slow closes of `surge` on 8 cores came from replay.** Replay now yields to an overdue close, but the causes were a full disk and a saturated machine.

Early checkpoints, and the backups of a window of three or four panes, often omit nothing: a light meter whose charger starts can still reach the ranking.
