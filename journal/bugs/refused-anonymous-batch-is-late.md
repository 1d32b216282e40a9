# The retry of a refused anonymous batch was late

**Found by** a model that read `BacklogLimiter`, and then shown on real processes.

**Symptom.** A backfill sent 200 batches in order, without `Producer-Id` and with up to 64 in flight. The brokers paused for 2.6 s. In both of two runs, 12 batches got 429, and all their retries were `late`. Without the pause, all counted.

**Cause.** A gateway admits such batches in the order of their arrival, but refuses each one by itself. Later ones passed and closed the windows.

| option | verdict |
| --- | --- |
| Exempt these requests from `BacklogLimiter` | The memory limits refuse in the same way. |
| Let them wait in order | A client's timeout then makes the outcome unknown, and its retry may count twice. |
| **Hold the open windows after a refusal** | Chosen. It also covers a retry at another gateway. |

**Fix.** The refusal renews one producer that stands for all such requests. A renewal now also gives a producer without records a hold on the open windows if its earlier one had ended.

In two reruns, 11 batches got 429, and all their retries counted.

**Still open.** A refusal by the job's own limits adds no hold, since only a close frees that room. A later batch can overtake such a retry, which is a known issue. An untried idea is to renew the hold there while it delays no close; `CapacityGuard` must then not take that producer for the holder.

**Cost.** Such a backfill closes no window, and does not turn live, until `producer_timeout` after the last refusal. Its status names the holder.

**Tests.** `IngestOverloadIT.acceptsTheRetryOfARefusedAnonymousBatchAfterALaterOne` and `ProducerProgressTest.holdsOpenWindowsAtEachRefusalOfProducerWithoutRecords` failed before.
