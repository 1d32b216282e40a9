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
| A cursor leaves a source that is 60 ms late. That store had queued 4 MB for it, and the next one queued the same 4 MB. Up to two thirds of the received bytes were duplicates. | A store queues twice its read size. That starts at 256 KB, doubles when the queue has drained, and halves when two reads are over 60 ms apart. | `CongestedStoreTest` |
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

The first version, which these tables measure, also halved the read size whenever bytes were still queued. One reader of `benchmarks/run block-store` then caught up at a median of 258 MB/s, against 547 before.
With the final rule it is 365 against 381, in three alternating runs each, at a load of about 70 on 32 cores. Single measurements ranged from 217 to 667.

## With 600 workers

Longest time from a close to its result after a power loss of 30 s, with the first version. No value was wrong. Each run started new processes, and the first loss after that start tends to be the worst.

| brokers' links | before, seconds | after |
| --- | --- | --- |
| not limited | 0.6 and 0.5; **16.7**, and 3.4 with one slow disk; 0.9 | 4.6, 0.8 and 0.6; 1.9 |
| 600 Mbit/s | 2.3; 12.4 | 11.3; 7.8 |

The bad case is too rare for these few runs to prove the fix. The run of 4.6 s had its trigger: one store served no reader for the first 6 s of the catch-up, and the other two of its set were the busiest.
It had no skip, and duplicates were about 6% of the bytes. After a restart of all machines, no worker gave a pane up, against 73, and the running totals were exact about 30 s after the partitions' start, against 64 s, in one run each.

**TLS handshakes are a trigger, and no stall.** A new broker's handshake thread was fully busy for 4 to 20 s, longest on the voters, whose four cores were at 80 to 90%. A task waited up to 3.1 s, and a connection times out after 5.
The late store above was that voter. Few handshakes were cancelled: four in the run of 17 s, one in that of 16.7 s. More threads were not tried, as those cores had little room.
The message `hasReadQuorum=false`, which had suggested silent stores, also appears when an attempt ends at a manifest.

## Open: needless moves

With links of 600 Mbit/s, ingest was current 43 and 49 s after the restart before the fixes, and 95 to 110 s after it with them. In all four runs, the disks of some brokers grew twice as fast as the others, also after ingest had ended:
two brokers in each run before, and four and five after. Those brokers' links were full, while the others used about half. No run without a limit had that.

The likely cause is that Raft's reports share the saturated link. The leader suspects a broker after 500 ms, and moves the log partitions that have no write quorum without the suspected ones. A move copies all that a partition retains.
Moves are not logged, so this is inferred. Two runs each cannot tell whether the fixes make a suspicion likelier. A longer timeout would slow [the loss of two racks](../two-racks.md), and was not tried.

## Open: a limited link to the workers

To keep Raft off the saturated link, two more pairs limited only the traffic between brokers and workers. They ran 936cae88 and fcb43ce7 with the correction of the read size, alternately on the same machines.

| limit for each broker | before | after |
| --- | --- | --- |
| 350 Mbit/s | one usable window after the job's start, and none later | three, and none later |
| 550 Mbit/s | normal until the power loss, and no usable window in the 100 s after the restart | the same |

**So the fixes do not end the collapse on such a link**, although they do in the simulation. These runs were not traced, and ended before the checker's summary. The limiter's queue may add a delay that the simulation lacks.
The fixes are kept for their gains in the simulation and after a full restart.

## Not changed

After a restart of all workers, no backup survives, and an unread pane has no bounds. So a running total is `unavailable` until replay has read from its last checkpoint: up to 270 s of input in that run, and about 36 GB in all.

**Costs.** If a job's producers are always over 3 s late, a lagging partition skips after 30 s instead of 2, and only the standby hedges a primary that is late but answers.
