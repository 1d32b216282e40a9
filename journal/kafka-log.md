# The log on Kafka's clients

## Problem

The state machines need a `Log` that never blocks. Kafka's clients block in `send`, `poll` and every admin call. With
default timeouts, experiments before the build measured a stall of 10 to 12 s after a broker was killed and 30 s after one
froze. A synced append cost the brokers 1 to 2 ms of CPU whatever its size.

## Decisions

| Question | Choice | Reason, and the alternative |
| --- | --- | --- |
| Group commit | A second producer that lingers 50 ms, with 2 MB batches and one request in flight | Kafka's own batching yields one append per partition per flush. Small records that others wait for take the producer that does not linger. |
| Blocking in `send` | `max.block.ms=0`, and our own retry every 10 ms | With one sending thread, a deleted topic would otherwise stall every job for the blocking time. |
| Readers | One consumer thread per read class, and another when a partition gets a second cursor | A consumer has one position per partition. One consumer per cursor would multiply connections and fetch requests. Replay has its own connections, with one bounded fetch in flight per broker. |
| Prefetch | Pause a partition at 1/512 of the heap (512 KB to 4 MB) | The same code must serve a 96 MB and a 24 GB worker. |
| An offset out of range | Reset to the start, and skip what precedes the cursor | The error does not say whether the offset was trimmed or is beyond a stale leader's end. Skipping is right in both cases. |
| Metadata age | 500 ms for producers and consumers | It was 3 s in the measurements below; see `pipeline-cpu.md`. |
| Admin calls | 2.5 s an attempt, and a new client after a timeout | A client created beside a frozen controller had kept timing out. |
| Replication factor | The larger of the brokers' default and min(3, registered brokers) | Counting live brokers would create a topic with one replica while a new cluster is still starting, or with two during an outage. |
| Preferred leaders | Each broker takes its partitions back after 15 s in sync | Kafka's automatic election ignores whether a recovery is in progress. |

## Measurements

Three brokers on one 32-core machine that other work kept at a load average of about 80, so these are pessimistic. One
`KafkaLog` wrote and read 6 partitions every 100 ms through both producers. One trial per broker and signal; a cell is
the worst time in seconds. No append failed.

| Fault | Immediate append | Batched append | Send to read |
| --- | --- | --- | --- |
| SIGKILL (2 trials) | 2.4 | 2.4 | 2.6 |
| SIGKILL of the active controller | 3.8 | 4.0 | 4.2 |
| SIGSTOP | 2.2 | 2.2 | 2.2 |
| SIGSTOP of the active controller (2 trials) | 3.9 | 4.2 | 4.7 |

The aim was about 4 s. It is missed by up to 0.7 s when the active controller freezes, because the election and a fresh
2 s session add up. A 1 s session had saved about a second before the build, but fenced a healthy broker when the CPUs
were oversubscribed, so the session stays at 2 s.

One replay thread read 600 MB of 500 KB records at 341 MB/s in a cold JVM, then at 558 to 759 MB/s (4 runs). New cursors
on a warm thread had their first record after 36 to 49 ms, and on a new one after 316 ms.

## A cursor that catches up

After a takeover at 8M readings/s, a standby read 165 MB in 0.51 to 0.91 s. We expected a profile to show the fold, but the
event loop was idle for three quarters of that time. One fetch of 4 MB filled the cursor, which paused its partition. The
consumer's next fetch then held only the worker's own partition, and waited at the broker for the next group commit. A consumer
has one fetch in flight for each broker, so the resumed cursor waited too. This was inferred from the code, not traced.

A fetch is now half of the cursor's limit, and the fetcher waits up to 20 ms for a cursor that it has just filled. The same
read then took 0.45 to 0.48 s on the three standbys, and the result came after 1.47 s instead of 1.72 and 2.12 s (one run
against two, on a shared machine). A consumer of its own for each such cursor was not tried: creating one takes 60 to 90 ms.
