# A window lost its empty result when the job's partitions grew

Found by the simulation, in seed 211 of a build whose timing an unrelated change had shifted.

## How it showed

A window's only record was late, and failed the query's `WHERE`. The job then grew from 8 to 16 partitions, and the window never got its result without groups. No value was wrong.

## Cause

A checkpoint stores such a slice as a sum without keys. Each new partition reads its share of its parent's keys, and dropped every sum of which it had no key. So all of them dropped this one.

## Fix

`SegmentCodec.readSelectedSums` keeps a sum that has no key at all. It costs nothing, and the format is unchanged.

## Test

`PartCodecTest.keepsSliceWhoseRowsFailedTheFilterWhenItSelectsNoKey`. The seed passes on that build with the fix.
