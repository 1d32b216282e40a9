# The national fleet

## The question that needs more machines

Do separate disks and networks carry 100M meters at 8M readings/s, with a surge to 32M/s, through the loss of one rack and of two?

One machine cannot answer it. Its single disk saturates at 24M readings/s with three copies of the input, and a fault tolerance of 2 writes five.
In memory, a 5-minute window of five copies needs over 170 GB. Its loopback has no limit of bandwidth, and a lost rack frees cores for the others.

The smallest cluster for this follows from the surge:

| role | need at 32M readings/s | machines × vCPUs |
| --- | --- | --- |
| brokers | 2.2 GB/s of writes, and about 70 GB in each rack, on disks with about 25 GB free | 25 × 4 |
| gateways | 0.5 cores for each 1M readings/s and three copies, also when two racks are lost | 10 × 6 |
| workers | 100M keys for three periods, with standbys, in three racks | 15 × 7 |
| producers | 1 GB/s of Arrow | 5 × 8 |
| checker | three tables of 100M meters | 1 × 8 |

Each run had TLS, the log on disk, `--running-total 24h`, 240 partitions and 60 log partitions. [Sizing](../docs/sizing.md#a-national-fleet) has the method.
The hosts were shared: `vmstat` showed steal times of 30 to 60% for minutes on some machines. So every run was also a test of gray failures, and no delay below is one of dedicated hardware.

## First run: a slow reader never recovers

f0d1e462, with 60,000 feeders and 2,000 districts, for 8 minutes, without a fault. Results took 2.1 to 5 s at 8M/s, and up to 24 s after a surge.

| observation | cause |
| --- | --- |
| The four workers of one machine, which had lost half of its CPU to its host, aggregated nothing for 5 minutes although their links were full. | Each change of a cursor's source started more pushes, behind the abandoned ones in the stores' send queues. One broker held 650 MB for one worker. |
| Most brokers spent over a core on 47 collections a second. | Those queues exceeded ZGC's soft limit of 512 MB. The first guess, that serving reads was expensive, was wrong. |
| 6% of each worker's CPU went to control records. | Each reported checkpoint was compared with those of all partitions. |
| The early close took 21% of a worker's CPU, and aggregating 10%. | Two rankings pass over 417,000 keys in each partition. Ten times the groups also means ten times the partials. |

The other scenarios keep 6,000 feeders and 200 districts, so the later runs did too. That is easier, and the larger setting was not repeated.

## Second run: nine losses before the fix

5d9f19e1, with the soft limit raised by an option. 22.5 billion readings, with a loss at the peak of each surge. Every value was right, and every window became exact.
The checker reported 125 violations, all of them late results outside a loss's 75 s. Steal time was 12% on the median machine, and over 20% on six.

| racks lost | worst delay, s |
| --- | --- |
| one | 42, 17, 49, 25, 7 and 119 |
| two | 49, 88 and 109 |

In the first loss, standbys on ten machines caught up within 3.6 s, and those on four slow ones took 12 to 31 s. In the second, ingest fell 16 s behind, with two of the remaining brokers' machines at 60% steal time.
A restarted broker needed up to 128 s to be ready. After the last loss the job reported `missing_input` for under 20 s, although nothing was lost; b4b15651 removes two likely causes, and was not run here.

## Third run: with flow control for each connection

5c693172 stops pushing while 4 MB wait for a connection. The run had 9.1 billion readings and four losses, on other hosts: steal time was 5% on the median machine, and over 20% on one.
So the gain against the second run is **not that of the fix alone**. Every value was right. The one violation was 4 reads from one gateway that failed without a fault, the first a connection timeout before the load began.

| loss | rate | worst delay, s | of which the close |
| --- | --- | --- | --- |
| one rack, 0.3 s after a window's end | 8M/s | 1.9 | |
| one rack, 1 s before a 5-minute window's end | 32M/s | 2.2 | |
| one rack, 0.3 s before an end | 32M/s | 4.7 | 2.8 |
| two racks, 0.3 s after a 5-minute window's end | 32M/s | 14.9, `unavailable` from 13 | 2.1 |

With two racks, a partition whose primary and standby were both in them has no backup, since the reserve gets one only after a first failure. 35 hedges started from the log, and the slowest read 14 to 23 million rows in 12 to 15 s.
A tolerance of 2 needs a second standby, at least for the long windows. That is not built.

## The answer

Separate disks and networks carry 32M readings/s with five copies, also through the loss of one rack. The delay targets, 1.2 s and 2 s, are missed. The slow closes were not traced.
