# Multiplying a running job's partitions

## Problem

A job could use only as many workers as it had partitions at its submission. A worker fetches a whole log partition, so more workers also multiplied the log's reads.
The change has to happen inside a daily window, under load, and through faults.

## Design

- **Two layouts run side by side.** Each has its own placement, merge tree, backups and checkpoints, and a worker runs it like a job. Both publish, because a result is a function of the log.
  The control state drops the old one once every new partition is exact and live. Until then the new one has the priority of replay.
- **Blocks change at the update's boundary**, as an input epoch. The input topic grows first. A live assembler ends where its log partition changes, and starts again on the new one.
- **Each layout reads the other's blocks.** A parent takes its children's adjacent rows. A child selects from its parent's (`RowRouter`).
- **A child inherits its parent's checkpoints**, and selects its keys from them by the same rule.

## Options

Only the chosen ones were built.

| question | option | verdict |
| --- | --- | --- |
| handover | Split each partition in memory at one close. | Backups, partials and mergers would all need a version, and a fault during that close a protocol of its own. |
| | Keep the parents for the old panes. | A distinct count or ranking would need one key's state from two workers. |
| | **Run both.** | Chosen. It costs twice the heap and live CPU for a while. |
| blocks | Change them after the handover. | A second ledger command, and a gateway that must remember to send it. |
| | **Change them at once, and keep siblings in one log partition.** | Chosen. So one update allows at most as many log partitions as there were partitions, and a second must wait for the first. |
| a sum by feeder in a checkpoint | Divide the input by hash, and give the stored sum to the first child. | Wrong as soon as one sibling uses the previous checkpoint, or reads a pane that another has loaded. |
| | **Give all of the parent's rows to the first child, from any source.** | Chosen. It also saves the hashing. |
| tables | Divide their shards too. | Not built: a shard is an ordered topic with fences in the ledger. A worker holds the table partition of each child's ancestor. |

## A trap

`COUNT(DISTINCT meter_id) FILTER (WHERE ...)` is finished inside a partition, but its key is a derived column, not the partition key. Given to the first child, its members would count twice.
Such a column routes like the key, and its NULL goes to the first child unless it hashes to a sibling.

## Evidence

A third of the simulation's updates raise the counts. `PartitionGrowthTest` covers trimmed windows, two changes in a row, a corrupt checkpoint of the parent, and revisions of a window that the parent stored.

`benchmarks/run growth`, from 48 to 192 partitions with 9M meters and the log in memory, one run each, without a violation:

| machine | rate | long window | duration of the change | worst delay before | from then on |
| --- | --- | --- | --- | --- | --- |
| quiet, 32 cores, 6 workers, 3 brokers | 8M/s | 3 minutes | 27 s | 581 ms | 645 ms |
| 8 shared cores, 3 workers, 1 broker | 4M/s | 1 minute | 13 s | 578 ms | 761 ms |
