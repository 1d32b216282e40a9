# Slow disks of voters in the runs with 600 workers

**Found by** two runs on many machines. `SlowDiskTest` simulates both cases, with small records every 20 ms and records of 200 KB.

## The leader's disk was slow, and a close took 3 s

The guess was that the leader should resign. But it commits on its followers, so a slow disk costs the same on any voter:

| extra time for each disk operation | slowest record, slow leader | slow follower |
| --- | --- | --- |
| 100 ms | 36 ms | 35 ms |
| 500 ms | 36 ms | 35 ms |
| 3 s | 42 ms | 36 ms |
| 3 s, five voters | 41 ms | 46 ms |

A resignation would add an election. It would also put the slow disk into the majority that is left after the leader's loss. So it was not built. The cause of that close is still unknown; the simulation has no input and no surge.

## The leader's rack was lost while a second voter's disk stalled for 8 s

Ingest had to wait. One of three voters could sync, and a spare broker gets a vote only by a commit, which needs two. With 6 s of the stall left, the slowest simulated record took 6.26 s, so the log adds only its election.
With five voters it took 0.17 s.
