# The simulation's checker reported a valid notice

Found by seeds 2065 and 2170 of the simulation.

## How it showed

P1 failed with "lists a block that an earlier manifest omits", in a log partition that had no manifest yet.

## Cause

An update had added that log partition, and the checker counts the time before its first pane as sealed. A series of several panes began before that pane, although its blocks in this log partition did not.

## Fix

For a series that contains the first pane, `CountedRows` ignores the earlier part. A series that ends before it is still reported. The engine is unchanged.

## Test

Both seeds now run to their end, with every value checked.
