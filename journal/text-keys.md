# Text keys of varying length

Keys of 12 to 46 bytes took the library's hash and `Arrays.equals`, whose branches on the length are mispredicted.
Values of up to 64 bytes now take as many 16-byte chunks as the longest of their batch, with overlapping words instead of branches. Keys of one length are still located without their offsets, now up to 64 bytes.

The aggregation of 6M rows over 1.9M keys in 16 partitions, in ns of thread CPU a row. Each figure is the median of eight passes; old and new ran side by side on a shared, heavily loaded machine.

| key | before | after |
| --- | --- | --- |
| integer | 17 | 13 (unchanged code, so this is the noise) |
| 2 to 8 bytes | 57 | 37 |
| 17 bytes | 34 | 41 |
| 36 bytes | 70 | 67 |
| 12 to 46 bytes | 87 | 68 |

Short and uneven keys gain, and the loss for 17 bytes is near the noise. **A text key still costs three to five times an integer in this stage**, so the target of 1.3 for a whole worker is out of reach this way; that ratio was not measured again.
For uneven keys, comparing is 37% of the stage and hashing 20%, mostly bounds checks and offsets for a dozen word loads a row.

| tried | result |
| --- | --- |
| The chunked comparison for keys of one length too | 44 against 31 ns for 17 bytes |
| `Arrays.equals` after the passes that locate and touch the candidates | 78 against 70 |
| No pass that touches the candidates | 74 against 70 |

Not tried: masked loads of the Vector API, which is not final, and shipping the gateway's hash of the partition key, at four bytes a row. Comparing fingerprints instead of keys would make exact results probabilistic.

## Masks instead of overlapping words

Each word's offset was clamped to the value's end, which took a comparison and a bounds check of its own. Words are now loaded at fixed offsets, and a mask from a table of 128 bytes clears what follows the value.
Arrays of text have 64 bytes of padding for that. A quiet 32-core AMD VM ran the variants in turn in one JVM, on 1.1M keys in 6 partitions. Each figure is the median of 12 panes, in ns a row; 64-bit integers take 18.

| variant | 12 to 46 bytes | 17 bytes | 36 bytes |
| --- | --- | --- | --- |
| before | 71.0 | 44.2 | 67.9 |
| masks | 64.5 | 43.6 | 65.9 |
| masks, and no sequential prefetch of keys of varying length (kept) | 62.6 | | |
| masks, and no pass that touches the candidates | 73.6 | | |
| masks, and neither of the two | 97.1 | | |
| the masked comparison for keys of one length too | | 50.0 | 73.1 |

## A whole worker

`interfaces --sections shapes` now warms up each key type. One run on 8 cores of a busy Intel VM, under the profiler, gave 123 ns a row for integers and 277 for text: **2.25 times, against a target of 1.3**.
Receiving, checking and queueing the longer rows alone takes 40 ns, hashing 20, and comparing 37, of which 15 are the first touch of the stored key.
The target thus needs keys to be replaced by numbers before the log, with a dictionary that gateways and workers share. That was not built.

Under contention, looking up and comparing each batch in one pass took 122 ns against 127, which is within the noise, and was not kept.

At 4fb9814, one run without the profiler, on 8 cores of a busy Intel VM, gave 164 ns a row for integers and 329 for text: **2.0 times, so the target is still missed**. The code for text had not changed, so the difference from 2.25 is noise.
The target allows 49 ns more than an integer, and text takes 165 more. Receiving the longer rows alone uses up most of that allowance, whatever the hash table does.
