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
could not be built beside the job's own partitions, and suspended the job instead of being reported as too large. That gap between the two rules exists for other sizes too, and should be closed first.

Not tried: a columnar payload, rendering on several threads, and streaming before all fragments are durable.
