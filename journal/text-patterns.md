# Blocks store only the bits in which string IDs differ

## Problem

A reading with three string IDs and five decimals (`--real-schema`) took 45.3 bytes in the log, of which 36 were the IDs. Each byte is sent three times, written three times and read once.

## Options

| option | outcome |
| --- | --- |
| a dictionary for each block | Not built. A block of 2,000 to 8,000 rows repeats no meter, and few of 6,000 feeders. It would also hash every string. |
| LZ4 or Zstandard | Not built. A worker reads single partitions of a block, and random digits have no repeated sequences. |
| leaving out columns that no query reads | Not built. It helps only unread columns, and changes what a job update may rely on. |
| **a mask of the varying bits** | 20.4 bytes. `Long.compress` and `Long.expand` are one instruction each on x86. |

Hexadecimal digits vary in six bits, because letters and digits are not adjacent. One subtraction for each word makes them so, which saves 4 bytes on the meter ID.

## Measurements

One thread on a shared machine, in nanoseconds a reading; old and new ran at the same time. Requests had 100,000 readings in Arrow.

| step | plain | patterns, gathered from the text for each block | patterns, compressed in row order and then gathered |
| --- | --- | --- | --- |
| encode | 64 to 75 | 107 | 77 |
| copy into a worker's queue | 5 to 7 | 17 | 20 |

So the gateway's encoder is no slower, and a worker pays 13 ns to receive 25 bytes less. Parsing fell from 90 to 35 ns, because 128-bit decimals now stay in the body.

A block uses a pattern only if that saves a quarter. Strings over 64 bytes, random text and small blocks stay plain.
On ARM without SVE2, the two bit operations are software loops; that was not measured.
