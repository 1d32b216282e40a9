# Small slices and empty partitions were uncounted, and slow to count

**Found by** the independent testers of the bounds and of client histories. A `HOP` of 3,600 slides, or 80 jobs without records, filled a 96 MiB heap without a suspension.
With a day of lateness, most thread dumps were in `JobRunner.measureMemory`.

**Cause.** Sizes counted array elements and no objects, and each measurement visited every slice.

**Fix.** Partitions, aggregations, operators, panes, slices, segments and measures have a constant each. `SliceTree` keeps a total, and measures the slices that were opened and eight others in rotation.
A slow measurement lengthens the interval to the next, up to 50 ms of work.

**Test.** `PartitionSizeTest`. Before, an empty partition counted 384 bytes and took 3,948, a slice of one key counted 660 and took 1,460, and 3,000 slices took 109 times as long to measure as 10.

**Cost.** The constants err upwards, so a job of many small slices is suspended somewhat before its heap is full.
