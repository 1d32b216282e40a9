# The simulation missed some paths, and its regression seeds their bugs

**Found by** a model that removed each fix and repeated its seed, and that counted the paths which seeds reach.

## Regression seeds

| seed | without its fix | directed test |
| --- | --- | --- |
| 104000613 | It passed, and sent no snapshot from a former leader. | `FormerLeaderSnapshotTest` is new. Without the fix, it has the original `NullPointerException`. |
| 81204657 | It passed without the replay in hedges, as did the 27 directed tests of takeovers that were tried. | `HedgeReplayTest` is new, and fails without that replay. A hedge that outlasts its worker's role still has no test: an attempt passed without the rule too. |
| 6210734 | It passed without both rules of its fix. | `TolerantCursorTest`, of which two cases then fail. |
| 132085, 19005935, 91100560 | They cannot reach their bug, and have no fix to remove: [the defect and the repair by offset gaps](repair-after-corrupt-offsets.md) are both gone. | None is needed. |

So none of the six guards its bug. The seeds stay in `SimulationTest` as ordinary seeds.

## Paths

| path | before | now |
| --- | --- | --- |
| early merges | Reached, but not counted. | `SimulationTest` requires an early publication. |
| a second standby | Reached: over 700 streams in 700 seeds. | Unchanged. |
| duplicates of a slow primary, and roles that leave slow workers | No fault made a worker slow, and few seeds have 24 workers. | From seed 2,000 on, one in 37 has about 30 workers and a slow rack. `SimulationTest` runs two. |
| approximate partials in shards | Not reached. One seed in 200 had enough partitions, and a sharded ranking is never rounded. | `ShardedApproximationTest`, with a window over a window. |
| a restart of all machines, with a limit on the delay | Only the 5 minutes were checked. | `FullRestartTest` |

With the limit of 8 unfinished steps lowered to 0, 914 seeds with a `CUMULATE` restored 302 backups that contained an unfinished step, and every value was right.
One of them failed for another reason: a gateway threw an `IndexOutOfBoundsException` when it read a query that its own plan still lacked. It now uses the request's plan then (`NewerQueryHandleTest`, which failed before).
The HTTP API resolves a query on the same gateway first, so probably only the simulation's clients could cause it.

The new checks themselves found no violation. Seeds that drew a sharded ranking on purpose were tried first, and dropped: nine of them had no approximate partial.

**Seen on the way.** After the first window, the scale hints lack the keys of new inner windows, so those values stay exact. The backup still counts as rounded, because its dead keys get large steps.
The result is then `approximate` with bounds of no width, until replay ends.
