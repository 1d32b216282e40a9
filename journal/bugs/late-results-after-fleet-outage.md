# Late results after an outage of a large fleet

**Found by** [a run with 600 workers and running totals](../slow-machines.md#outages). The first result came 16 s after the first close that followed a power loss of the brokers.
After a pause of all workers, the first three live windows took 26, 16 and 6 s. The traces of that run were not kept.

**Reproduced** in the simulation, with a tenth of each worker's data and heap, and a set time for each input record and each byte of a message. A worker reads at about five times the input's rate.
These causes are those of the simulation. [Three later runs](../slow-machines.md#the-outages-again) show that the fleet has a further one after a power loss.

| cause | fix | test, which failed before |
| --- | --- | --- |
| While ingest catches up, a pane closes every 2 to 3 s. Every pause in its rows caused an early close, whose partials go to two or three replicas without flow control. Mergers fell behind, looked silent, and got relayed copies too: up to 22,000 early partials a second, against 5,200 in a close. The outbox then sent everything again. | A close that is over 3 s late uses only the outbox. | `MergeBurstTest.keepsUpWithClosesThatFollowLogOutage`: 9.7 s before, 4.7 s after |
| A merger dropped the partials beyond its queue without a response. All their senders repeated them together after 1, 2 and 4 s. | It refuses each dropped partial when it has room for it, and the sender repeats it 0.1 s later (`DeliveryQueue`). | `MergeBurstTest.repeatsDroppedPartialsWithoutTimeout`: 1.9 s before, 1.3 s after |
| Gateways evicted some of the paused workers. Their partitions went to other paused workers, which then replayed two or three partitions, often without a backup. Every window waited for those. | From 200 workers on, a gateway that hears none of its watched workers leaves the reports to the workers. | `FailureDetectionTest.gatewaysEvictNobodyWhileAllWorkersOfLargeFleetArePaused`: 71 evictions before |
| Replay waited up to 20 s for the first live result, although a running total has none without replay. | It does not wait if a window that ends within 15 s lacks a pane. | `ResumedWorkersTest.startsReplayOfLargeJobAtOnceIfNextWindowNeedsIt` |

## Figures

Simulated seconds, one seed each.

| 600 workers, one rack at half speed, the log down for 40 s | from each close to its exact results |
| --- | --- |
| before | 22, 42, 42, and two windows unfinished after 37 |
| the first two fixes | 2.3, 4.5, 6.9, 6.6, 6.9, 5.0 |

| 200 workers, paused for 63 s | first live window | its running total | evictions |
| --- | --- | --- | --- |
| before | 8.6 | 33.9 | 45 |
| replay does not wait | 13.5 | 26.8 | 45 |
| and gateways evict nobody | 0.8 | 9.6 | 0 |

What remains is the replay itself. A running total needs every step of the outage, so its delay grows with the outage's length.

**Costs.** A close that is over 3 s late merges after its seal, and has no second replica until a hedge. A gateway does not evict the workers of a large fleet that is silent as a whole, so they stay listed as members until one of them runs.
Before, it evicted about ten every 4.6 s. Closed connections of a fleet that was running still evict at once.

**A regression.** Without evictions, the job stayed `running` through the whole pause, as a run with 600 workers showed. It is now `waiting` on each gateway that hears none of its workers
(`FailureDetectionTest.gatewayKnowsWhileAllWorkersOfLargeFleetArePaused`).

**On real processes,** 200 worker threads in ten processes were paused for 63 s, once for each build, on a machine with a load of 135 to 165 on 32 cores.
The gateways evicted 7 workers before, and none after. The backlog was exact 16.4 s and 11.7 s after the return. No value was wrong.

## Tried and dropped

- **No skip to the newest pane while ingest catches up.** A skip discards the open panes, and the new pane is not live yet. With 60 workers after an outage of 140 s, four windows came 5 to 9 s sooner, and the backlog ended 3 s sooner.
  But the rule needs the worker's wall clock, and a worker whose clock is ahead would never skip.
- **Returning a partition to its evicted worker.** Not built. The placement would have to store each partition's previous primary, and the worker has dropped its state by then.
- **Merging a partial at once when the queue is full.** Not built. A burst of 48 partials would keep the event loop from answering probes for about a second.

## Not reproduced, or not fixed

- **Two partitions that sealed nothing for 28 s after a full restart.** In 100 seeds of `FullRestartTest`, with production brokers, slow disks and any order of restarts, no window waited once the disks were fast again.
  The simulation has no connections or handshakes, which remain a possible cause.
- **A second power loss with 600 workers, after these fixes.** The second window's result came 17 s after its close. Thirteen workers logged that they lacked records of that one pane, without a quorum of replicas, 5 to 15 s after the close.
  All read log partitions 8 to 27 of 120, and brokers logged cancelled TLS handshakes in the same seconds. A repair gives up after at most 1 + 2 + 3 + 4 s without a record, and replay then reads the pane again.
  The causes are in [a later entry](congested-stores-after-outage.md), as is the likely one of the stall of 28 s.
- **A second full restart with 600 workers** had no such line. The catch-up of cold workers took a median of 6 to 17 s by machine, and up to 29 s on the slowest, for at most about 2 s of reading. The running totals needed 60 to 90 s of replay beside it.
  The five slowest machines started 11 of 240 hedges, so hedges did not cause that.
- **The loss of the root's rack in `benchmarks/run shared-hosts`.** With 40 simulated workers and the same steal times, an exact result took 4 to 14 s, depending on the time for an input record.
  It waited for the standbys' catch-up: in the fastest run, the last ones needed 4 to 5 s for 1.2 s of reading. No timeout was involved, and suppressing all needless hedges gained nothing (5.9, 10.4 and 16 s against 4.4, 10.6 and 13.7).
  A rack that has just become slow keeps its standbys for about 20 s, which fits the benchmark. It was not traced on real processes.
- **One root merges all groups.** Shards would not help: with 600 partitions, each of 16 shards would get 30 MB of an operator, against the root's 19 MB. The repeats after 1, 2 and 4 s fit the worst delay of 7.7 s, and are fixed above.
