# Cumulative windows

## Problem

A running total over a day has 8,640 steps of 10 s. As a hopping window it would keep a slice for each step, so 9M meters would take 78 billion slots.

## Decision

A period is a tumbling window with further points of emission. `SliceLayout` removes the boundary at a window's end once that window is finished, and `SliceTree` merges the slices on both sides.
A live partition then has one slice, and a step costs what a tumbling window's close does.

| question | chosen | rejected, and why |
| --- | --- | --- |
| The operator | `WindowOperator`, with a layout. | A second operator with a prefix and substitutes for it. Backups, repairs, checkpoints and revisions would all exist twice. |
| When steps merge | When their window is finished; or when it is emitted, if more than 8 are unfinished. | Always at emission: a standby could not emit an unfinished step again from the merged backup. Only when finished: in a backfill, one partition may be hours ahead of the slowest. |
| A backup that contains the end of an unfinished window | The primary does not send it, and `restoreSlice` refuses it. | Several generations on the standby, which needs overlapping restored parts. |
| Late rows, for the result at the close | They count in the pane in which they arrive, as in a tumbling window. | By position, as in a hopping window. Those rows would stay apart for the rest of the day. |
| Late rows, for revisions | By event time, as in a hopping window, merged across final ends. | By arrival. A revision of an hour's steps would add about 23M segments. |
| A window's identity | Its end, in cursors, sink keys and filters (`end_from`). | Its start, as before: paging never advanced. |

Steps that were backed up singly are replaced by one backup once more than 8 of them have merged. Otherwise the standby's memory would follow the steps.

## Evidence

- `WindowOperatorTest` restores at every position, and counts at most 1 segment while windows finish, and 9 while they do not.
- About a quarter of the simulation's queries are cumulative, also around clock changes. 400 seeds passed at the first attempt.
- Flink 2.2.1 gave the windows that `WindowShape` defines for an offset, also the steps without new records.

## Since then

A backup that contains the end of an unfinished window [is now sent and restored](bugs/unfinished-steps-have-no-backup.md).
