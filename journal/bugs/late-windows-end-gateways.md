# Late records, or a larger gateway, overfilled a gateway's index

**Found by** the model that [paced the sealing](hopping-windows-end-gateways.md), as two cases that its fix left.

## Late records

**Symptom.** Three jobs of 64 queries each took one batch of 3,600 late records, with 460,000 windows. A gateway of 256 MiB exited.

**Cause.** A closed window without rows counts as finished, so neither the forecast nor the pacer saw the windows that late records create.

| option | verdict |
| --- | --- |
| Pause the revisions, like the seals | Not built. Windows become final only after their revisions, so the job would stay paused. |
| Refuse by the late panes in the ledger | Not built. A batch has only 16 ranges there, so 20 scattered records would count as their whole span. |
| **Each gateway counts the exact windows of the late rows that it admits** | Chosen. Windows that the index has are free, and so is 2% of the pool. |

**Fix.** `LateWindowBudget` answers 413 if a batch's own windows exceed the room, and 429 if they only do with those that await a revision. So a 429 ends with that revision.
At first the room was a quarter of the pool, so that all gateways together fit. In one rerun, each batch got 413, smaller ones passed until they got 429, and no node exited. The three jobs together still came close to the whole pool, so the windows that other jobs await now count too.

A model that tested limits then stopped a Kafka source for good with 148 late messages, whose windows took a third of the pool; `ingest` failed likewise. Neither can split a batch.
The room is now 90% of what other indexes leave, so only a batch that would endanger the gateway is refused.

**Cost.** A Kafka source with such a batch reports the refusal as its error, and waits for a larger heap.

**Still open.** Several gateways that each admit up to the room at once can exceed it together.

## Unequal heaps

**Symptom.** Two gateways of 2 GiB sealed 365 records with millions of hopping windows, beside one of 256 MiB. In one run its index grew to 599,000 windows, or 82% of its pool, in four minutes. It had not exited by then.
With the fix, the job paused at 367,000, with the problem `result_index_full`.

**Fix.** `GatewayHeaps` asks each gateway for its heap, and the smallest limits the seals, the late windows and the `unavailable` versions.

**Still open.** A small gateway that joins afterwards must read what exists. It could stop reading instead of exiting, but results expire by later records of the same topic, so it would never recover,
and would keep the sinks that it owns. That was not built.

**Tests.** `PacedSealingTest`, where `boundsTheIndexWhenLateRecordsCreateTheWindows` failed before.
