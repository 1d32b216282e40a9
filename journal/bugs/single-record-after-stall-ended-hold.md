# One record after a stall ended a producer's hold

**Found by** the model that fixed [a fast record in a larger batch](fast-record-ended-hold.md), as the rest of that bug.
A producer stalled for 6 s, and began its backlog with a batch of one record whose wrong time matched the clock. The backlog was `late`.

**Cause.** The clock is the second witness of a single record, so that a sparse producer closes windows without waiting for its next record.
That producer and the stalled one send the same record at the same time. Their earlier batches differ, but `EventTimeTracker` knew only the last.

| option | verdict |
| --- | --- |
| Ignore the clock after any silence of 2 s | A producer with a record every 6 s would close each window 6 s later. |
| Wait 1 s after any such silence | It would close each window 1 s later. |
| Ignore the clock after an unusual silence | A bursty producer waits for its next record, up to `producer_timeout`. **Chosen later.** |
| Wait up to 1 s after an unusual silence | Built first. A backlog after a second pause was still `late`. |

**Fix.** The tracker keeps a moving average of the time between batches. After a silence of ten such intervals, and at least 500 ms, a single record's time is pending.
The next batch decides. Without one, the time counts `producer_timeout` after the start of the silence, when the hold would have ended without that record, and at least half of the advance or 1 s after the record. If `allowed_lateness` would still admit the backlog, as by default with Kafka, it counts after half of the advance, and at most 1 s. Kafka partitions follow the same rule.

A producer or partition that held no window gets no wait, so that many of them cannot pass one hold on. The waiting record restarts the producer's timeout.

The first version waited a whole `producer_timeout` from the record. A model that tested the core showed that this nearly doubles the hold: after a pause of 8 s, a result took 18 s instead of 8.2 s.

**Cost.** Two numbers for each producer in the ledger's snapshot (version 7). The windows that a stall has already delayed close up to `producer_timeout` plus 1 s after its start, if one record ends it and no other follows.
Steady producers, dense or sparse, close windows as before.

## No single record counts

That fix left three losses, of which a later model found the second and third by reading it:

- A producer for which the pause is usual got no wait.
- After a stall, the wait ended `producer_timeout` after the start of the stall, although the same record with its true time would have renewed the hold.
- The first record of a registered producer moved its hold, even if it was 30 s fast.

| option | verdict |
| --- | --- |
| Confirm only a jump in the producer's lag | The wrong record matches the clock, so the lag does not jump. |
| Wait only if the interval exceeds 1.5 s, where results miss 2 s anyway | It still loses records at intervals of 0.7 and 1.4 s. |
| **Always wait for the next batch or the timeout** | Chosen. [No rule keeps both promises](../proof-watermarks.md#a-single-record-between-two-pauses). |

A pending time now counts early only if the lateness admits the backlog, or the producer held no window. A run's first record raises a live hold at most to the clock at the producer's previous request.

**Cost.** Without lateness or `Producer-Watermark`, a producer of single records closes each window one record later. At most, with the default delay:

| interval | before | after |
| --- | --- | --- |
| 0.5 s | 1.0 s | 1.5 s |
| 1.4 s | 1.9 s | 3.3 s |
| 4.4 s | 4.9 s | 9.3 s |

On real processes at a load average near 100, one run each, the latest closes took 1.2, 2.0 and 4.8 s before, and 1.8, 3.8 and 10.0 s after. The older record was late at 1.4 and 4.4 s before, and counted after.

If one record ends a stall and no other follows, the stall's windows close `producer_timeout` after that record. From 13 s on they are `unavailable`.

**Tests.** `ProducerProgressTest`, `StalledPartitionTest`.
