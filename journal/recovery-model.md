# What a backup covers, and how a takeover uses it

## Problem

The starting design made a backup `(offset, deduplication state, kept state, certificate)` for each
operator. But the six Gridwell queries share one pass and one key lookup. If each operator had its
own offset, the shared pane would have to be split at every one of those offsets on recovery.

## Options

These were compared on paper; none but the last was built.

| option | why not |
| --- | --- |
| An offset for each operator, with the pane as a write buffer that is flushed into each window at each cut | One more array and one more pass for every one-pane window, which is the most frequent close. |
| Backups at pane boundaries only | No deduplication state is needed, but a job with only 5-minute windows has a 5-minute pane and would never back up. A shorter pane is not possible, because a record is late only when its window has closed. |
| Replay of whole closed windows only, with no swap of a restored prefix | Errors would add up over repeated failures, and a failure early in a long window would still give an approximate result although there were minutes to repair it. |
| **Two levels** | Chosen. |

## Decision

- A **window backup** covers a set of sealed panes of one operator. It needs no offset and no
  deduplication state. Each operator has its own frequency and completeness for these.
- A **checkpoint** covers the open panes of one partition up to an offset, with the block IDs as a
  delta. It is taken only when reading the open panes again would be too slow.
- A window is an exact segment plus approximate parts, each with the set of panes that it covers.
  Replay is a second reader of the same partition state. It always reads whole panes, into a repair
  segment beside the part, and the part is replaced when the sets are equal.
- `mode: none`, `mode: full`, a lost standby and a ten-minute outage are then the same code path:
  they differ only in which panes are covered.

The standby keeps backups as the bytes it received and decodes them at takeover. A standby that
decoded on arrival would pay for every backup, although almost none is ever used.

Keys are sent once, as an append-only dictionary that lasts across windows. A backup then refers to
keys by dense ID. Without that, a distinct count needs 8 bytes for each meter in every window, because
its bound needs key identity: fingerprints give a certain lower bound but no certain upper bound.

## Traps found while designing

- A retry of a batch can admit rows that were `future` on the first attempt. Its block has the same
  ID as the first copy, so deduplication would drop acknowledged rows. A block therefore records up
  to which event time it admitted rows, and a later copy contributes the rows after that.
- A paused worker can read a log that was trimmed meanwhile, and compute a wrong "exact" partial.
  This needs no fencing: the log is trimmed only below windows whose exact result is durable, and
  the results fold drops every candidate for those.
- A backfill can close years of 1-second windows with one seal. Windows are therefore handled as
  ranges, and a partial batch says "these windows are empty" without listing them.
- Rewinding the live cursor for a new partition would delay the partitions that are already on it. A
  new partition gets its own cursor and joins the old one when it has caught up.

## Measured afterwards

- **Repair competed with the takeover.** In a silent rack loss at 8M readings/s, detection took 0.59 s,
  restoring four partitions 0.13 s, and reading the open pane 1.43 s, while two replay scans of the same
  log partition ran beside it (planning had started between two restores). Repairs now wait until the
  live cursor has caught up, and planning waits for the last restore. At about the same time checkpoints
  got the safety factor that window backups had. The worst delay went from 2,746 ms (first run) to
  1,591 ms with the safety factor, both over 4 losses, and was 1,596 ms over 20 losses with both. The
  machine's other load differed between these runs, so neither gain is established by itself.
- **The first null poll is not "caught up".** A cursor returns nothing between two fetches too. A scan
  now has to reach the end offset that the log had when it started.
- **Replay on idle workers was not built.** A standby could replay closed windows from the newest
  backwards with no new protocol. It would at most halve the time, and only for a backlog of several long
  windows; by default every worker owns partitions, and a lost worker's are scattered already.
