# Costly expressions blocked every request of a gateway

**Found by** a model that tested the limits. Two requests of 800,000 records for an `IN` list of 1,300 IDs left `/healthz` unanswered for over 10 s on 2 processors.

**Cause.** Expressions ran on the requests' virtual threads, which are never preempted, so they occupied all carriers.

**Fix.** A batch of 16,384 rows or more computes them on a pool with one platform thread for each processor. The kernel preempts those, and the evaluator in `core` needs no thread API for a yield.

**Cost.** `/healthz` now took at most 0.2 s in that case. The median times of Arrow requests with one expression, in three alternating runs on a shared machine, which include [the new buffer pool](arrow-bodies-exceeded-direct-memory.md):

| rows | before, ms | after, ms |
| --- | --- | --- |
| 100 | 14.8, 14.0, 14.0 | 14.2, 15.2, 14.4 |
| 100,000 | 16.5, 17.3, 16.8 | 16.5, 17.5, 17.9 |

**Tests.** `ExpressionExecutorTest`.
