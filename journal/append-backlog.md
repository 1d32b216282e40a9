# Draining a backlog

## Problem

After a broker failover, ingest needed up to tens of seconds to catch up. At 16M readings/s it fell behind for good.

All runs here had 14 cores, and a trace of every acknowledgement beside per-second CPU and disk counters.

## Wrong guesses

| guess | finding |
| --- | --- |
| The generator's 16 requests in flight for each producer are the limit | They allow 12.8M readings in flight, and it sent 23M/s while catching up. |
| The Kafka producer's one request of 2 MB for each partition is the limit | The same 23M/s. Larger batches and more producers were dropped unbuilt. |

## Retries doubled the log's load

The generator repeats a request on another gateway after 1 s, as many clients do. With a full window of requests, any rate
below 12.8M/s means a latency above 1 s. Every batch was then stored twice, which kept the latency there: in one run the
disk took 700 MB/s, twice what the acknowledged 9M readings/s needed, for half a minute.

| option | verdict |
| --- | --- |
| Make the generator retry later | That changes the test, and helps no other client. |
| Answer 429 early | The first attempt is still in flight, and the retry comes again. |
| **Limit the bytes in flight to the log, and look for the batch's answer when its turn comes** | Chosen (`AppendLimiter`). |

A retry joins the queue a second behind its first attempt, so it nearly always finds the answer, and only commits. The limit
is 24 MiB and 256 KiB for each log partition. Under the same overload the disk then took 39 bytes for each acknowledged
reading instead of 78, and the acknowledged rate was 13M to 16M/s instead of 9M (one run each). A retry is still read,
parsed and encoded, so the remaining limit is the gateways' CPU.

## Heap expansions

While draining, two gateways took 5 to 6.5 cores, mostly in the kernel. Their heaps grew from 0.5 to 3 GB, and each expansion
moved the young generation to untouched pages, which cost 3.2 ns a byte on this VM ([cold-start.md](cold-start.md)).

| gateway heap | time from the end of the stall until ingest was current, at a run's first frozen rack |
| --- | --- |
| grows with pause time | 4 s and 18 s |
| grows with live data | 6 s, with four expansions |
| **starts at 2 GB**, of which 512 MB is touched | 2 s and 10 s |

The last row is kept because it removes the expansions, but these runs do not prove its gain. The backlog's own pages are still
touched for the first time, and in the slow run all 14 cores were busy.

## The highest rate

`gridwell --long-window 30s` (20 s at 16M) at b180e0b, with workers of 2 GB, gateways of 4 GB and a generator of 3 GB:

| readings/s | acknowledgement p99 (ms) | normal delay p99 (ms) | M readings per CPU-second | violations |
| --- | --- | --- | --- | --- |
| 8M | 151, 163, 159 | 716, 1,164, 950 | 1.81, 1.59, 1.64 | 0 |
| 12M | 262, 609, 451 | 944, 1,227, 1,306 | 1.97, 1.82, 1.80 | 0 |
| 16M | 563 | 959 | 2.07 | 6 |

At 16M the violations were in the warm-up: ingest fell behind, and the generator ran out of heap. Two earlier runs at that
rate had none, but both fell behind in the warm-up too, and took 2.8 and 5.3 s after the loss of a rack.

At 2M readings/s, one run with the profiler attached had brokers at 1.48 cores and gateways at 0.82, so nothing here helped the
CPU target. Writing and syncing were about 16% of a broker, and reading, parsing and encoding 21% of a gateway. The rest is
spread over Kafka's handling of each request.

## Not built

| idea | reason |
| --- | --- |
| Drop the followers' page cache, so that pages are reused | Allocating page cache was 28% of a broker's CPU at 8M/s, because this VM returns free pages to its host. On other machines it would only make a new leader read from disk. |
| Throttle a returning broker | While it copies, acknowledgements take 0.5 to 2.5 s for up to 10 s. A throttle would lengthen the time with two replicas. |
