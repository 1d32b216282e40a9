# One follower for the control log, the ledger and the results

## Problem

Following a log, restoring a snapshot after a trim, and writing snapshots existed three times. The ledger's copy could not
split a snapshot, so it skipped any above 1 MiB and then never trimmed. Manifests make that snapshot larger.

## Decision

`LogFollower` does the mechanics for a `StateMachine`. Each log keeps its stored format, and its own rule for when a snapshot
is due: 600 nodes share the control log and take turns by ring position, the ledger counts active time, and results count bytes.

| question | options | choice and reason |
| --- | --- | --- |
| Which snapshot to restore | Always the newest; always the oldest; a parameter | A parameter. The ledger's snapshot omits the batch table, which only the retained entries rebuild. A results log retains gigabytes that a starting gateway must not read. |
| Reaching the oldest snapshot | Search with a second cursor, as for the newest; or buffer the records after the gap | Buffer. The search was written first, and is shorter. But a new control cursor waits for the fetch in flight, up to 250 ms, and a starting gateway would open four more. This was read from the fetch settings, not measured. |
| Age of a ledger snapshot | Store it in each fragment; or take the active time when its last fragment is applied | The latter. It is never earlier, so the trim is never earlier, and only complete snapshots become trim points. |

The ledger now trims after its new snapshot is durable, like the other two.

## Package cycles

After the packages were grouped by role, one cycle remained: `NodeEnvironment` holds a `Log`, which takes a `Callback`.
Moving any of the three changes about 50 imports. `Log` belongs with `Clock` and `Transport`, the other interfaces that the runtime implements.
