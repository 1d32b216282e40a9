# Jobs that each fitted alone stayed suspended together

**Found by** a model that tested the operator's tools. Six backfills had a backlog on three workers of 96 MB. None finished its first hour, although one alone was exact in 10 s.

**Cause.** Each worker suspends its own largest job. A job that was suspended on one worker kept its state on the others, where that state kept other jobs suspended.
A finished backfill also kept the keys of its last window, which only the largest job had to drop.

**Fix** (`StalledJobs`).

- A job is *stalled* once one closed window has been its oldest unfinished one for 20 s. Every 30 s, the workers draw the same stalled job from the wall clock and the jobs' IDs.
- That job counts the memory of the other stalled jobs as free, if they have read no row for 3 s. In any shortage, those jobs are suspended before the largest one.
- A job whose smallest attempt has needed over five sixths of the pool displaces nobody.
- A backfill that has read no row for 3 s drops its unused keys in any shortage.

| option | verdict |
| --- | --- |
| Prefer the oldest job | Not built. One that never fits on some worker would hold the others' memory for good. |
| A job is idle if none of its steps has work | Built, and nothing changed on real processes, probably because a sender repeats its partials to a suspended merger. |
| Only the first three rules | Built. In the simulation, finished jobs still kept the last ones suspended. |

**Test.** `CompetingBacklogsTest`. Without the fix, two of six jobs were unfinished after 5 minutes at both heap sizes. With it, all finished in 28 and 38 s. On real processes, the six backfills were exact about 3 minutes after the workers returned, in one run.

**Left.** Jobs that need 89% of the pool each get no turn: in one simulation two of six finished in 5 minutes, and without the fix all six happened to.
The test's case of 8,000 KiB passed with the fix, and failed after unrelated changes, so it had passed by its schedule. Of nine heaps from 7,600 to 9,500 KiB, the six up to 8,400 left one or two jobs suspended after 5 minutes.
Some finished jobs then still held 1 MB each of a pool of 5.7 MB, for an untraced reason. Dropping idle keys also for a job that may not fit changed nothing. That case is now an expected failure, and one of 8,700 KiB takes its place.
A shortage inside one step still suspends that step's job. Workers whose clocks differ by much of 30 s share less of each turn.
