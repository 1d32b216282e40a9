# The figures of release 0.1.0

These stood in the manual of 312b88b, and are unchanged. The brokers were then Kafka, and there were no manifests, hedges or
memory pool. They are the baseline for the later entries; [the results page](../docs/results.md) has the current figures.

## Benchmarks

`benchmarks/run SCENARIO` starts a cluster, checks every result against an oracle, and prints one JSON object as its last
line. `benchmarks/results/` has those objects. Other figures are in the Flink comparison,
stage costs, interface speeds and 600 workers.

### Method

- The job is `examples/gridwell.yaml` on 9M meters, as Arrow, with 3 brokers, 2 gateways and 6 workers in 3 racks, unless stated.
- A delay runs from a window's end to a client's first usable result. It includes the `watermark_delay` of 500 ms.
- **Delays exclude a warm-up** of 20 to 120 s, in which only values are checked. A cold cluster is slower.
- The machines are 32-core AMD EPYC VMs with 128 GB and one virtual disk. On a *shared* one, a run had 12 to 22 cores, generator and
  checker included, and other tests had the rest. Workers there took up to 1.6 times the CPU that they took on an *idle* one.
- Each figure is one run, on the commit that it names. Bold figures miss their target.

### The main job

`benchmarks/run gridwell`, idle 32-core machine, b180e0b: one whole 5-minute window, with a rack of workers killed 1 s before its end.

| figure | target | measured |
| --- | --- | --- |
| readings a second | 2M | 2.0M, with no violation |
| normal delay, p99 | 1 s | 695 ms |
| acknowledgement, p99 | 250 ms | 96 ms |
| delay after the loss, and time to exact | 2 s, 60 s | 0.88 s, 3.9 s |
| log bytes a reading | 16 | 13.3 |
| readings per CPU-second, all processes | 3M | **1.17M** (brokers 0.90 cores, gateways 0.40, workers 0.41) |

12M readings/s is the highest rate at which the promises were seen to hold, in three runs with `--long-window 30s`. At 16M, ingest fell behind.

### Failures

The targets are a delay of 2 s and exact results within 60 s. No run in this table had a violation.

| scenario | machine, commit | worst delay | time to exact | unavailable groups |
| --- | --- | --- | --- | --- |
| `rack-loss`: 8M readings/s, 20 losses, 10 silent, 10 just before the end of a 40 s window | shared, d82db23 | 1.06 s | 5.8 s | 0 |
| `rack-loss --long-window 5m --losses 3 --window-end-only --brokers 1` | shared, 650fdb1 | 0.93 s | 18, 22 and 18 s | 0 |
| `rack-loss --losses 4 --kill-standbys`: up to all six workers die; no delay target | shared, a765488 | 19.4 s | 19.4 s | 12,800 |
| `rack-loss-all-roles --losses 2`, one silent, three runs with 3 gateways; the target is 6 s | idle, fb58a67 | 2.39, 2.44, 2.36 s | 3.2, 3.6, 3.1 s | 0 |
| `fan-in`, replay held back: 20 of 200 partitions restored | shared, aba29bc | 1.13 s | | 0 |
| the same with all 200 restored; no delay target | | 3.46 s | | 0 |
| `long-replay`: all workers down for 10 minutes at 2M readings/s, one broker | shared, aba29bc | live p99 733 ms | 63 s of 120 | |

One broker is used where the disk cannot hold three replicas. The 20 losses took up to 1.57 s at 9588d4d.
After the long outage, no window that ended after the workers' return was late. When a rack holds a broker, ingest stalls
for 2.4 to 2.5 s (the slowest acknowledgement), until Kafka has fenced it. Earlier commits with the same timeouts had delays of up to 3.5 s.

#### Surge

`benchmarks/run surge`: 2M to 8M readings/s in 30 s, in the long window's last 70 s, with one rack killed on the ramp and one
frozen at the peak. The last column is the busiest 10 s of backups, as a share of the log's traffic before the surge; the target is 10%.
No result was late, and no group unavailable.

| mode | machine, commit, long window | worst delay | time to exact | backup peak |
| --- | --- | --- | --- | --- |
| `adaptive` | idle, aba29bc, 5 min | 0.81, 0.82, 0.88 s | 6.6, 7.0, 7.8 s | 8.8, 8.6, 9.0% |
| `adaptive` | shared, 4f78740, 5 min | 1.48 s | 14.1 s | 9.6% |
| `fixed_interval` | shared, 98aa1b0, 2 min | 1.53 s | 7.6 s | **52.1%** |
| `fixed_divergence` | the same | 1.52 s | 9.2 s | **55.5%** |

### A new job

`benchmarks/run new-job` gives a new job all its keys at once, on workers that share a few cores. With 9M meters, `--rate 13000000` and `-Xmx3g`
(shared machine, 2ffd2e0), the first result took 0.9 s on warm workers, 1.1 and 1.2 s after a rack's restart, and 1.4 and 1.5 s after all workers'.
These are the first results with `--meters 50000000 --rate 6000000 --workers 6 --worker-cores 3` and the changes of 650fdb1 ([details](new-job.md)):

| workers | `-Xmx4g` | with `-Xms` of 1.5 or 2 GB too |
| --- | --- | --- |
| have run such a job before | 1.7 s | 1.0 s |
| all just restarted, with the JVM's compiler thresholds, as `ridethrough worker` has | **5.1, 4.1 s** | 1.6, 1.9, 1.9 s |
| the same, with those that `cluster start` chooses for spare cores | **4.0 s** | **3.1 s** |

Most of the delay is page faults in a growing heap, so set `-Xms` for millions of keys.

### What backups cost, and what they buy

`benchmarks/run trade --second-window --long-window 90s --warm-up 20s`, shared machine, with one broker and one loss for each mode.
Neither run had a violation. `exact` is the adaptive controller with `error_budget: 0`.

| meters | commit | further options | workers' heap |
| --- | --- | --- | --- |
| 9M | 2ffd2e0 | `--rate 13000000 --workers 3 --worker-cores 2` | `-Xmx3g` |
| 50M | 650fdb1 | `--rate 7000000 --workers 6 --worker-cores 3 --mode-cores full_3s=6` | `-Xmx4g -Xms3g` |



| mode | 9M meters: bytes a reading | worker ns a reading | delay | load | 50M meters: bytes | ns | delay | load |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `adaptive` | 0.13 | 56 | 1.17 s | 36% | 0.55 | 154 | **2.79 s** | 36% |
| `exact` | 0.33 | 61 | 0.84 s | 39% | 1.03 | 143 | 1.31 s | 33% |
| `none` | 0 | 53 | 23.0 s | 34% | 0 | 124 | 9.6 s | 29% |
| `full`, 60 s | 0.14 | 57 | 14.2 s | 37% | 1.37 | 133 | 5.8 s | 31% |
| `full`, 3 s | 2.81 | 75 | 1.55 s | 49% | 25.9 | 315 | 0.83 s | 37% of twice the cores |

At half load, 50M meters ran in three modes with `--rate 12000000 --mode-cores full_3s=5` (2ffd2e0, no violation):

| mode | bytes a reading | delay | load |
| --- | --- | --- | --- |
| `adaptive` | 0.40 | **5.12 s** | 47% |
| `exact` | 1.37 | 0.95 s | 45% |
| `full`, 3 s | 15.6 | 0.91 s | 49% of 5 cores |

With 9M meters, `none` and `full` at 60 s reported the long window's 6,400 groups as unavailable until they had replayed it.
`adaptive` has little margin at half load. It took 1.30 and 1.38 s at 47% and 44% with a long window of 40 s, and up to **2.59 s** at 44 to 54%
on a60cea7 ([why](takeover-cost.md)).

At saturation (`--saturation-only --worker-cores 1 --rate 2500000 --long-window 90s --saturation-span 90s`), 9M meters on the shared machine at aba29bc
and 50M on an 8-core VM at eb560ee:

| mode | 9M meters: worker ns a reading | backups' share of busy time | 50M meters: ns | share |
| --- | --- | --- | --- | --- |
| `adaptive` | 112 | 2.6% | 216 | 2.0% |
| `exact` | 105 | 7.6% | not run | |
| `none` | 94 | 0.6% | 208 | 0.3% |
| `full`, 60 s | 183 | 4.6% | not run | |
| `full`, 3 s | 259 | 59% | did not finish | |

The share is timed inside the event loop. Whole processes differ by more, 20% between `adaptive` and `none`, and one run cannot separate that from noise.
The backfills of the two runs above loaded their 2 or 3 cores to only 55%. The cap allows more then, and `adaptive` took **6.8%** and **4.1%**.

| target | 9M meters | 50M meters |
| --- | --- | --- |
| `full` at 3 s sends 50 times the bytes of `adaptive` | **22** | **47** |
| `exact` sends 5 times the bytes of `adaptive` | **2.6** | **1.9** |
| `adaptive` is within 2 s where `none` and `full` at 60 s are not | yes, at 36% load | **no** |

#### Where approximation pays, and where it does not

- **Choosing when to back up pays.** Against full snapshots every 3 s it gives about the same delay at 9M meters, for a 22nd of the bytes.
- **Approximation pays for long windows with many readings for each key.** Late in such a window, a ranking needs only its heavy keys.
- **It pays less for short windows.** With two or three readings a key, no key can be left out, and checkpoints of those windows are
  most of Gridwell's backups. Exact backups then cost two to three times the bytes, and answer exactly at once.
- **It loses with millions of keys on each worker.** `exact`, whose cap is four times higher, then recovers faster.
  Add workers, or set `error_budget: 0`.
- **With little input for each worker, no backup is needed**, and the controller sends none.

## Performance

What a reading costs at each stage of the Gridwell job (9M meters, six queries, Arrow input), and how far that is from
what the hardware allows. The cluster has 3 brokers, 2 gateways and 6 workers. The machine is a 32-core AMD EPYC VM with
one virtual disk, on JDK 25. flink-comparison.md has the comparison with Flink.

### The whole pipeline

The baseline commit `5b456c6` and commit `d82db23` ran alternately, in this order, on an otherwise idle machine. Each run
is 2M readings/s with every answer checked, and loses a rack of workers. None had a violation. The long window is 1 minute
instead of 5. The baseline has no warm-up under load, so the benchmark made none, and the figures include compilation. Only the
later commit has the warm-up job of `cluster start`.

```sh
export RUN_JAVA_OPTIONS='-XX:MaxNewSize=1g -XX:+UseTransparentHugePages'
benchmarks/run gridwell --long-window 60s --warm-up 0s   # the baseline without --warm-up
```

| commit | readings per CPU-second | cores: brokers, gateways, workers | normal delay p50, p99 (ms) | acknowledgement p99, max (ms) | recovery delay, time to exact (ms) |
| --- | --- | --- | --- | --- | --- |
| `5b456c6` | 451,256 | 1.70, 1.06, 1.67 | 734, 1,439 | 704, 1,281 | 928, 1,439 |
| `d82db23` | 944,956 | 0.84, 0.48, 0.80 | 645, 787 | 122, 172 | 808, 1,910 |
| `5b456c6` | 656,024 | 1.10, 0.82, 1.13 | 692, 1,105 | 378, 863 | 931, 1,105 |
| `d82db23` | 1,001,753 | 0.78, 0.47, 0.74 | 622, 737 | 112, 170 | 815, 1,929 |
| `5b456c6` | 678,695 | 1.09, 0.76, 1.10 | 694, 1,159 | 538, 1,139 | 1,060, 1,176 |
| `d82db23` | 979,832 | 0.80, 0.47, 0.77 | 630, 734 | 112, 146 | 813, 1,895 |

The medians are 656,024 and 979,832 readings per CPU-second, a gain of 1.49 times. **The target of 3M is missed**, also
in the default run, which is warm. The brokers alone exceed the budget.

### Stages

A roofline is the cost of the stage's unavoidable copies, cache misses and syncs, at these measured prices:

| primitive | CPU |
| --- | --- |
| copy through main memory | 0.09 ns a byte |
| loopback TCP, both ends | 0.63 ns a byte |
| independent random load from main memory | 4.4 ns |
| append and `fsync` of 235 KB, and of 300 bytes | 480 µs and 260 µs |
| first touch of memory that the VM's host has not backed | 3.2 ns a byte |

A reading is 32 bytes in Arrow, 40 as parsed columns and 13.5 in the log. At 2M readings/s the brokers take about 115
input appends and 21 ledger appends a second. Costs are nanoseconds of CPU per reading at that rate. Each is the stage's
share of a 50-second profile of its role on a busy machine, times the role's CPU in the default run on an idle one: 450 ns
for brokers, 198 for gateways and 205 for workers. They are good to about a third.

| stage | unavoidable work | roofline | measured | ratio | what the rest is |
| --- | --- | --- | --- | --- | --- |
| receive | 32 bytes from a socket | 10 | 13 | 1.3 | Helidon reads 8 KiB at a time, and copies three times. |
| parse | write 40 bytes | 3.6 | 8 | 2 | Each request's schema, and zeroing new arrays. |
| partition | read the key, write two indexes | 1.4 | 5 | 3 | The hash, and a counting sort. |
| encode | read 40 bytes | 3.6 | 11 | 3 | A gather for each column, then bit packing. |
| append, gateway | send 13.5 bytes | 4.3 | 67 | 16 | Kafka's clients, the ledger, and thread wake-ups. |
| append, brokers | 3 transfers and 3 synced writes | 117 | 450 | 4 | Request handling, replica fetches, and thread wake-ups. |
| fetch | receive 13.5 bytes | 4.3 | 34 | 8 | Kafka's consumer, 20 fetches a second per worker. |
| fold | 3 random accesses | 13 | 24 | 2 | Unpacking, and generic passes for two tables. |
| close | scan 12 bytes a meter every 10 s | 0.5 | 5 | 10 | Three scans, and each partition's rankings. |
| backup | read 8 bytes a key for each backup | 0.7 a key | 11 to 18 a key; 6 a reading | 20 | Rounding, selection, packing and planning. |
| merge | transfer 4.2 MB of partials every 10 s | 0.15 | 5 | 30 | Decoding, hashing, and building the results. |
| publish | 14 synced appends every 10 s | 0.6 | not timed apart | | Included in the brokers. |
| serve | send the JSON to each subscriber | | not timed apart | | Included in the gateways. |

The rooflines add up to about 160 ns, or 6M readings per CPU-second. The other 225 ns of the gateways and workers are
heartbeats, the control topic, HTTP handling, timers and compilation, most of which does not grow with the rate.
`benchmarks/run formats` and `benchmarks/run operators speed` time the parsers and the operators alone.

### Worker memory

Six workers with `-Xmx2g` at 2M readings/s, with all 9M meters present and the long window set to 1 minute, at commit `7e347df`:

| | bytes a meter |
| --- | --- |
| dictionaries, open windows, spare arrays and waiting rows (`ridethrough_worker_state_bytes`) | 64 |
| standby copies (`ridethrough_worker_standby_bytes`) | 10 |
| the whole heap after a full collection | 86 |

Each worker's resident memory was about 900 MB, because G1 keeps free heap.

A worker creates no object per reading, but **it does not meet the target of no allocation**: Kafka's consumer allocates a
buffer for each fetch. Sampled with async-profiler over 50 s, the workers allocated 44 bytes a reading:

| source | bytes a reading | grows with |
| --- | --- | --- |
| fetch buffers | 12 | the input |
| backups, partials and merges | 14 | keys and windows |
| the benchmark's requests for `/metrics` | 9 | time |
| planning in each step of the event loop, and the rest | 9 | time |

### Cold start

A node touches its initial heap and runs a warm-up on synthetic data before it reports that it is ready. `cluster start` then
sends eight windows of a temporary job through the whole cluster. After `cluster join`, run `cluster warm-up` for that.

- Without TLS the job takes 5 to 14 s on 4 to 8 cores, 16 to 25 s on 2 cores, and 28 s with 48 workers on 8 cores. After 35 s it ends with a warning.
- It is skipped if the cluster has a job, in `demo`, and with `--skip-warm-up`.
- Job lists and record counters omit it. Logs, and the counters of bytes and busy time, include it.
- If the command is interrupted, the gateways delete the job and its topics within 100 s.

Each run below starts 11 nodes. The generator and the checker share their cores, the log is in memory, and other work loaded the
rest of the 32-core VM. Commit `116ee58`; a cell has one value for each new cluster, and the two settings alternated.

```sh
RUN_JAVA_OPTIONS='-Xms2g -Xmx2g -XX:+AlwaysPreTouch' taskset -c 0-7 benchmarks/run cold-start --clusters 1 --data-dir /dev/shm
taskset -c 0-5 verification/run faults --once --duration 1s --seed 80127 --data-dir /dev/shm
```

| run | readings/s | cores | first result (s) | the same with `RIDETHROUGH_SKIP_WARM_UP=true` |
| --- | --- | --- | --- | --- |
| `cold-start` | 2M | 8 | 0.90, 1.18, 1.02 | 1.24, 1.71, **2.42** |
| `cold-start --lead-time 2s --long-window 20s` | 2M | 8 | 0.98, 1.15, 1.09 | **2.54**, 1.82, **5.19** |
| `faults`, with heaps of 768 MB (workers) and 1 GB | 50,000 | 6 | 0.82, 0.88, 0.87 | **2.30**, **2.10**, **2.30** |
| the same | 50,000 | 4 | 0.76, 0.85, 0.78, 0.83 | 1.78, 1.29, 1.76, 1.21 |

**With TLS, 11 nodes on 4 cores can still miss the promised 2 s.** At 50,000 readings/s, the slowest results took 4.1 and 7.9 s in the two
runs whose warm-up ended with the warning, and 1.1 s in the third. On 8 cores they took 0.7 and 0.6 s.

## Speed of each interface

```sh
benchmarks/run interfaces                      # about 10 minutes
benchmarks/run interfaces --sections outputs   # formats, single_records, clients, outputs, subscribers, scaling, one_core
```

It starts 3 brokers, 3 workers and one gateway, warms them up, and runs each case on a new job with the six Gridwell
queries. Every result, from whichever interface, is compared with the history checker's oracle. The
last line of output is one JSON object with each case's wall time and each role's CPU time.

The clients run on the same cores, and their time is part of the wall time. CPU time is that of whole processes, so it
includes their idle cost.

The figures are from commit `8b64e3f` on 8 of the 32 vCPUs of an AMD EPYC virtual machine, on JDK 25. Other tests used the
other vCPUs and the same disk, at load averages of 27 to 42. Heaps were 1.5 GB for a worker, 1 GB for the gateway and a
pre-touched 4 GB for the benchmark. Each case ran **once**, unless a range is given. No result was wrong. All figures are in
`interfaces.json`.

### Targets

| target | measured | |
| --- | --- | --- |
| One core parses 5M CSV readings/s | 10.4M to 11.0M, encoding included | met |
| One core parses 2M NDJSON readings/s | 6.6M to 8.7M | met |
| String keys cost at most 1.5x BIGINT | CPU of all nodes 1.19x to 1.33x; workers 1.38x to 1.44x; gateway 1.04x to 1.43x | met |
| | single stages: operators 1.86x (53.7 against 28.9 ns); parsing Arrow 1.64x, NDJSON 1.70x (CSV 1.26x) | missed |
| With 1,000 subscribers, p99 delay within the 2 s promise | 1,044 ms | met |
| With 1,000 subscribers, p99 delay within 1 s | 1,044 ms, against 747 ms with 10 | missed |
| Time and memory grow no faster than the work | at most 8.7x and 7.0x at 10x | met |

String keys have 22 bytes. The figures for whole nodes are three alternating pairs of large Arrow inputs, and those for
parsing compare medians of three.

The 1,000 subscribers are threads of one process, divided between the two top-20 queries, for 60 s at 2M readings/s. Their
median delay is 774 ms, which includes the 500 ms watermark delay. When both queries close, the gateway writes 220 MB. On a
busier machine, three earlier runs had a p99 of 1,131, 1,196 and 1,265 ms. With a producer that declares no watermark, the
median is 923 ms and the p99 1,152 ms; that case runs first, so it also includes the gateway's first fan-out.

### In

A small input is 210 requests of 100 readings, one at a time. A large one is 21M readings from 9M meters, in requests of
25,000 with 16 in flight. The large rates are those of this client: 16 requests for each acknowledgement latency.

| HTTP | small: latency p50 / p99, ms | large: readings/s | latency p50 / p99, ms | gateway, ns a reading | workers | brokers |
| --- | --- | --- | --- | --- | --- | --- |
| Arrow | 31 / 57 | 2.8M | 133 / 221 | 226 | 346 | 559 |
| CSV | 31 / 80 | 3.1M | 112 / 189 | 416 | 334 | 483 |
| NDJSON | 21 / 37 | 3.2M | 107 / 161 | 505 | 314 | 505 |
| JSON array | 20 / 32 | 3.3M | 105 / 152 | 464 | 279 | 428 |

Arrow runs first. Its three later runs reached 3.7M to 4.0M readings/s, and 3.3M to 3.4M with string keys.

| interface | small | large |
| --- | --- | --- |
| one record in each request | one at a time: p50 16 ms, p99 32 ms | 256 in flight: 3,400 requests/s, p99 101 ms; 2,048: 8,300/s, p99 478 ms |
| `ingest` of a CSV file | 21,000 readings in 3.1 s | 5.25M in 8.8 s (600k/s) |
| the same, shuffled, quoted and gzipped, with CRLF and a byte-order mark | | 5.25M in 11.2 s (470k/s) |
| Java producer, one thread, defaults | 21,000 in 0.37 s | 5.25M in 3.2 s (1.66M/s) |
| Kafka source, one partition, writing it included | 21,000 in 0.66 s | 5.25M in 7.4 s (710k/s) |
| backfill | 21,000 in 210 requests: 3.5 s | 30 minutes of event time, 9M readings, 558 results: 5.9 s |

Concurrent requests wait for a group commit, which takes about 100 ms. A client's rate is therefore its readings in
flight over that time. The Java producer has up to 32 batches of 1 MiB in flight. `ingest` starts a JVM and sorts its whole
input first. It then sends up to 6 batches of 4 MiB together if they lie in one pane, and otherwise one at a time.

### Out

A small output is 2 windows of 20 groups. A large one is 180 windows with 979,270 groups in all.

| interface | small | large |
| --- | --- | --- |
| Server-Sent Events, not parsed | 20 ms | 0.76 s |
| GET pages, parsed | 25 ms | 1.8 s |
| GET of the latest result, mean of 200 | 16 ms | 17 ms |
| Java subscriber | 40 ms | 1.8 s |
| `results --format ndjson` | 2.1 s | 6.2 s |
| Kafka sink, with the backfill that feeds it | 4.5 s | 7.0 s |

Each GET waits for two synced appends, which is what keeps reads monotonic across gateways.

### Scaling

The base job has 500,000 meters, 3,000 feeders, 100 districts, 6 queries and 10M readings.

| job | wall time | worker CPU | peak state, standby copies included |
| --- | --- | --- | --- |
| base | 3.2 s | 3.9 s | 49 MiB |
| 10x the meters and the readings | 28.0 s (8.7x) | 19.9 s (5.0x) | 344 MiB (7.0x) |
| 10x the feeders and districts | 3.8 s (1.2x) | 8.7 s (2.2x) | 87 MiB (1.8x) |
| 60 queries, over 20 window lengths | 3.9 s (1.2x) | 10.2 s (2.6x) | 191 MiB (3.9x) |

State is the workers' own count, not their resident memory. The 60 queries share the tables of the six; queries with
other keys or filters would not.

## Comparison with Flink

```sh
benchmarks/run versus-flink                              # about 35 minutes
benchmarks/run versus-flink --comparisons worker_cpu     # or json_cpu, recovery_delay
```

It needs Linux, 12 or more CPUs, 45 GB of memory and 10 GB of disk. The first run downloads Flink 2.2.1. The last line
of output is one JSON object with the ratios of the medians and every run's figures.

### Results

The JSON target is met, and the other two are missed. No window of either engine was wrong. Each cell lists three
alternating runs in order, on JDK 25 and an AMD EPYC virtual machine with 32 vCPUs and 125 GB.

The whole command ran at commit `b180e0b` on 12 of those vCPUs, while other work kept the load average near 60.
`versus-flink.json` has all its figures.

```sh
RUN_JAVA_OPTIONS=-Xmx5g taskset -c 20-31 benchmarks/run versus-flink --data-dir /dev/shm
```

| ratio | target | measured | Flink | Ridethrough |
| --- | --- | --- | --- | --- |
| `worker_cpu_ratio`: readings per CPU-second | 2 | **0.94** | hand-written: 11.1M, 12.3M, 12.7M | 12.9M, 11.2M, 11.6M |
| `json_cpu_ratio`: readings per CPU-second | 30 | 42.2 | SQL: 55.6k, 58.2k, 53.1k | 2.35M, 2.36M, 2.22M |
| `recovery_delay_ratio`: worst delay | 3 | **1.94** | hand-written: 5.12, 3.49, 3.63 s | 1.96, 1.81, 1.87 s |

The other work slowed both engines. Flink SQL has reached 73.7k on a quieter machine, against which the ratio is 32.
The other two comparisons also ran alone on an idle machine, each as three calls with `--runs 1`:

| ratio | commit | measured | Flink | Ridethrough |
| --- | --- | --- | --- | --- |
| `worker_cpu_ratio`, log in memory | `7e14094` | **0.95** | 15.6M, 15.5M, 16.6M | 13.9M, 14.9M, 15.0M |
| `recovery_delay_ratio` | `ac138db` | **2.44** | 3.53, 3.69, 3.25 s | 1.48, 1.44, 1.45 s |

| also measured, idle machine | Flink | Ridethrough |
| --- | --- | --- |
| delay of the exact result after the loss | the same as the worst delay | 4.72, 4.60, 4.26 s |
| delay of the last window before the loss | 575, 634, 578 ms | 731, 720, 728 ms |
| readings/s on 8 CPUs, draining | 126M, 125M, 134M | 96M, 99M, 104M |
| readings per CPU-second in the first drain | not measured | 10.8M, 11.0M, 11.7M |

#### Why two are missed

| ratio | where the cost is |
| --- | --- |
| `worker_cpu_ratio` | A worker process takes 67 ns a reading, and the target allows 32. The fold is two fifths of it: three cache misses and generic passes over two tables. Fetching is 15%, closing panes 10%, sending and merging partials 13%, and compilation 7%. |
| `recovery_delay_ratio` | The target allows 1.2 s. The backup controller aims at 2 s, so it lets a standby read the whole open pane again, which takes 0.47 s. Before that come the watermark delay and 0.3 s of detection and restoring, and after it 0.2 s of closing and publishing. |

## Fault runs

Each run was made once, on shared AMD EPYC VMs whose speed varies. Commits 661ebaa and fb58a67 had
[a rare bug that gave a wrong exact result](forgotten-timestamp.md), which none of these runs' results showed. It is fixed in d82db23.

### One machine

At d82db23, `faults --once` injected all 41 faults, split over three 8-core machines: 79M readings, 1,689 windows (30 approximate first) and no violation.

Two runs took one hour each on 8 cores, with 3 brokers, 2 gateways and 6 workers. The first run had default heaps, and the second 768 MB for workers and 1 GB for other nodes.
The data was on tmpfs, so these runs do not test a disk's latency.

| `verification/run faults --seed SEED --data-dir /dev/shm` | 661ebaa, seed 91403 | fb58a67, seed 730419 |
| --- | --- | --- |
| violations | 0 | 0 |
| faults, acknowledged readings, windows | 141 of all 41 kinds, 298M, 6,306 | 137 of all 41 kinds, 304M, 6,444 |
| windows that were approximate first | 105 | 86 |
| windows checked only against a range | 234 | 234 |
| delay without a fault, median and p99 | 568 and 818 ms | 561 and 735 ms |
| slowest usable result while one node, rack or link had a fault | 3.3 s | 20 s for one window, which was `unavailable` from 13 s; otherwise 4.0 s |
| the same after a second crash during a recovery | 14 s | 30 s |
| the same after all nodes were killed | 32 s | 69 s |
| slowest exact result, with replay limited to 10,000 readings/s per worker | 54 s | 69 s |

### Separate machines

Three 4-core servers each ran a broker, a gateway and two workers, with TLS and after `cluster warm-up`. A fourth ran `verification/run check` at
200,000 readings/s, with windows of 2 and 20 s and no `--warm-up`. Before and during the power losses, segments rolled every 1 to 5 s.

| commit | faults | acknowledged readings | windows (approximate first) | violations |
| --- | --- | --- | --- | --- |
| 661ebaa | 10: broken links, partitions, a pause and kills | 126M | 1,041 (15) | **3** `NORMAL_DELAY`: one window took 2.2 s, while two brokers took back their leaderships |
| 661ebaa | 8 power losses, 4 of them of all machines | 140M | 1,155 (9) | **51** `NORMAL_DELAY`: up to 3.0 s, while one server had 12 to 35% steal time |
| 661ebaa | 6: a broken link and 5 power losses, 4 of them followed by an empty disk | 148M | 1,221 (3) | 0 |
| fb58a67 | 9: 3 broken links, a partition, a pause, 2 kills and 2 power losses, one of all machines | 140M | 1,158 (9) | 0 |
| d82db23 | 7: a broken link, a pause, 2 kills and 3 power losses, 2 of all machines | 140M | 1,155 (6) | 0 |

The slowest 2-second window took 4.5 s with a broken link, 6.2 s with a fault of one rack, and 43 s after all machines lost power, or 60 s if they lost it twice or during a partition.
A Kafka source counted its 1,612,300 messages correctly through all five runs. The [release check](release-check.md) has the details and the earlier runs.

### Simulation

At commit fb58a67, `--seeds 100000` had no violation in 819,344 faults and 3.91M versions, 32,017 of them approximate. It took
37 minutes on 4 to 6 shared cores. All five planted bugs were caught, each by seed 49 at the latest.

### Known faults

These break a timing promise. None has given a wrong value or bound.

| situation | effect |
| --- | --- |
| A new cluster gets load without a warm-up: after `--skip-warm-up`, or after `cluster join` without `cluster warm-up` | With 11 nodes on 6 to 8 cores, the first result has taken up to 5.2 s, and longer with more nodes per core or with TLS. |
| The warm-up ends with a warning after 35 s, as it can with TLS and 11 nodes on 4 cores | The first results have taken up to 7.9 s. |
| A new job gives a just-restarted worker about 8M keys at once, on half a core | Its first result takes 4 to 5 s, or 1.6 to 3.1 s with a large `-Xms`. |
| A new cluster's gateways get 12M readings/s on cores that another cluster also loads | One window closed [16 s late](new-job.md#a-gateway-can-do-the-same). |
| A hypervisor takes 12 to 35% of one machine's CPU time | Windows have taken up to 3.0 s. |
| Many small workers share a slow machine, in a surge or while a rack restarts | A window can take up to 2.3 s. |

## 600 workers

At 312b88b, `benchmarks/results/fleet.json` has each run and its commit.

| measure | target | measured |
| --- | --- | --- |
| normal delay, p99 over two 5-minute windows | 1.5 s | 1.18 s; median 0.92 s |
| a rack of workers fails at the peak, 1.0, 1.8 and 0.3 s before a 5-minute window ends | 2 s | **5.03**, 1.38 and **2.17 s** |
| time to the exact result, in those runs | 60 s | 12.0, 8.1 and 7.2 s |
| the rack also holds a broker and a gateway, before a 10 s window ends | 6 s | 5.3, 3.1 and 5.3 s |
| all workers restart with 10 minutes of backlog: live results | 2 s | **4.1 s** for the window that ends 1 s after the last worker's start, then at most 1.42 s |
| the same: all windows exact | 5 min | 113 s after the first worker's start, 54 s after the last one's |
| peak resident memory of a worker | 256 MB | 243 MB; median 195 to 217 MB |
| false evictions in six surges | 0 | **3** |
| false evictions when a job is submitted to a fleet that has just started | | 0 |
| connections of a worker | constant | about 29; a merger about 112, and once 270 |
| connections of a gateway, a broker and the control topic's leader | | 130; 515 to 690; 2,200 |
| control topic and heartbeats that a worker receives | constant | 224 and 798 B/s; among 12 workers on one machine, 206 and 793 B/s |
| 600 one-core machines at 2M readings/s, for 350 s: normal p99, and two rack losses | one run | 1.26 s; 1.87 and 1.41 s |

No group was unavailable after a rack loss, and no value or bound was wrong. The run with the backlog and the normal delay
lacks the checker's final read of all results.

- **The 5.03 s** followed the three false evictions, which then raised every failure timeout to 4 s. A fleet of this size now raises it
  once for every 13, which has run in the simulation only.
- **The 2.17 s** is a failure 0.3 s before the window's end. It was detected 0.5 s later, so the takeover began after the end.
- **Two windows without a fault took 2.3 and 2.1 s**, which the checker reports as 6 `NORMAL_DELAY` violations. The first is the
  close at which those three workers, on two machines, did not answer for 0.5 s. The second ended 42 s after a rack loss, while the rack's
  20 JVMs were starting.
- **A broker's connections follow the workers for each broker**, so add brokers with workers.

These were measured on an earlier build, with 8 vCPUs on every machine:

| measure | target | measured |
| --- | --- | --- |
| a rack of workers fails at the peak with `mode: none` (1-minute windows, 6 gateways) | | 2.7, 3.6 and 2.5 s |
| the same with `mode: full` | | 1.6, 1.9 and 1.8 s, exact at once |
| backup bytes a reading, `full` and `adaptive`; a partition has only 15,000 meters | | 7.6 and 0.19 |
| throughput of a backfill, from 4 to 32 machines that each run all roles; values not checked | 0.8 of linear | 10.6M to 72.3M readings/s: 0.85; 0.81 against the best run on 4 |
| power loss of one of 3 machines, and of all, at 200,000 readings/s | no loss | no violation; worst delay 1.4 and 25 s |
| rolling restart of those 3 machines; adding and draining a worker | no late window | worst delay 1.8 s; 1.3 s |
