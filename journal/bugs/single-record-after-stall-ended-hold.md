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

**Limit.** A producer for which the pause is usual gets no wait; see [why](../proof-watermarks.md#a-single-record-between-two-pauses).

**Tests.** `ProducerProgressTest`, `StalledPartitionTest`.
