# Counting rejected records

## Problem

With one of three sources stalled, feeder loads were 35% low for 11 windows while the dashboard said "Every published result
is exact and final". The results were exact over the acknowledged records, but nothing showed the rejected ones: the only counter
was per gateway process, over all jobs and reasons. `source_error` and `sink_error` were in the API alone, so a wrong SASL
password printed as `running` with `Lag 0 s`.

The counts must be equal on every gateway, survive restarts, count a retried batch once, and have a bounded size.

## Where the counts live

| option | outcome |
| --- | --- |
| Counters in each gateway, summed by Prometheus | Lost at a restart, and the API and dashboard cannot sum them. |
| Fold the rejected topic | It lists attempts, is cut at 32 MiB for a batch and 256 MiB for a job, and has no event times. |
| A field of the result | A late record arrives after the exact version. Either one version has two contents, or an exact result is no longer final. |
| Counts in the ledger's `Commit` | No extra round trip, but a commit is not the answer. An attempt that loses the race with a close commits with no late rows and ends as unknown; its retry is a repeat that reports them as late. That is the case of a failed gateway, and it would be missed. |
| **A ledger command after the answer is decided, before it is sent** | Chosen. Every definite answer is counted. It costs one more ledger entry, only for a batch that has rejections. |

Only the last was built; the others were rejected by reading the code.

## Counting a retry once

The first idea was to let the fold skip a batch that is in the batch table. That table is not in snapshots, so a restarted
gateway would fold the same ledger to a larger count. Putting all counted IDs in the snapshot is up to 6 million IDs, against a record limit of 1 MiB.

So there are two checks. The submitting gateway consults a second batch table of counted IDs, rebuilt from the retained
entries, and its decision is recorded by the command's presence. The fold skips the last 4,096 counted IDs (32 KiB in a snapshot), which covers
attempts that passed the first check concurrently. A batch is counted twice only if 4,096 other batches with rejections are counted between two such attempts,
or if it is repeated after the 10 minutes of deduplication.

## Late records for each window

The ledger counts panes, and a window's count is the sum of its panes. So an open 5-minute window shows the records that were late
because a 10-second window had closed; its result omits them too. The newest 8,640 panes with late records are kept. A window that may contain an evicted
pane is omitted, and `retained_from` says so, because a partial count would look complete.

One command can list 8,640 panes, which breaks the old rule that 2,000 commands fit in one entry. Splitting it into parts of 32 panes with derived IDs would let
the table of counted IDs grow 270 times faster than the batch table. Entries are limited by size instead.

## Presentation

- `degraded` is a job state, so that `job list` and scripts that test for `running` see a failing endpoint. A past gap in the source stays in
  `source_error`, but is not `degraded`, since no action would end it.
- The alert uses the time of the last rejection. `increase()` misses rejections before a series' first sample.
- A gateway that is still reading the ledger reports null and exports no counter, since a lower count would look like a counter reset.
- The dashboard's "exact and final" banner never returns once a job has rejected a record; after 5 minutes the notice turns gray.
- A 429 due to a limit of the job loses nothing, but was as invisible. Each gateway reports one to the ledger at most every 5 s.
