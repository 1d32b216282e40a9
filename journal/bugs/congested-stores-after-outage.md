# Readers kept their stores congested after an outage

**Found by** [runs with 600 workers](../slow-machines.md#the-outages-again). After all brokers had lost power for 30 s, results came up to 17 and 40 s after their close.
[The first attempt](late-results-after-fleet-outage.md) had used the model of the log, which has no stores.

## What the logs showed

Twelve brokers form four sets of three stores. In the run of 40 s, all 362 skips to the newest pane were in **one set**, one of whose stores took only half of the appends.
A later run took 16.7 s. Its 280 skips were again in one set, which had two of the Raft voters. Those stores sent about 7 GB where their readers needed about 2.6, and the busiest thread was at 65 to 91%.

Producers catch up at three to four times their rate, and five workers read each log partition. Once that exceeds a set's capacity, each of the readers' remedies adds load to it.
In the simulation, with production brokers on limited uplinks, that load **outlasted its cause**: 64 s after the first close, the links were still full at 5.6 times the steady reads, and no later window had finished.

| cause | fix | test, which failed before |
| --- | --- | --- |
| A cursor leaves a source that is 60 ms late. That store had queued 4 MB for it, and the next one queued the same 4 MB. Up to two thirds of the received bytes were duplicates. | A store queues twice its read size. That starts at 256 KB, and grows only while the connection drains and the reads follow each other within 60 ms. | `CongestedStoreTest` |
| After 500 ms without a record, a scan took the manifest for missing. It read the pane again with a second cursor, and opened three more each second as probes. | Not while a store has offered entries that are still to come (`LogCursor.isBehind`). | `LogScanTest.opensNoFurtherCursorWhileItsCursorIsBehind` |
| A repair's attempt ends 20 ms after it meets a manifest. After four, the scan gave the pane up to replay, although its own cursor was about to deliver the rest. | It gives up no pane while that cursor is behind. | `LogScanTest.discardsNoPaneWhileItsCursorIsBehind` |
| A partition that was 30 s of event time behind skipped to the newest pane. While ingest catches up, that is only 10 s of waiting, and the newest pane is not current. | While the last close was over 3 s late in log time, the lag must last 30 s instead of 2. No worker's clock is involved. | `IngestCatchUpTest.keepsOpenPanesWhileClosesAreOverdue` |
| A standby that is late itself starts no hedge, so the reserve did after 2 s. It has no backup, and replayed the whole running total from the same stores. | A reserve hedges no primary that answers, while closes are that late. | `IngestCatchUpTest.startsNoHedgeWithoutBackupWhileClosesAreOverdue` |
| After a restart of all machines, the stores drop the manifests of their last second. A gateway repeated its "latest" ones only once workers had joined, when those were other ones. Replay met the next manifest first, and 73 of 600 workers gave the pane up. | The gateway repeats them before its first close. | `DroppedManifestTest.repeatsLatestManifestBeforeLaterOnesWithoutWorkers` |

`IngestCatchUpTest.deliversResultsThroughCongestedStores` has them together. It took over 23 s before, with evictions of healthy workers, and 5.9 s after.

## What each gains

Simulated, one seed each: 15 workers, an outage of 60 s, one of three stores stalled, and the longest time from a close to its exact results.

| build | seconds |
| --- | --- |
| before | over 64 |
| no second cursor, no skip, no hedge of a late primary | over 64 |
| those, and the short queue | 12.9 |
| those, with a queue of one read | 11.4 |
| the same, but with all hedges | 14.5 |

The stores alone, with six readers that have 20 s of backlog, on two or three stores. Without a duplicate, they would catch up in 9.5 s.

| option | seconds | bytes received for each new byte | verdict |
| --- | --- | --- | --- |
| before | 39, 55.5 | 1.60, 1.75 | |
| a late push with new entries raises the timeouts to 3.8 s | over 60 | 1.45, 1.79 | The queues are already full by then. |
| the short queue | 18, 18 | 1.32, 1.34 | Built. |
| a queue of one read | 19, 25.5 | 1.29, 1.28 | No better, and a read no longer overlaps the previous one's transmission. |
| the short queue, and a late push counts as progress | 16.5, 18 | 1.32, 1.32 | Too little gain. |
| the short queue, and the raised timeouts | 29, 13.5 | 1.11, 1.18 | Changes of source also balance the stores, and one lost race would slow the next failover. |

**A wrong guess:** that TLS handshakes kept the stores from answering. The run of 17 s had logged only four cancelled handshakes on its brokers after their restart, and the run of 16.7 s one.
Its message `hasReadQuorum=false` also appears when an attempt ends at a manifest, whoever has answered.

**Costs.** If a job's producers are always over 3 s late, a lagging partition skips after 30 s instead of 2, and only the standby hedges a primary that is late but answers.
