# Direct request bodies, and what still limits the CPU of a reading

## Outcome: the targets are missed, and at 2M readings/s the total did not fall

`gridwell --long-window 60s` on a 32-core AMD VM that ran nothing else. Up to six clusters ran at the same time, in three rounds, so the commits did not alternate, and they shared caches and a disk.
The log was on disk at 2M/s, and in memory at 8M/s. Commit fdfefbd3 also has the brokers' and workers' changes of the same period.

| rate | commit | readings per CPU-second | target | gateway cores | broker cores | worker cores |
| --- | --- | --- | --- | --- | --- | --- |
| 2M/s | 592eae4a | 1.19M, 1.37M, 1.30M | | 0.51, 0.47, 0.48 | 0.50, 0.41, 0.43 | 0.67, 0.58, 0.62 |
| 2M/s | fdfefbd3 | 1.20M, 1.36M, 1.29M | 3M | 0.49, 0.43, 0.46 | 0.53, 0.42, 0.43 | 0.65, 0.61, 0.68 |
| 2M/s, `--workers 3 --worker-threads 2` | fdfefbd3 | 1.37M, 1.58M, 1.50M | | 0.48, 0.43, 0.45 | 0.49, 0.42, 0.43 | 0.49, 0.42, 0.45 |
| 2M/s, the default 5-minute window | fdfefbd3 | 1.85M | 3M | 0.39 | 0.37 | 0.33 |
| 8M/s | fdfefbd3 | 2.97M, 3.40M, 3.31M | 6M | 0.99, 0.89, 0.93 | 0.77, 0.68, 0.69 | 0.93, 0.79, 0.78 |

**592eae4a has no figure at 8M/s.** One process of the first round was killed, probably for lack of memory, and that cluster reported in no round. [Earlier runs](per-reading-cost.md) with two clusters had 3.0M to 3.4M.
In the first round, each 2M/s cluster of either commit had 6 violations and a delay p99 of about 4.6 s. Their kind was not printed; the 5-minute run, which included that round, had 3, all `NORMAL_DELAY`. The later rounds had none.

## Changes

Nanoseconds a reading, in one profile each at 4M readings/s for each gateway, on a busy Intel VM.

| change | before | after |
| --- | --- | --- |
| The kernel reads an Arrow body into a pooled direct buffer: read, zeroing and copy | 25 | 11 |
| Each part is hashed on the socket's thread, as it arrives | 11 to 15 | 12 |
| A batch with a sequence is encoded before its admission (`PredictedBatch`), and waits for a body have no timer: a gateway's wake-ups a second | 1,221 | 1,041 |
| The gather reads the direct buffer through a `VarHandle`; then through typed views | 8 | 17; 10 |

The first three ran in one cluster against the old gateway, with the slow gather: 136 against 145, of which 4 were the compilers. The acknowledgement's delay and the cold start were not compared.
The pool takes up to an eighth of the memory pool's size again, outside the heap, and at most 256 MiB.
The transport reads into a handler's direct buffer and writes direct parts without a copy, which the block stores use.

## What remains in a gateway

At 8M readings/s, 8e446612, of 121 in all. The floors are estimates.

| stage | now | floor | what would close the gap |
| --- | --- | --- | --- |
| kernel: read 32 bytes, send 41 | 23 | 11 | Fewer bytes. |
| hash | 12 | 2 | A vectorized XXH3. With a hot cache the library takes 3.3 at once, and 5.1 as a stream. |
| partition and sort | 8 | 2 | Narrower index arrays. |
| gather and pack | 18 | 4 | Widths for the whole batch, and chunks of rows. Not built: it needs a second block writer, and with a hot cache gains only 0.5 a column. |
| writers, the block's array, the frame and two checksums | 13 | 2 | Blocks that are encoded into the frame. `Log` takes arrays. |
| parse and event times | 4 | 1 | |
| ledger, HTTP, event loop, wake-ups | about 30 | 3 | One call to the loop less for each request, and one ledger entry for each burst. Each is estimated at 1% of all nodes. |
| compilers and collector | 13 | 0 | |

At 2M readings/s and an age of a minute, the compilers of all nodes took 276 of 803 ns, and 209 of that in the six workers.

## Against release 9f0999b9: the excess is later compilation

`gridwell --long-window 30s --warm-up 40s` at 2M readings/s, on 8 cores of a busy Intel VM, with the log in memory. Both builds had the low compiler thresholds, and each ran its own benchmark program.
The figures are the threads' scheduler times over 20 s, at an age of about 80 s, in ns a reading. The release ran once, between the two others.

| threads | 9f0999b9 | dc78902d |
| --- | --- | --- |
| workers, without compilers | 225 | 242, 240 |
| gateways, without compilers | 180 | 185, 194 |
| brokers, without compilers | 177 | 165, 176 |
| compilers: workers, gateways, brokers | 183, 38, 16 | 295, 63, 24; 257, 56, 66 |
| all | 819 | 974, 988 |

The threads that do the work cost 2 to 5% more, and compilation 60% more, which is nine tenths of the difference.
We guessed that new code was the cause, but the workers' compilation logs of one further run each show the same total: 2,700 optimized methods of 4.37 MB in each worker, against 2,675 of 4.31 MB at the release.
Only the time differs. From 40 to 100 s of age a worker now compiles 1.71 MB instead of 1.27, and before that 2.17 instead of 2.40. The two benchmark programs warm up differently, which may explain it. The gateways' and brokers' logs were not taken.
No package has more than a tenth of that code.
The optimizing compiler has no hot phase: register allocation is 28% of it, loops 20%, and parsing 15%. [Its options](compiler-options.md) only trade that cost, which decays, against the steady state.
Even with no compilation, 600 ns are 1.7M readings for each CPU-second at this rate, so 3M needs fewer messages and wake-ups: there are 4,000 a second.

With each build's own options, one pair of `gridwell --long-window 60s --warm-up 20s` runs on those cores gave 1.23M readings per CPU-second at 4fb9814, and 1.29M at the release. Neither had a violation.
The gateways took 0.54 cores against 0.48, the brokers 0.48 against 0.46, and the workers 0.61 against 0.60. One pair cannot tell that from noise, but earlier runs also had more CPU in the gateways.

## Tried, and not kept

| change | outcome |
| --- | --- |
| one carrier thread and one HTTP thread, so that a burst finds its code in the cache | 161 against 178 without the compilers, at 1M/s for each gateway. It would limit a gateway to one core. |
| copying a whole column to an array before the gather | 22 to 29 against 19 to 25 for the encoder. |
| huge pages for direct buffers | No gain in a microbenchmark. |
| one reused read buffer and one write buffer for all sockets of an event loop, instead of Netty's allocator (commit 58a32f65) | With 200 small jobs, allocating, filling and releasing them took 26 ms a second in three nodes against 41, of 1,480 in all, in one profile each. At 2M readings/s they take 10 of 950 ns. So it gains at most 1%, which no whole run can show, for a buffer that connections share. |
| a scatter, or narrowing before the gather | 0.7 to 1.1 a column against 1.2 to 1.3, with a hot cache. |

## 32M readings a second

`rack-loss-all-roles --rate 32000000 --workers 12 --long-window 20s --warm-up 20s --losses 2`, with the log in memory, at fdfefbd3, alone on the AMD VM. **The target of 1.2 s is missed.**
It ran once, and was stopped before its report, so its final checks did not run.

Without a fault, the 10 s ranking took 0.56 to 0.87 s. After the silent loss it took 1.98 s, and after the kill 2.37 s. Two windows during the killed rack's return took 10.5 and 7.2 s.
The cluster keeps up with the rate. After the first loss 43 to 52% of the cores were idle, and the busiest thread with a node's name was a store's loop, at 67%. The delays were not traced.
