# Three stalls in recoveries

**Found by** benchmarks and fleet runs, whose misses nobody had traced. Each stall was then reproduced in the simulation, which charges a set time for each input record. The original runs were not repeated.

| symptom | cause | fix | test, which failed before |
| --- | --- | --- | --- |
| A rack loss in a surge delayed a result by up to 5 s. | A standby that was 90% busy never hedged, so the result waited for the eviction. | It hedges after 400 ms of silence, as the eviction would give it the same work. | `HedgedTakeoverTest.hedgesLostPrimaryBeforeItsEvictionWhileAllWorkersAreOverloaded` |
| 600 resumed workers opened 25,000 connections. | Each worker that resumed found its primaries silent, and probed and hedged them. Their partitions were still ready, so this was no [mass recovery](fleet-stalls.md#the-return-of-all-workers). | In a job of 200 partitions or more, a worker that was itself paused for 15 s acts as in one for 15 s. | `ResumedFleetTest`: 200 workers started 101 hedges |
| A partition had no backup for up to 45 s after a move. | [The cap](backup-cap.md#the-key-dictionary) held back the keys, which every backup needs. | In a standby's first minute, keys that a backup needs are limited only by CPU time. | `RecoveryStallTest.backsUpLargeDictionaryWithinSecondsAfterTakeover` |

**Cost.** After a move, backup traffic can exceed the cap by one dictionary.

**No stall.** The 12.9 s during a replay of ten minutes belong to a 5-minute window that itself needed the replay. In `RecoveryStallTest`, every 10-second window finishes within 2 s while replay saturates the workers.

**On real processes,** an independent tester ran `benchmarks/run second-rack --workers 6 --rate 600000 --meters 4000000 --rounds 2 --warm-up 10s` once for each version, on a shared machine.
The worst delay was 1.1 s, against 2.0 s at commit 37541fa. The standbys needed 20 and 27 s to hold 90% of their former bytes, against 24 and 26 s.
