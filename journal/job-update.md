# Updating a running job

## Problem

A new budget or query needed a new job, which lost the results, the open windows and the source's offsets. An update must not delay a window, and a
result must stay a function of the log, whichever node fails during it.

## Design

- **A plan only grows.** Queries, aggregations and columns keep their indexes. Each query has a range of windows, and each set of columns and panes has a range of event times.
  The latest plan therefore describes every window, and no node runs two plans.
- **The ledger decides.** An update is a ledger command that compares and sets the plan's version. Its boundary is the first pane end after every committed row,
  so an added query lacks no row. A later commit of an older version has no effect if it reaches the boundary, and is answered with 429.
- **Any gateway copies the new plan to the control topic.** A close waits for that copy. Blocks, backups and partials name the version that they need, and a reader that is behind waits.
- **Workers extend their state in memory,** and keep their backup sessions. An added query shares an aggregation that has all its measures.

## Options

Only the chosen ones were built.

| question | option | outcome |
| --- | --- | --- |
| workers | restart the job and replay | An hourly window would be late for minutes. |
| | run both plans until the old windows end | Twice the CPU and memory, for up to 31 days. |
| | a second job for the added queries | It reads the log again, shares no state, and cannot change a budget. |
| | **extend the running plan** | Chosen. Removed queries stay in the plan, which limits their number. |
| boundary | a time in the control topic | That topic does not order it among commits, so it needs a three-step protocol and its recovery. |
| | pause ingest until the requests in flight end | One slow gateway would delay every window. |
| | **a ledger command** | Chosen. In a live job it is at least 1 s ahead of the ledger's clock, so requests in flight are rarely refused. |
| new expressions | computed by workers | They would need unused columns in every block, and could not reject a row. |
| | **computed by gateways, by event time** | Chosen. A retry gets the same answer before and after the update. |
| a lost compare-and-set | plan the file again | A paused gateway could undo a later update. |
| | **409** | Chosen. |

## Bugs that the work found

| found by | bug |
| --- | --- |
| simulation | Replay paused forever while a removed 1 s query finished in a job with 10 s panes. |
| simulation | Once its windows were final, a retry was rejected for a malformed value in an added column that the first attempt had ignored. |
| simulation | A standby's key counts did not grow with the plan. |
| review | `ridethrough ingest` cut its batches by the current panes, so loading a file again after an update counted rows twice. It now uses the submitted plan. |
| integration test | The expression of a removed query went on rejecting records while another query shared its aggregation. |
| review | The keys of a removed aggregation were never compacted. |

## Costs

- A stored record far ahead of the others moves the boundary past it.
- After a column has been added, a request with an invalid record is parsed twice.
- An added expression that overflows rejects the record for all queries; [a division by zero does not](bugs/added-expression-rejects-records.md).

[Results](../docs/results.md#new-and-updated-jobs) has the timings.

## Changes in place

**New SQL under a name.** The update removes the query and appends a successor with the same name, so workers, mergers and the results topic see nothing new.
Only readers join them (`QueryVersions`). The windows and result columns must be equal: then the two lifetimes are adjacent, either plan decodes every version, and `Query-Id` can stay.
One index for both was rejected, because finished and final windows are tracked by query index everywhere.
The results topic can name the successor before a gateway has its plan. A stream then waits, where it would move its position past those versions.

**`rounded_columns`.** A row's validity must follow its event time, or two attempts at one batch store different blocks. So the input epoch lists the rounded columns.
The event time may follow the value in a record, so the parser rounds, notes the row, and rejects it afterwards (`RoundedRows`). A column that only some epochs round is converted twice for each rounded value.

**`watermark_delay`, `producer_timeout`.** They apply at the update's ledger entry. The logged watermark never decreases, so a longer delay pauses it.
