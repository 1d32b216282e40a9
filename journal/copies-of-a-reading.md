# Copies of a reading

## Problem

A gateway's request threads took 110 ns a reading against a roofline of 20. A body passed through a direct buffer, an array of Helidon's,
the body's array, columns of `long`, a writer for each block, the block and the frame.

## What a copy costs

Filling 768 KB from a hot buffer, every 12 ms, on the 32-core VM with Intel cores. Nanoseconds for 32 bytes, one run:

| target | G1 | ZGC |
| --- | --- | --- |
| a new array | 6.6 | 9.4 |
| one of four pooled arrays | 7.5 | 7.8 |

**So pooling gains nothing.** The profile blames `memset`, but the cost is the first pass over memory that has left the cache, and a pooled
buffer leaves it between two requests. We had planned pools in the gateway and the stores, with reference counts, and built neither.
Only fewer cold bytes help.

## Changes

Side by side on 8-core VMs, in nanoseconds a reading, one value for each VM:

| change | threads | before | after |
| --- | --- | --- | --- |
| Plain bodies are read straight from the socket. Arrow's integer columns are views of the body, with a cached range. A small batch is encoded through one writer. Calls to the loop have no timer. | requests | 115, 105 | 100, 90 |
| Frames and pushes refer to their entries (`Transport.sendParts`) | store loops | 73, 63, 55 | 70, 63, 53 |
| the same | gateway loops | 79, 73, 66 | 81, 75, 65 |
| A small batch is read in order before its gather, since its thread has moved to another core | requests | 82, 84, 81 | 79, 82, 78 |

The parts of the first row were not timed apart. **`sendParts` gained no CPU that we could measure**: the copy that remains now takes the
cache misses. It stays because it allocates 28 bytes a reading less.

## Not kept

Moving five columns into 48 partitions, in nanoseconds a row, one run of a microbenchmark:

| rows | cores | gather, block by block | gather, column by column | scatter |
| --- | --- | --- | --- | --- |
| 25,000 | Intel | 6.5 | 6.3 | 10.0 |
| 25,000 | AMD | 3.3 | 3.4 | 3.6 |
| 300,000 | Intel | 18.3 | 16.5 | 16.5 |
| 300,000 | AMD | 26.8 | 19.3 | 5.8 |

A scatter wins only for very large requests on one kind of core. A cheaper content hash would save up to 6 ns, but it is part of a
batch's ID, so a retry across the upgrade would count twice.

Arrow bodies and frames have since moved to [direct buffers](direct-bodies.md), which the kernel fills without a copy.
