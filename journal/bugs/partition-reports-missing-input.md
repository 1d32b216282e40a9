# A short network partition reported acknowledged input as missing

**Found by** the independent tester of the core. For 4 s, a worker reached only one of three brokers. After the repair, the job was `degraded` with
`missing_input` for 3 s, and once for 75 s on saturated workers. Nothing was lost.

**Cause.** That broker's store had a pane's manifest, but its blocks were only on the other two. Every repair attempt read the same store,
and the scan took the pane as lost.

**Fix.** The scan skips the pane at the same moment, so later windows wait no longer. The pane is lost only if a cursor that opened after its close
has read all that two of the three stores offer, which includes every durable block. A store's offer does not count after its failure, since the
cursor then forgets it. Otherwise the pane joins the replay backlog, and replay finishes it or confirms the loss.

**Rejected options.**

- A delay before the report is a timeout, which a saturated worker exceeds.
- Waiting for all three stores hides a real loss while a broker is down.
- A pane that is lost but unreported could stall the job: lost panes are retried last, and only the report lets later windows stop waiting for them.

**Cost.** If the live scan's repair does not reach the log's end, a real loss is reported only after one replay scan.

**Limits.** With Kafka as the log nothing changes: a replica that has a manifest also has its blocks, unless it is damaged.

**Test.** `UnreachableStoreTest`. On real processes, the tester's script failed before the fix and passed twice after it, with four partitions each.
A block that was deleted from all stores was still reported while one broker was down.
