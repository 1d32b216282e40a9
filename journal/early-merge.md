# Merging during the watermark delay

[A later entry](takeover-before-the-close.md) adds approximate partials, repeated early closes and results that are built in advance. [Another](one-merge-for-a-close.md) makes it the usual path of a live window.

## Problem

Workers [computed their partials early](early-close.md), but kept them until the manifest came. A rack that failed in between still cost a takeover:
with a loss 450 ms after the window's end, results took 850 to 940 ms, against 580 to 600 ms without a fault.

## Design

A worker combines its early partials, and sends them to the leaf merger and its first alternate. Each merger passes its merge on in the same way.
Every partition adds a 64-bit term, a hash of its number and of the pane's blocks that it has applied. The sealing gateway computes the sum of those terms from the manifests, and puts it into `JobClosed`.
If the root's sum is equal, every partition had exactly its manifest's blocks, except with a probability of 2^-64, and the root publishes. An alternate root publishes only while the root is silent.

The path is best effort: no acknowledgement, no retry, and no batch above 1 MiB. The partials at the seal are sent as before, and dropped if the window is complete.

| option | why not |
| --- | --- |
| Send the early partials to the standby | It needs no change in the mergers, but per-partition partials are about 4 MB a pane, more than half of all backups, and every loss would still wait for its detection. |
| A digest for each log partition, checked at the leaves | One late row would spoil only its own batch. But `JobClosed`, which every node reads, would grow with the fleet, and the upper levels could not merge in advance. |
| Mergers read the manifests | A cursor on every log partition also brings the next pane's blocks. |

## Evidence and limits

In `EarlyMergeTest`, all workers but the root lose power 20 ms before the close, and the exact result takes under 100 ms; under 200 ms if only the alternate remains. A late row is counted.
**The gain on real processes has not been measured by itself.**

- It is all or nothing for each operator. A partition without rows in the pane, a late row, or a loss before the early close leaves the window to the usual path.
- Hopping windows and jobs with `allowed_lateness` have no early close.
- The root builds the result after the close. Building it in advance was not tried.
- Combined partials are sent three times instead of once.
