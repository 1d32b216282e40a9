# The retry of a refused anonymous batch was late

**Found by** a model that read `BacklogLimiter`, and then shown on real processes.

**Cause.** A gateway admits a backfill's batches without `Producer-Id` in the order of their arrival, but refuses each one by itself. Later ones passed and closed the windows.

## An overloaded gateway

**Symptom.** A backfill sent 200 batches in order, with up to 64 in flight. The brokers paused for 2.6 s. In both of two runs, 12 batches got 429, and all their retries were `late`. Without the pause, all counted.

| option | verdict |
| --- | --- |
| Exempt these requests from `BacklogLimiter` | The memory limits refuse in the same way. |
| Let them wait in order | A client's timeout then makes the outcome unknown, and its retry may count twice. |
| **Hold the open windows after a refusal** | Chosen. It also covers a retry at another gateway. |

**Fix.** A 429 or 503 renews one producer that stands for all such requests. In two reruns, 11 batches got 429, and all their retries counted.

**Cost.** Such a backfill closes no window until `producer_timeout` after the last refusal. Its status names the holder.

**A regression.** A model that tested the core found that this hold kept a real-time job from turning live. Every job starts as a backfill, so one 429 at the start, and another every 5 s, left it without any result.
The hold no longer counts for the mode. A live job does not renew it, and ends it at once if the job has no records that are over a minute old.

**A slow refusal.** The same tester found that a batch waits 3 s for memory before its 429, while `ArrivalOrder` lets the next one pass after 2 s. Five of six such retries were late.
A longer wait would not cover a slow upload, and a hold for every slow request would stop the closes of a backfill with large batches. A first fix took the shared hold when a batch passed another. A model that tested it sent one upload of 3 s every 8 s, and no window closed.
Now each overtaken request gets a hold of its own, as in the next section, which ends with its response unless that asks for a retry. It does not count for the mode either, or overlapping slow uploads would keep a job from turning live, as the same model showed
(`IngestOverloadIT.acceptsASlowAnonymousBatchAfterALaterOneHasPassedIt`).

## A full job

That hold cannot serve a job at its own limits: only a close frees its room, and every retry would renew the hold.

| option | verdict |
| --- | --- |
| The same hold, renewed only while it delays no close | Not built as the fix. A fast backfill refills a small log within the hold, which then ends under the next refused batches. |
| Admit everything while the hold delays a close | Not built. It passes the disk reserve by `producer_timeout` of input. |
| Each refused body holds the watermark of its first refusal, without a parse | Not built. A batch far ahead would block the close of earlier batches that were still in flight. At the end of the disk, that is a deadlock where nothing would have been lost. |
| Treat the batch as a producer with a declared watermark | Not built. A declared watermark also advances the job, past earlier batches in flight. |
| **Parse the batch, and hold from its earliest record** | Chosen. It delays only closes that would make it late. |

**Fix.** `RetryHolds` logs `HoldWindows` with the body's hash before the 429. The commit of that body at any gateway ends the hold, and so does `producer_timeout`. Three rules keep the job able to free its room:

- While the oldest such hold delays a close, its retry may exceed the limits like a named holder, and other batches are refused.
- A new hold starts no lower than the watermark without these holds. Otherwise batches with one old record each would pass a hold on for ever.
- Below the disk reserve, no anonymous batch overtakes a refused one.

160 batches of 40,000 records went into a log of 64 MiB, whose workers paused until the twelfth 429. Retries alternated between two gateways. One run each, at a load average of 70 to 113:

| sender | before: late batches, time | after |
| --- | --- | --- |
| 8 batches in flight | 18, 20 s | 0, 22 s |
| the same, each with a record of the first window | 13, 22 s | 0, 16 s |
| one batch at a time | 0, 33 s | 0, 34 s |
| no retries | not run | 0; all holds ended |

**Cost.** A full backfill parses the anonymous requests that it refuses, and writes a ledger entry for them. A batch that is never retried holds its windows for `producer_timeout`.
If the disk falls below even the holder's reserve while a retry is overtaken, the job waits with `log_full` instead of rejecting the retry.

**What a hash cannot tell.** Two refused batches with equal bodies share one hold, and a retry with another body does not renew it. From 2,048 active producers on, and in a gateway that is too overloaded to parse,
a full job falls back to the first option. Producer headers have none of these limits.

**Tests.** `IngestOverloadIT.acceptsTheRetryOfARefusedAnonymousBatchAfterALaterOne`, and in `ProducerProgressTest`, `holdsOpenWindowsAtEachRefusalOfProducerWithoutRecords` and `acceptsRetryOfAnonymousBatchThatFullJobHasRefused`, failed before.
`RetryHoldTest` has each rule; its two cases of the regression failed before.
