# Results that outgrow a node

## Problem

Two sizes had no bound. A window with 2 million groups took the root 3 to 5 s to build, on the event loop that also answers
heartbeats. And a root that ran out of memory would halt, the next worker would take over the same window, and so on through the cluster. On
gateways, the index has an entry for each retained window, which a backfill can produce by the million.

## A large window

The options were compared by reasoning.

| option | why not |
| --- | --- |
| A longer failure timeout | Slows every real recovery, and does nothing for memory. |
| Build in slices on the event loop | Sorting, joins and rankings would all need resumable forms. |
| A fixed limit on groups | Too high for a 96 MiB worker or too low for a 24 GiB one. A window refused for good would also need a new final state in the fold. |
| **Build on another thread, if the heap allows** | Chosen. |

Above 20,000 rows the build and its encoding run on one background thread. Smaller results stay inline, so that they never
queue behind a large one. The heap check uses 400 bytes a row plus 200 a column, which is counted from the objects that a
build allocates, not measured. A window that does not fit is published as `unavailable` with the sizes, and is *not* marked
finished: that would trim its input and serve it as exact and empty. A root with more heap then builds it.

One run with 2 million groups of a key and a sum (3 workers with `-Xmx3g`, 12 shared cores at a load average near 40) had its exact result
10.9 s after the close was requested, with no recovery and no false suspicion in that time. The version before was not timed on that setup.

## Many windows

| option | why not |
| --- | --- |
| Refuse input at a limit, and nothing else | Not a bound: one batch, or one released hold, can close any number of windows. |
| Expire the oldest results at a limit, and nothing else | Shortens the retention without telling anyone. |
| A limit that follows the heap | Gateways would fold one log to different states. |
| **Both, at fixed counts** | Chosen. A backfill gets 429 from 500,000 windows, and the fold expires from 1,000,000. |

A live job is not refused, since that would stop current results for the sake of the oldest. By its object sizes an entry takes about 230
bytes. The event loop now only copies the references for a snapshot; encoding and decoding run on the background thread.
