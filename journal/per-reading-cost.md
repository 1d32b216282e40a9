# The CPU of a reading

Later changes and figures are in [direct request bodies](direct-bodies.md).

Unless a figure says otherwise, it is one run on 14 cores of a busy Intel VM, with 6 workers, 2 gateways, 3 brokers, the log in memory, and 8M readings/s. The unit is nanoseconds a reading, over all nodes.

## Outcome: both targets are missed, and the total did not fall

`gridwell --long-window 60s` on a quiet 32-core AMD VM, with both rates at the same time and the log in memory. The old commit ran once, while its host took some of the CPU. No run had a violation.
Commit 7086709 also has the checkpoints, tables and backups of the same period.

| rate | commit | readings per CPU-second | target | gateway cores | broker cores | worker cores |
| --- | --- | --- | --- | --- | --- | --- |
| 2M/s | 63390e8 | 1.60M | | 0.36 | 0.39 | 0.51 |
| 2M/s | 7086709 | 1.49M, 1.30M, 1.32M | 3M | 0.42, 0.49, 0.49 | 0.36, 0.41, 0.41 | 0.55, 0.64, 0.62 |
| 8M/s | 63390e8 | 3.18M | | 0.87 | 0.90 | 0.75 |
| 8M/s | 7086709 | 3.37M, 2.97M, 3.04M | 6M | 0.89, 1.01, 1.03 | 0.72, 0.80, 0.78 | 0.76, 0.88, 0.83 |

A machine of that size already had the low compiler thresholds, so that change gains nothing there. The gateways took 0.03 to 0.16 cores more, and Netty was the first suspect.
A later run of both commits side by side, at 2M/s without readers or a fault, and at an age of 50 to 80 s, does not support that for ingest:

| threads, ns a reading | 63390e8 | 22b5a84 |
| --- | --- | --- |
| gateways: requests and HTTP | 96 | 66 |
| gateways: event loop; compilers | 64; 22 | 67; 17 |
| workers: event loop; compilers | 155; 139 | 180; 147 |

The scenario's excess is unexplained. Its readers and its takeover are what this run lacked.

Against Flink 2.2.1, the newest release with a Kafka connector, one pair of runs gave a `worker_cpu_ratio` of 1.17 (19.6M against 16.7M); the target of 2 is missed.

The `gridwell` runs measure the first three minutes of the processes, with a takeover. At an age of 110 s without a fault, the Intel VM below reached 4.6M at 8M/s.

## Compiler thresholds

With fewer than 1.5 cores a node, the launcher chose a threshold of 50,000 calls for the optimizing compiler, and a node that was started by hand had the JVM's 5,000.
Code that runs once for each message then stays in its profiled form for minutes.

| thresholds | age of the cluster | total | in profiled code | compiler threads |
| --- | --- | --- | --- | --- |
| 50,000 | 50 s | 280 | 79 | 32 |
| 600 | 110 s | 217 | 2 | 23 |

The ages differ, so this overstates the gain; an earlier comparison at equal ages gave 31 to 76. Every node now has the low thresholds, unless its machine has fewer cores than nodes, where they [delay the first window](cold-start.md).

## The backlog that never drained

At 14M readings/s, producers that had paused beyond their timeout never caught up, although no node was busy.

The first guess was memory: a request reserved room for the most rows that its bytes could hold, 50 times its size, so large requests were parsed one at a time. It now reserves for the rows that it has.
That was not the limit. A backfill ran at about 30M/s before and after.

The limit was the rejection of late rows. Each had an object in the gateway and another in the client, which lived until the response. Collector pauses stopped all threads, so the nodes looked idle.
Runs of rows with one cause now share an object (`RejectionRuns`).

| after a pause of 20 s | gateways' collector threads | 30 s later |
| --- | --- | --- |
| an object for each row | 84 | nearly every reading is still late |
| runs | 10 | caught up, after about 20 s |

## Smaller changes

| change | before | after |
| --- | --- | --- |
| The encoder reads a column in order before it gathers, and hashes keys in a vectorized loop. Alone, at the same time, for requests of 100,000 and 25,000 rows | 22.4, 15.4 | 19.0, 13.0 |
| A gateway keeps each plan's input schema; at 8M and 2M readings/s | 0.6, 3.1 | not measured |
| With 8 jobs or more, a gateway steps a job at its events and at most every 60 ms, instead of at every wake-up (`JobPoller`) | | not measured alone |

## What remains

Rounded from the profiles at 80 and 110 s. The floors are products of measured primitives on another machine, so they are estimates.

| stage | now | floor | what would close the gap |
| --- | --- | --- | --- |
| gateway: read a body | 14 | 3 | The kernel reads into a pooled direct buffer. Pooled memory [has left the cache too](copies-of-a-reading.md), so expect 7, and the parsers take arrays. |
| gateway: hash the body | 6 | 2 | Nothing: the hash is part of a batch's stored ID. |
| gateway: partition, gather, pack | 21 | 6 | Bit widths for the whole batch, and a scatter straight into the blocks. |
| gateway: send three copies | 14 | 8 | One direct buffer for the three connections saves 2. |
| broker: receive and check | 20 | 6 | Frames in pooled direct buffers, with reference counts through the store's index, writer and cursors. Expect 10. |
| broker: write, and send to workers | 20 | 9 | The same buffers save 3. Of the rest, 11 are the kernel's writes to memory-backed files. |
| broker: Raft, scrubbing, collector | 14 | 3 | Fewer timer wake-ups. |
| worker: receive, check, queue | 11 | 4 | |
| worker: look up and aggregate | 23 | 8 | |
| all: the rest of the event loops and request threads | 35 | 4 | No item exceeds 3. |
| all: compiler threads | 23 | 0 | It decays: a worker compiles for 7 s in its first 30 s, and 0.4 s in its sixth. One JVM for several workers would compile once. |

The two checksums of a block cost 1 each in the gateway, so they were left alone. One covers the stored entry, and the other the record, also after a copy to another log.

## Tried, and not kept

| change | outcome |
| --- | --- |
| `Unsafe.allocateUninitializedArray` for bodies and frames | The JVM zeroes an array that does not fit its allocation buffer anyway: 6.5 before and after in the brokers. |
| hashing a body on the socket's thread, as it arrives | 6.3 before and after. The streaming form of XXH3 loses what the warm cache gains. |
| scattering each column into sorted order, instead of a gather for each block | 24.8 against 25.3 for requests of 100,000 rows, and 23.6 against 18.2 for 25,000. Its two further arrays are cold. |
