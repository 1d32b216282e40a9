# A backfill lost its hold while its batches shared one time

**Found by** a model that tested the clients.

**Symptom.** One of two Python producers sent hourly readings of many meters, without a pause. After 10 s on one timestamp, its records were `late`: 625,000 of 5,195,000.

**Cause.** Without `Producer-Watermark`, only a later event time was progress. That rule exists for a producer whose clock has stopped, which sends the same bytes.

| option | verdict |
| --- | --- |
| Every stored row of a backfill is progress | Not built. One stopped clock would keep a real-time job from turning live, and hold a backfill for ever. |
| Only large batches are progress | Not built. A small batch is valid input too, and a substation with a stopped clock sends large ones. |
| **Stored rows are progress until the job has current records, for at most 60 timeouts** | Chosen. A backfill has no deadline, so the delay is the smaller harm. A job with current records behaves as before. |

**Fix.** `ProducerState.mayShareOneTime`. A batch after a missing sequence does not count, so a gap still ends after one timeout.
At first, records counted as current for only a minute. A model that tested this sent them every 80 s, and the job did not turn live. They now count until a batch contradicts them.

**Cost.** A stopped clock delays a backfill's closes by 10 minutes instead of 10 s.

**Still open.** Beside a producer of current records, or after 60 timeouts on one time, the records are still `late`. The nodes then see the same as with a stopped clock, where the job must turn live, or close.

**Tests.** `EqualTimesTest.keepsHoldOfBackfillWhileItStoresRows` failed before. `ProducerHoldTest.timesOutProducerWhoseWatermarkStandsStillDespiteReorderedSequences` now has current records, without which the hold rightly lasts.
