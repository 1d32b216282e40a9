# The block format

## Problem

Every reading is written to three brokers and read by a worker, perhaps again in replay. So its size sets
disk and network cost, and a worker should read its own partition's rows without decoding the others.

## Choice

A block holds one batch's rows for one pane and one log partition, grouped by partition. Each column is
bit-packed against its minimum.

| Option | Bytes a reading | Why not |
| --- | --- | --- |
| Fixed-width columns | 32, by arithmetic | More than twice the size. |
| Varints | not measured | No random access, so a partition's rows need offsets for each column. |
| A general compressor | not measured | 8 of the 13.7 bytes are a random ID, which does not compress. |
| Bit-packing | 13.7 measured, with random 64-bit IDs and 10,000 rows a request; 23.7 with 18-digit strings | Chosen. |

Widths of 58 to 63 bits are stored as 64, so that any value is one unaligned load. String offsets are
stored less `row * minimum length`, so IDs of one length need none. Encoding costs about 28 ns a row.

## Retries must produce the same blocks

Workers deduplicate by block ID. A retry may admit rows that were `future` at first, and if that moved the
point where a large block is split, rows would change blocks and be lost or counted twice. So the split is
computed from an upper bound on the size of all valid rows, before the cut. A cut block records its limit,
and a worker takes only the newer rows of a later copy. The upper bound leaves blocks of about a third of the
1 MiB limit; an exact size would depend on the cut.

## The partition function

It is XXH3-64 with a seed of its own. The keys of one partition share the high bits of that hash, so a table
that used the same hash would fill only a fraction of its slots. A test pins four values that were computed
with the reference implementation.
