# What a reading costs in the gateway

## Problem

Two gateways must take 8M readings/s. The plan was to pool body buffers, on the guess that allocating
them would dominate.

## Measurements

A default local cluster with the Gridwell job (1M meters, the long window shortened to 20 s), fed by
`ridethrough generate --format arrow` with 8 producers. CPU is from `/proc`, by thread. The 32-core machine
was shared, at load averages of 46 to 123, and each figure is one run. So these are upper bounds, and only the
shares within a run can be compared with confidence.

At 8M readings/s and load 46 the two gateways kept up for 50 s and rejected nothing. At load 123 they
did not keep up, while using less than 2.5 cores: the machine was the limit. Seconds 33 to 48 of the
first run, for one gateway that took 61.6M readings and ran with huge pages and 16 MiB G1 regions:

| threads | ns a reading |
| --- | --- |
| requests, user time: read, hash, parse, sort, pack | 86 |
| requests, kernel time | 19 |
| JIT compiler, still warming up | 28 |
| garbage collector | 19 |
| Kafka producer and appender | 15 |
| Kafka fetches of ledger, control and results | 13 |
| event loop, which also serves results | 7 |
| whole process | 208 |

In the profiles of other runs, sorting and packing led the request threads' samples; the body hash took 2
to 6%. Helidon reads a socket 8 KiB at a time into a new array, and the size is a constant.

| one-record requests, at load 45 to 55 | requests/s | p50 | p99 |
| --- | --- | --- | --- |
| one client | 56 | 13 ms | 53 ms |
| 64 clients | 766 | 77 ms | 160 ms |

In that run the ledger closed 32 one-second windows a median of 19 ms after they were due, and at worst
195 ms. A run at load 60 had 30 ms and 651 ms. The seal is one more append.

## What was tried

| change | result | decision |
| --- | --- | --- |
| Drop the body and the columns once the blocks exist, instead of after the commit | At 4M readings/s, user time of the collector's pause threads fell from 14 to 7 ns a reading, and the whole process from 438 to 349 (seconds 20 to 30, cold; the two runs had different loads). The memory budgets also free up a group commit sooner. | Kept. |
| Huge pages and 16 MiB regions, so that a 3 MB body is not a humongous object | 208 against 265 ns on the other gateway of the same run, which also served a stream of one-record requests. The collector's share fell only from 23 to 19 ns, and resident memory rose from 1.9 to 4.5 GB. | Not adopted. |
| Pool the body buffers | Not built. All collection is about a tenth of the cost, the bodies are only part of it, and every parser would need a length beside its array. | |

The wrong guess was about timeouts, not speed: Helidon's `readTimeout` has no effect on its socket
channels, so a stalled upload would have kept its reservation. `UploadWatchdog` ends it.
