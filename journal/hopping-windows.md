# Hopping windows share slices

A sealed pane was added to each of its size/slide windows. One request of 100,000 keys to a top 5 over
`HOP(1 second, 1 hour)` made 3,600 copies, and killed every 1 GiB worker. One seal also encoded all the windows that it
completed, in one step and one message.

## State

| option | verdict |
| --- | --- |
| Keep panes, and add all of a window's at its end | Least memory, but 3,600 additions for each window. |
| One running sum, less the pane that leaves | MIN, MAX, the presence of a key and a backup's intervals have no inverse. |
| Two stacks | Each suffix sum holds every later key, so memory is again keys times size/slide when keys do not repeat. Replay also adds panes out of order. |
| Slices of one slide, under a tree of cached sums (chosen) | A few dozen additions for 3,600 slices. A repair discards one sum on each level. |

Only the last was built. The fan-out of 8 was not tuned: it gives three levels at the limit of 3,600 slides, so the sums take
at most about three times the slices' memory when no key repeats, and a seventh when all do. A node with one child is not stored.
Consecutive windows over the same slices reuse one encoded partial. A tumbling window is one slice with no sums.

## Steps

A batch ends after 32 windows, 2 MB of state read or 64 kB of partials. A seal emits the first batch of each operator, so
a live tumbling job works as before. The worker emits the rest in later steps, and reads no further input of that class meanwhile.
Building sums is resumable too. One window of one partition is still one step.

## Backups

A backup holds a slice, under the end of the last window that contains it, so the standby's rule for dropping it is unchanged.
It also covers the empty panes since the previous slice; otherwise sparse input would leave one replay scan for each gap.

Slices of hopping windows are backed up exactly. Absolute errors and the caps of omitted keys would add up over a window's slices.
(Later changed: each slice is rounded with an equal share of the budget, and still omits nothing.)
A complete slice is sent once, where each of its windows was sent at least once, rounded. The bytes were not compared; a window of
two or three slides probably costs more than before. The open pane's checkpoint is still lossy.

## Measurements

On a shared machine with a load of 40 to 95. Three 1 GiB workers, 48 partitions, a top 5 over `HOP(1 second, 1 hour)`, and a
live job with 1 s windows beside it. One run each, with every window checked:

| 100,000 keys in one request | windows | all exact after | worst delay of the live job, before and during |
| --- | --- | --- | --- |
| in one pane | 3,600 | 4.1 s | 0.64 and 0.61 s |
| spread over 3,600 panes | 7,199 | 7.4 s | 0.56 and 0.57 s |

One `PartitionState` with the Gridwell queries, 187,500 meters and 450,000 readings a pane. Thread CPU time in ms, as the mean of the last 60
of 120 panes, in four alternating runs. Old and new partials had the same checksum.

| | old | new |
| --- | --- | --- |
| tumbling, seal | 4.32, 4.33, 4.46, 4.47 | 4.27, 4.59, 4.40, 4.14 |
| tumbling, whole pane | 21.4, 21.2, 22.7, 23.8 | 20.4, 22.9, 21.5, 18.9 |
| 5-minute windows hopping by 10 s, seal | 13.5, 13.8, 13.7, 13.8 | 9.6, 8.4, 10.1, 7.9 |
| the same, peak state | 62.8 MB | 62.2 MB |

Where nearly every key is in every slide, slices save no memory: that is the size of the data.
