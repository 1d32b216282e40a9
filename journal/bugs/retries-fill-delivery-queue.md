# Retries filled a merger's queue, and a job's results stopped

**Found by** a model that ran faults and updates on real processes, on a machine with a load of 100 to 240.
A live job had 96 partitions, `fan_in: 2`, ten operators and three workers. After a worker's failure and two updates, its `exact_until` stood still for minutes, without input or a problem in its status.
The root's worker had 346,097 queued deliveries for 27,208 sequences. The first was about two minutes old, and the heap dump had 353 MB of a heap of 512 MB.

**Cause.** A sender repeats an unanswered batch at least every 4 s, and `DeliveryQueue` queued every copy. Once the copies arrived faster than the worker merged them, each response came later than the last.
The queue's limit counts the bytes of partials, and 92% of the batches had none, so it dropped nothing. This code is the same in 936cae88.

**Fix.** The queue ignores a delivery while it holds one of the same sender, sequence, epoch and inputs. To the sender that equals a lost retry, and the queued copy gets the response.

**Test.** `DeliveryQueueTest`, of which two cases fail without the fix.
The stall did not repeat on real processes, with the same seed or with two direct triggers, so no such run confirms the fix. Its cost was not timed.

**Left.** A batch without partials still counts as 0 bytes, so only the senders' outboxes limit their number. The status has no problem for a merger that is behind.
