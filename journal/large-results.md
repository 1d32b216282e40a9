# Results with millions of groups

## Problem

A result of 2M groups and 146 MB of JSON took 9.4 to 13.1 s from the watermark to the client's last byte. The root spent 7 to 11 s of CPU: 3 s on building about ten objects a row and sorting them, and 3 s on collecting them.
The gateway spent 2.6 to 3.7 s, of which 0.7 s were collections of the keys that its cache kept for filters.

## Changes

| change | effect |
| --- | --- |
| An exact result is read as primitive columns, radix-sorted by key, and written straight into the payload. | The build fell from 3.0 to 0.4 s of CPU, and the root's collections from 3.0 to 0.1 s. |
| The gateway keeps no keys for a large result without a filter, and writes names and integers without conversions. | Rendering fell from 1.3 to 0.7 s, and collections from 0.7 to 0.1 s. |

Approximate results, values beyond 64 bits and groups with several unranked rows are still built row by row. So the memory estimate is still that of the row path, about ten times what an exact result needs.

Three warm windows then took 3.2, 3.0 and 2.6 s, with the first byte after 1.3 to 1.7 s, **against a target of 2 s**. A job's first window took 7 s.
Those are single runs on a shared, heavily loaded machine, with a Python client. The root's 1.2 s of CPU are merging (0.25), sorting (0.23), writing (0.11), compilation (0.27) and sockets.

## What failed

Groups that contain the partition key need no lookup in a merge, which is 0.16 s here (bb72a0ac). Without the hash index, however, a window of 8,000 rows on an 8 MiB heap counted as fitting it,
could not be built beside the job's own partitions, and suspended the job instead of being reported as too large. That gap between the two rules exists for other sizes too, and is [closed now](bugs/window-beside-state-suspends-job.md).

Not tried: a columnar payload, rendering on several threads, and streaming before all fragments are durable.

## A second pass

A profile of warm windows showed 0.9 s in rendering, of which the JSON generator's bookkeeping was about half, and 0.3 s in the in-place radix sort.
`ResultJsonWriter` now copies names, punctuation and integers into its buffer, and `KeyOrder` sorts a long run by counting sorts over the bits that vary.

Seconds from the watermark to the last of 140 MB, for 2M random 40-bit keys on three workers, on 8 cores of a shared machine. The clusters alternated, and the two changes were not timed apart.

| | first window | later windows | their first byte |
| --- | --- | --- | --- |
| before | 2.74; 2.49 | 2.37, 2.37, 2.36; 2.30, 2.13, 2.07 | 1.0 to 1.25 |
| after | 2.44; 2.07 | 2.15, 2.04, 2.19; 1.91, 2.11, 1.94 | 0.9 to 1.2 |

So two of six windows met the target. About 0.4 s is still the merge with its lookups, 0.2 s the payload, and 1 s rendering and writing on one thread in chunks of 8 KB.
A key filter still renders every group, because fragments end at any byte, and a reader cannot start inside one.

[A third pass](result-delivery.md) renders without objects, and lets a filter skip groups.
