# Profile of a restore at the long window's end

## Problem

[A loss at that time](delay-target.md) took 1.54 s against an expected 0.92 s. We suspected the copies of the intervals' two arrays.

## Method

A temporary microbenchmark repeats the segment operations of a takeover: it decodes a window's backup and a pane's, copies them as `Slice` does,
and encodes the partials of both windows. It omits `StandbyCopy` itself, the dictionary, increments, omitted values, replay and merging.
It has 1.5M meters in 8 partitions and 6M rows in a pane, and the window is five copies of that pane. Each JVM had two cores of a loaded machine and a heap that was not pre-touched.
The first pass follows exact partials but no decoding, so it is colder than a worker after `WarmUp`.

## Result

Thread CPU time in ns a meter, for three JVMs each.

| step | rounded, first pass | rounded, sixth pass | exact, first pass | exact, sixth pass |
| --- | --- | --- | --- | --- |
| decode both backups | 69, 56, 209 | 15.8, 13.0, 14.0 | 35, 125, 108 | 10.6, 37.1, 11.2 |
| copy into slices | 8.6, 8.4, 234 | 7.0, 5.2, 5.3 | 3.8, 39, 47 | 1.9, 23.5, 1.8 |
| the long window's sum | 5.0, 5.1, 81 | 4.2, 3.3, 3.4 | none | none |
| the short window's partials | 31, 33, 31 | 20.4, 15.8, 17.2 | 15, 29, 28 | 12.2, 10.8, 12.6 |
| the long window's partials | 26, 29, 37 | 19.5, 15.1, 16.4 | 13, 22, 27 | 12.8, 22.1, 12.4 |
| total | 140, 131, 590 | 67, 52, 56 | 67, 215, 209 | 38, 94, 38 |
| total with cloning, run alternately | 95, 555, 449 | 55, 56, 65 | 82, 175, 92 | 38, 150, 37 |

- **The suspicion was wrong for a warm JVM.** The copies take 16% of a rounded restore, decoding 25%, and the partials 59%.
- **Cloning is not kept.** It cloned the arrays into an empty segment instead of adding them to zeros. The partials had equal hashes, and no gain exceeded the noise.
- In three of the six rounded first passes, the copies were 12 to 28 times slower, while the partials, which allocate little, were not.
  Page faults on new heap regions would explain that, but were not counted. If so, only allocating fewer arrays helps, which cloning does not.
- Aggregating a row took 29 to 30 ns in the same JVMs. Each meter is restored twice, so a rounded key costs 0.9 to 1.1 rows when warm, and 2.2, 2.3 and 10 in the first pass.
  An exact key costs about 0.5 in the two faster warm runs. `RESTORE_ROWS_PER_KEY` is still 0.5: it also schedules checkpoints, and no other value has been tested.

Not tried: moving a decoded segment into its slice instead of copying it, and finding the unlisted members' bound in the pass that lists the candidates.
