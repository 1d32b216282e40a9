# Three stalls in recoveries

**Found by** benchmarks and fleet runs, whose misses nobody had traced. Each stall was then reproduced in the simulation, which charges a set time for each input record. The fleet runs were not repeated.

| symptom | cause | fix | test, which failed before |
| --- | --- | --- | --- |
| A rack loss in a surge delayed a result by up to 5 s. | A standby that was 90% busy never hedged, so the result waited for the eviction. | It hedges after 400 ms of silence, as the eviction would give it the same work. | `HedgedTakeoverTest.hedgesLostPrimaryBeforeItsEvictionWhileAllWorkersAreOverloaded` |
| 600 resumed workers opened 25,000 connections. | Each worker that resumed found its primaries silent, and probed and hedged them. Their partitions were still ready, so this was no [mass recovery](../fleet-stalls.md#the-return-of-all-workers). | In a job of 200 partitions or more, a worker that was itself paused for 15 s acts as in one for 15 s. | `ResumedFleetTest`: 200 workers started 101 hedges |
| A partition had no backup for up to 45 s after a move. | [The cap](../backup-cap.md#the-key-dictionary) held back the keys, which every backup needs. | In a standby's first minute, keys that a backup needs are limited only by CPU time. | `RecoveryStallTest.backsUpLargeDictionaryWithinSecondsAfterTakeover` |

**Cost.** After a move, backup traffic can exceed the cap by one dictionary.

**No stall.** The 12.9 s during a replay of ten minutes belong to a 5-minute window that itself needed the replay. In `RecoveryStallTest`, every 10-second window finishes within 2 s while replay saturates the workers.

**On real processes,** an independent tester ran `benchmarks/run second-rack --workers 6 --rate 600000 --meters 4000000 --rounds 2 --warm-up 10s` once for each version, on a shared machine.
The worst delay was 1.1 s, against 2.0 s at commit 37541fa. The standbys needed 20 and 27 s to hold 90% of their former bytes, against 24 and 26 s.

## The surge, against commit 37541fa

`surge --modes adaptive --long-window 90s --warm-up 20s` ran three times for each commit, alternately, on 16 cores of an idle machine.
`rack-loss-all-roles --long-window 20s --warm-up 20s --losses 3 --data-dir /dev/shm` ran on the other 16. No run had a violation.

| | 37541fa | 175e897 |
| --- | --- | --- |
| surge: worst delay, s | 4.9, 3.5, 3.7 | 0.77, 0.95, 0.76 |
| surge: time to exact, s | 6.7, 4.7, 4.7 | 5.4, 5.9, 5.5 |
| surge: slowest acknowledgement, ms | 185, 137, 151 | 116, 161, 121 |
| surge: backups in the busiest 10 s, MB | 25, 24, 24 | 116, 110, 99 |
| rack loss: worst delay, s | 1.1, 1.8, 0.78 | 0.76, 0.84, 0.78 |
| rack loss: cores of all nodes | 3.7, 3.9, 3.2 | 3.5, 3.6, 3.3 |

So the wait for the eviction is gone. The peak backup traffic rose from 9% of the log's to 35 to 41%, which misses its target of 10%.
The keys that bypass the cap are the probable cause; no run isolated them.

An earlier surge on eight slower cores gave a result 12 s late, with acknowledgements of 10.6 s. Neither commit repeated that on 16 cores, so its cause remains unknown.

`long-replay --rate 200000 --meters 900000 --warm-up 20s`, a tenth of the default load, ran once at 175e897 on four shared cores, without a violation.
Every window that ended after the workers' return was on time. None of them was a 5-minute window.

## The main job and new jobs, against commit 37541fa

`gridwell --long-window 30s --warm-up 20s` and `new-job --warm-up 0s --restarted-racks 0,3 --data-dir /dev/shm` shared the machine in the same way. No run had a violation.

| | 37541fa | 175e897 |
| --- | --- | --- |
| main job: readings per CPU-second | 1.13M, 1.22M, 1.15M | 1.21M, 1.17M, 1.20M |
| main job: worst delay, ms | 714, 729, 739 | 709, 712, 712 |
| main job: time to exact, ms | 1716, 1662, 1638 | 1630, 1679, 1586 |
| new job on restarted workers: first window, ms | 989, 979, 967 | 1073, 1105, 1091 |

**A wrong guess.** An earlier comparison suggested a new stall: two of three runs were exact only after 1.6 s, against 0.7 s at 37541fa.
Here all six runs were approximate first, and exact equally soon.

The first window on restarted workers takes 0.1 s longer. That was not traced.
