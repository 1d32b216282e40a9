# Late records and revisions

## Problem

A record behind a closed window was rejected, also for the open daily window that held it. A producer with 3% of its readings up to 2 minutes late could lose them, or
raise `watermark_delay` and delay every result by 2 minutes.

## Design

[The ledger](../docs/log.md#the-ledger) describes the protocol.

| question | options | choice and reason |
| --- | --- | --- |
| Where a late row is stored | In its event pane, with a revised manifest; or in the pane in which it arrives | The arrival pane. By event pane, a request of the main job would append 12 more blocks to each log partition, and thousands with a lateness of hours. Closed manifests stay immutable, and open windows count the row on time with no further mechanism. |
| What defines a revision | A manifest revision number; or a position in arrival order | A position, which is one number for all panes and partitions. Partials carry their round, so a merge never mixes revisions. |
| How a revision is computed | Replay the window each time; or cache its exact state and add late rows | The cache, with replay as the fallback. Replay would read each row 4 times for the 10 s windows and again for the 5-minute ones, and a whole day for each revision of a daily window. The cache is not backed up, and is the first memory to be freed. |
| When a revision starts | At closes only; or also by the clock | Also by the clock, or a backfill that rests would never show its late rows. Where closes are frequent, the nearest one ends the interval. |
| Ending a position | In one ledger entry; or drained like a close | Drained. One entry would void the commits in flight at every interval. |
| Revisions under overload | Queue them; or skip | Skip. A window joins a round only after its previous exact result is durable. |
| Approximate revisions | Publish them; or exact ones only | Exact only. An exact earlier revision is already served, and bounds would need a backup of the cache. |
| Retries | Deduplicate by block ID in the workers; or keep the answers in the ledger until the rows are final | The ledger. After a takeover, a worker would have to read the lateness' whole input before an on-time result. |
| The default for a Kafka source | Some minutes; or 0 | 0. Otherwise `exact` would stop meaning final for the consumers of today's sinks, and every such job would pay the memory. Rejections are counted and listed. |

## Failures on the way

- Late rows that had been merged for later revisions leaked into revision 0 of a tumbling window (simulation seeds 58, 70, 172 and 298).
- In the fault run, whose replay limit is below the input rate, some windows became final after 8 minutes. A revision replayed all input up to its round's position, and that range grew
  while it waited. It now ends at the lateness after the window, and aggregates only the late blocks of that part.
- An attempt with a stale ledger state acknowledged late rows that the batch's stored answer had rejected, and that no commit held (seeds 2749 and 7329694, 1 in several thousand).
  Such an attempt now ends as unknown, and its retry gets the stored answer.
- Replay never ran while a removed query's windows had an offset, because its pauses around the closes covered the whole pane (seed 7321030). Each pause now depends on the gap to the next close.
- The first fault run with a Kafka source had 72 violations, all of the checker: its trailer held late readings, and it waited for windows that a silent topic keeps from becoming final.

## A flood of rejections

Producers that fell behind closed windows never caught up, because a rejection cost more than an acknowledgement. After the generator was stopped for 25 s at 2M readings/s,
a cluster on 5 shared cores rejected 0.6M a second. The gateways built a pane layout for each row, and wrote each row's text through Raft.

They now count by pane, list at most 1 MiB a second, and encode a short message once for each run of rows. The Java client parses the answer without a tree.
A cluster on an 8-core VM then rejected about 3M a second, and its producers were current 53 s after they resumed. That is one run, and no test checks it.

## Left

- A hopping window's slice that holds late rows of an earlier slice is not backed up, because a backup has one segment for each slice. It recovers by replay.
- Replay for a revision fetches all input of the lateness after its window, since late blocks have no index.
- A revision is a whole result, so a large one costs its size again in the results topic and in every stream.
- A late row's rejection is still larger than the row: the 422 answer has about 60 bytes for each. Ranges of indexes would change the API.

## The steps of a revision

1. Its label has a *position*: the closing time, plus 1 ms for each revision interval that has ended since. In the pane's last millisecond, a *step* counts on. A position is sealed like a close.
   A batch with late rows is stored only once all earlier positions are sealed, so its answer follows the close of every window that omits them.
2. Gateways report the sealed positions and their event times to the control topic, which starts a *round* for the outdated windows whose last exact result is durable.
3. Gateways append a *revision manifest* of the late blocks since the previous one, or of the whole pane while a round is overdue. Workers add the late rows before the round's position to their cached copy of each window, or replay it. Mergers take partials of one round only.
   A worker runs the eight oldest rounds. One whose windows are all oversized or *blocked* does not count, and only the eight oldest blocked rounds run.
   A window is blocked if one of its panes is lost, or a later one that may hold its late rows.
4. The results index takes a higher round as the next revision, and marks a window final once the control topic shows that no round follows.
