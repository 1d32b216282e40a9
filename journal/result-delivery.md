# From the root to the subscribers

## Problem

With 600 workers, the root's build took 11 to 28 ms, the append 23 to 45, and the delivery 20 to 56 more. A result of 2M groups missed 2 s, and a filtered stream waited as long as a whole one.

In the traces, a gateway took 10 to 90 ms to write a result, and one of 220 KB often took as long as one of 650 KB, also after the first change below. That points to waiting rather than rendering:
every result started with chunks of 8 KB, two of which could wait for a socket thread that also reads request bodies, and with a send buffer of 64 KB.

## Changes

Each is one commit. They were timed in the groups of the next section, not one by one.

| change | reason |
| --- | --- |
| A cursor locates the values of a key or row in the payload, and numbers and plain text go straight into the JSON. Fragments are no longer copied. | Decoding made about seven objects a group. |
| A filter searches a shared `KeyRangeIndex`, which is built in parts of up to 32 blocks, and renders only the blocks of 128 groups that may match. | Each filtered stream tested every key, after all groups were rendered. The first reader still scans the payload once. |
| A varint is read with a local index. | Each byte waited for the store of the position. |
| A stream yields its thread every 4 ms. | A condition that was meant for the end of a segment held for every chunk of a large result. The wake-ups were about a third of the gateway's CPU. |
| After one burst of 128 KB, up to 32 streams keep the largest send buffer, and may queue 512 KB. | [Stalled subscribers](subscribers.md) stay bounded, at about 37 MB more. Further streams start small, as before. |
| The gateway's warm-up streams 24 results. | It rendered one, which compiled little. |
| The root's sort skips the pass for NULLs, and its loops are small methods. | A loop that runs once a window stays in unoptimized code. No gain was measurable. |

## Results

The old build is 2290b97f, and all runs had 8 reserved cores and Python clients. Only the first table compares the results' values, which were equal.

2M random 40-bit keys and 140 MB of JSON, on six workers without a warm-up. The clusters closed alternately. Cells are ms from the close to the last byte, for five successive windows.

| build | whole result | one key |
| --- | --- | --- |
| old | 2,611; 2,564; 2,575; 1,838; 1,724 | 2,384; 2,154; 1,904; 1,566; 1,441 |
| all but the warm-up and the queue of 512 KB | 2,161; 2,516; 1,790; 1,511; 1,399 | 1,785; 1,832; 1,111; 967; 948 |
| old, in an earlier run | 4,295; 3,126; 2,681; 1,796 | 3,532; 2,478; 2,093; 1,519 |
| only the first three changes | 3,316; 2,268; 2,297; 1,746 | 2,527; 1,445; 1,452; 1,056 |

The gateway's CPU for a warm window fell from 2.5 to 1.3 s. The first byte still takes 0.8 s, which is the root.

The main job on three workers, at 100,000 readings/s. Cells are ms from a window's first result to the last byte of its feeder result, in one run of each build.

| feeders | old | new |
| --- | --- | --- |
| 10,000; without the warm-up and the queue of 512 KB | 42, 78, 12, 14, 29, 10, 8, 14 | 27, 5, 10, 18, 9, 8, 6 |
| 60,000, ten times the default | 76, 57, 105, 46 | 188, 35, 71, 47 |

Loopback has no round trip, and its socket thread was idle, so these runs cannot show what the larger buffers gain with 600 workers.

### 4,000 subscribers at once

They connect 0.3 s before each window's end and read nothing, at 2M readings/s on a cluster without a warm-up. Cells are seconds from the window's end until the last of four reading subscribers has the feeder result.

| build | successive windows |
| --- | --- |
| old | 2.7, 3.7, 2.5, 1.3, 1.5, 1.5, 1.4, 4.8, 1.3, 1.8, 2.2 |
| new | 2.4, 1.9, 1.0, 0.7, 0.7, 0.7, 0.6, 1.0, 0.6, 0.7, 0.8 |
| new, again | 2.1, 1.3, 1.0, 0.6, 0.7, 0.6 |
| old, with two readers | 1.9, 1.8, 1.1, 1.3 |
| new, with two readers | 3.9, 1.5, 1.1, **6.3** |

The 6.3 s hit one of the two readers, did not repeat, and **is not explained**. The kernel counted no TCP memory pressure and no dropped segment. The old build reset a reading subscriber in two runs, and the new one in none.

## What stands in the way

| step | measurement | what might help |
| --- | --- | --- |
| The append | A value above 32 KB is first stored as a blob, and then ordered, so it waits for two syncs. In the traces, results of 75 to 90 KB were durable 6 to 19 ms after one of 3 KB. | Fragments of 32 KB for live results, at the price of more bytes in the Raft log. Not built. |
| The root's build | About 13 ms for the main job's three results on a loaded machine, of which half ranks 2,000 rows that are already in order. | A path without intervals for exact rankings. Not built. |
| The root with 2M groups | 0.3 s for lookups in the merge, 0.3 s for the sort and 0.1 s for the payload, and 0.7 s of compilation even in the third window. It asks for 2 GB of heap. | [No lookup for disjoint groups](large-results.md#what-failed). |
