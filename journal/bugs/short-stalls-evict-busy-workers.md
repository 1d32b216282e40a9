# Short input stalls of many jobs evicted healthy workers

With 200 small jobs on five cores, four of five runs with 48 partitions collapsed, one of them at 592eae4a. Five seconds after the first close, a worker was evicted although it answered every heartbeat. Its partitions overloaded the others, which were evicted in turn, and results were 10 to 20 s late.

A worker that lacks a seal for 5 s asks to be evicted, because it may be cut off from its input. Two things made that flag last although all input arrived:

- It was one flag for all jobs, so overlapping stalls of different jobs added up. The report now starts again when the oldest stall ends (`OverlappingStallsTest`).
- Each job sets its flag in its maintenance, which has the weight of background work. A check just after the close, before the seal had arrived, then stood until all closes were done. A check now counts for one second.

We first suspected the aligned probes, which were new in those runs. The watchers' logs had a silence of under 200 ms, and only the lag was over its limit. The first fix alone did not end the collapse. With both, one run had no eviction, although it was saturated. The second fix has no test of its own.
