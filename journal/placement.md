# Placement

## Problem

Placement runs inside the control fold, on every node, so it must be deterministic and cheap. It has three costs that
pull against each other: uneven load, fetching a whole log partition to use part of it, and a key dictionary that is sent
again whenever a standby changes.

## Options

Rendezvous hashing needs no state and moves little. With two partitions a worker, chance alone would give some workers
several times their share, and it ignores log partitions, so it was not built. Recomputing an optimal layout after each
change moves most partitions. We keep the assignments and repair them greedily:

- Quotas differ by at most one. A donor gives up the log partitions of which it uses least, and a receiver first takes
  from those it already reads.
- A standby is chosen by what it would take over if its primary's *rack* died, not by its total count. Below that quota,
  a worker that already reads the log partition wins.
- A standby is replaced only if it is missing, draining, in the wrong rack, or more than an eighth over its quota.
- The table of loads is derived for each step and never stored, so a snapshot cannot disagree with it.

## Measured

Mean number of log partitions that a worker reads, while racks die and return in turn:

| workers | racks | partitions | log partitions | at first | over 12 losses |
| --- | --- | --- | --- | --- | --- |
| 3 | 3 | 64 | 6 | 2.00 | 2.00 to 3.00 |
| 4 | 2 | 64 | 6 | 2.00 | 2.00 to 2.25 |
| 12 | 3 | 64 | 8 | 1.50 | 1.50 to 1.92 |
| 24 | 4 | 256 | 12 | 1.42 | 1.67 to 2.13 |

At 600 and 1,000 workers with 32 log partitions it stayed at 1.03 and 1.02 over three losses. We had expected a returned
rack to get its old partitions back exactly. It does not, and small clusters drift to half as much fetching again, where the
drift stops. Moves that only defragment would undo it, at the price of a replay each; they are not built.

After one rack's loss the busiest worker had 3 partitions at 1,000 workers (2,000 partitions) and 15 at 24 workers
(256 partitions, 18 survivors), which is the least possible in both cases. A returned rack had its share and its standbys
after 2 rebalancing ticks at 1,000 workers and 6 at 24, if successors are ready at once.

## When all workers return

The first worker to join would get everything, and planned moves would then replay it all a second time. So a rebalance
waits until joins have paused for 600 ms (at most 3 s), and a partition whose primary started without a backup and has not
reported ready moves at once. A partition restored from a backup never moves at once, because that would discard the state
that is serving approximate results. A standby that joined after the job and less than 5 s ago counts as having no backup:
in a restart of everything it was assigned to a primary that was already dead.

That sufficed for a few workers that start within seconds. A fleet returns over a minute, and its first workers have small heaps.
These rules were tried in turn, each in one run; the figure is the most partitions that one worker started:

| rule for placing partitions that have no primary | 100 workers | 600 workers | what was wrong |
| --- | --- | --- | --- |
| as above | 10 | | |
| wait for a quarter of the earlier workers | 10 | | Those few took all the CPU of machines that were still starting JVMs, and kept replaying the partitions that they then lost. |
| after a fall below a quarter, wait while workers keep joining | 8 | | The count never fell that far. |
| the same below a half; a lost partition stops its replay | 6 | 22, and two workers ran out of memory | The count did not reveal the outage at all. |
| failures in four racks within 3 s are an outage too | | 4 | |

The wrong guess was that a dead fleet has no members. Gateways evict only the workers that they watch, and stop at the first dead
worker of their own rack, which takes their turn as a watcher. So most dead workers are members until new ones replace or report them,
and the count stays high. Meanwhile nearly every rack counts as failing, and the preference for other racks sent everything to one.

Making each node's ring successor a watcher would remove the dead members. It was not built, because a neighbor in the same
rack would refute the reports about an isolated rack. Mergers are placed during an outage too, so that losing the larger of two racks
costs no wait.

A fleet that stays too small gets all partitions after 30 s, and may then run out of memory. Refusing them would need the size
of a partition before it has been read.
