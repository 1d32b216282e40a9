# A window whose groups are all removed

## Problem

The root published no result without groups. For an alert such as `HAVING SUM(wh) > 90`, the latest result therefore stayed the last overload.
`WHERE` had the same effect for another reason: a partition whose rows all failed the filter sent no partial, as if the window had no records.

## Options

| option | verdict |
| --- | --- |
| Publish every finished window. | A backfill finishes all windows since 1970, and any gap in its input. |
| Let `/results/latest` derive an empty result from the progress. | Streams and sinks would still miss it, and it would have no version. |
| Let gateways publish it from the ledger's populated panes. | A second publisher of exact results, which must read the ledger before it releases those panes. |
| Make "has a row" part of the state. | Chosen. It is a function of the log, like every other value. |

A segment is no longer empty once it has seen a row, whether or not the row passed the filter. A backup's header carries that bit.
Revisions, streams and sinks needed no change. If bounds already exclude every group during a recovery, the result is certain, and is published as exact before the replay ends.

The cost is one small result for each window of a selective query. The CLI's table prints one line for the first of a run of such windows.
Its CSV has none, since a line without values would read as a group with NULL keys.

The simulation had exempted these windows from its check, which is why it never found the fault. It now requires a version for every window with a row.
