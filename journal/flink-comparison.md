# Comparing with Flink

The targets are twice the readings per CPU-second of a hand-written Flink operator, 30 times those of Flink SQL on JSON,
and a third of Flink's delay after a worker's loss. We measured 0.70, 24.2 and 2.12 at `a044719`, and
0.94, 42.2 and 1.94 at `b180e0b`; the latter runs are in [the figures of 0.1.0](first-release-figures.md#comparison-with-flink), and the
changes in [worker-cpu.md](worker-cpu.md) and [text-parsers.md](text-parsers.md). This entry is about making the comparison fair.

## Porting the baseline

The baseline was two Flink jobs, a generator and a Python driver, on JDK 17. The jobs' logic and JVM flags are
unchanged, apart from a watermark delay and a settable long window. The driver became Java inside `benchmarks`, so that
both engines share one generator, one oracle, one broker launcher and one way to read CPU time. It now checks every
window at full size; before, full-size runs only compared checksums with each other.

Left out: the RocksDB variant (20k readings per CPU-second, against 38k to 55k on the heap), 60 s checkpoints, and the
paced failover at 60M/s, none of which a target uses.

| readings per CPU-second, 3 s checkpoints | baseline, JDK 17, cyclic meters | now, JDK 25, random meters |
| --- | --- | --- |
| SQL, over two windows | 52k, 55k | 63k to 74k |
| hand-written | 12.5M, 17.8M, 16.8M | 13.1M to 14.4M |

The hand-written job is within its earlier range, but below the earlier median. We did not separate the JDK, the meter
order and the benchmark that ran beside it. Against 16.8M, `worker_cpu_ratio` would be 0.59.

## The order of meters

The baseline's meters reported in one fixed cycle. Our dictionary numbers keys on first sight, so that order would make
our state accesses sequential, while Flink's radix partitioning should gain nothing from it. The default is therefore
random order with 16 busy meters. `--meter-order cyclic` remains, and was not measured.

## Filling the log ahead of warm workers

Flink drains a topic that was filled before it started. Our workers read a job's log from its submission on.

| option | outcome |
| --- | --- |
| Start the workers after the fill | Not tried: they would be measured cold, and Flink warm. |
| Measure during an unpaced backfill | Not tried: the gateway is the bottleneck, so it is no drain. |
| SIGSTOP the workers during the fill | They were evicted, rejoined one by one, and rebuilt partitions as duplicates, all inside the measurement. |
| The same, with a new `--min-failure-timeout` | Still evicted, 5 of 8, at the moment of resumption. The transport's 5 s stall timers fire then and close connections, and a closed connection is reported at once. |
| The same, and a timeout above 60 s also ignores closed connections | Chosen. `recovery_count` is 0 in all three runs. |

Flink's throughput runs likewise raise `heartbeat.timeout` to 120 s. The option is off by default because it delays
the detection of real failures by its whole value.

## Equal warm-ups

At first the warm-ups were equal in time only: in 25 s Flink folded over 2 billion readings at saturation, and our workers
200 million at a steady pace. A fifth of our measured CPU was then compilation. Since 60d9f49 the workers drain one long
window before the measured one. That does not favour them:

| | Flink | Ridethrough |
| --- | --- | --- |
| readings before the measurement | over 3 billion | 0.8 billion |
| time at saturation before it | 25 s or more | about 8 s |
| time under any load before it | 25 s or more | about 33 s |
| measured | 15 s or more of a steady state | about 6 s, with the resumption and the last window's tail |

Compilation is still 7% of our second drain. The first drain's figure is reported beside it.

Flink gave 10.7M after a warm-up of 25 s and 12.7M after 70 s, one run each on a machine so busy that three runs at 25 s
gave 11.1M to 12.7M. So a longer warm-up may help both engines, and we could not tell by how much.

## The two sets of runs

| median | a044719, two benchmarks at a time | b180e0b, load average 60 | idle machine |
| --- | --- | --- | --- |
| drain: Flink, ours | 14.3M, 10.0M | 12.3M, 11.6M | 15.6M, 14.9M |
| JSON: Flink, ours | 72.1k, 1.74M | 55.6k, 2.35M | not run |
| recovery: Flink, ours | 3.34, 1.58 s | 3.63, 1.87 s | 3.53, 1.45 s |

A trace of one takeover, in seconds after the window's end: kill 0.48, first partition restored 0.58, cursor open 0.70,
open pane read again 1.26, sealed 1.34, last result durable 1.46. Some partitions had a checkpoint, but others of the same log
partition had none, because the controller's safety factor differs by partition. The scan starts at the lowest offset, so those
checkpoints saved no fetching. A fresh checkpoint of every partition would give about 1.05 s by this trace. It was not built,
because it raises the backup cost of jobs that already meet their 2 s.

## Wrong guesses

- We expected the SQL job to stay near 55k, at which 1.74M would have been 32 times as much. It got faster.
- We expected the fold to dominate a worker. It is 37 ns of about 100.
- We expected the long window to be the late one after a loss. In all three runs a 10-second window had the worst delay.

A first run at small size on an overloaded machine gave ratios of 0.17, 5.4 and 1.4. It showed only that the answers
match.
