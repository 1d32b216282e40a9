# New SQL with other windows under one name

## Problem

New SQL under a query's name needed equal windows. Readers identify a window by its end, so two definitions must not share one, and users expect no time to be missing.

## Options

| option | why not |
| --- | --- |
| Both change at the boundary | From 10 s to a day, the rest of that day would have no result. From a day to 10 s, both would publish a window that ends at midnight. |
| Identify a window by its definition too | Every cursor, event ID and index key would change. |
| **A handover** | Chosen. |

The earlier definition keeps every window that starts before the first new one. The new definition omits its windows that end by the last of those.
Starts and ends then both ascend across definitions, so a range of starts is still a range of ends (`QueryHandle.getWindowEnd`).
A stream's handle may be older than the update, so each served version carries its own start.

The first version ignored an earlier handover that was still pending. A third definition's first window could then start before the first one's last, and a read by start omitted it.
A definition that never had a window could also delay its successor, which left a gap. `QueryHandleTest` now checks random sequences of updates.

A second update cannot shorten a handover: after a change from 10 s to a day, a change back also applies at midnight, unless it discards the query. The dashboard spaces its chart by the newest definition.

`ChangedWindowsTest` has five pairs of window functions. One real cluster showed the same starts over HTTP, in an open stream and through psql. No fault or lateness test changes windows.
