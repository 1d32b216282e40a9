# The broker process

## Problem

The block store and Raft had to replace Kafka behind the same commands, flags and `cluster.json`. 8e5a5f7 is the last commit with the embedded Kafka
server, its class patches, the fencers and the shadowed `SystemTime`. From dbe73a8 until then, `RIDETHROUGH_LOG=store` selects the new log, so one build can compare both.

## Options

| question | options | choice and reason |
| --- | --- | --- |
| What listens on the bootstrap port P | The log's messages; or HTTP | HTTP, so that `--listen` and `url` mean the same for every role. Messages use P+6. That costs a firewall rule. P+3 stays free, because the old Kafka metadata names it as the controllers' port. |
| How a node tells our brokers from a user's Kafka | A new flag; or asking | Asking. The released docs allow a plaintext Kafka with no flag at all. One `ApiVersions` request whose client ID ends in CRLF gets an answer from Kafka, and a 400 from us. |
| A node that starts before any broker | Block the start; or defer the log | Defer, because `cluster join` may run in any order. The wrapper failed to forward a new default method, `hasReachedEnd`, and recoveries never ended. A test now forbids inherited defaults. |
| Naming the proof in `/dev/shm` | By address; or by a random name in the witness file | Both. By address alone, a new cluster on old ports looks like a lost disk. With the random name alone, a disk that was swapped out and back found its own old proof, so each start deletes the address's other proofs. |

`--trust-disk` is off by default, since nothing else distinguishes an old disk from a current one after a reboot.

## Collector

An election starts after 150 ms of silence. One broker ran ZGC and two ran G1 with a 128 MB young generation, in one cluster, at 4M readings/s for 30 s.
The load average was near 100 on 32 cores. There were only two runs, and the CPU time includes the start.

| run | collector | median pause, ms | longest pause, ms | CPU, s | resident, MB |
| --- | --- | --- | --- | --- | --- |
| 1 | G1 | 7 and 6 | 76 and 73 | 29 and 27 | 420 |
| 1 | ZGC | 0.03 | 0.15 | 27 | 1,290 |
| 2 | G1 | 7 and 6 | 58 and 92 | 27 and 24 | 380 and 330 |
| 2 | ZGC, `SoftMaxHeapSize=512m` (chosen) | 0.03 | 0.06 | 24 | 660 |

The soft limit was [later removed](bugs/push-congestion.md). Heaps under 1 GB keep G1, because ZGC needs free heap to avoid allocation stalls.

## What was given up

Kafka's clients use the wall clock again, so a clock step can delay a source, a sink or a user's Kafka log ([wall-clock steps](wall-clock-steps.md)).
