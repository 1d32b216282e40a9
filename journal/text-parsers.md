# Parsers: libraries, or our own

## Problem

A gateway core has to take 5M CSV or 2M NDJSON readings a second, block encoding included. It must also
reject single records with their original text, so it needs each record's byte range.

## Options

A throwaway harness ran each option in its own JVM, on 16 bodies of 10,000 Gridwell-shaped rows with
random 64-bit IDs. The figures are millions of rows for each second of thread CPU time, three runs after
warm-up, on a shared 32-vCPU AMD EPYC VM with JDK 25. The libraries only tokenized and parsed five longs;
they built no columns and no blocks.

| Option | Parse only | With blocks |
| --- | --- | --- |
| FastCSV 4.1.0 | 4.0, 3.1, 3.3 | |
| univocity 2.9.1 | 3.9, 2.8, 2.9 | |
| Jackson CSV 3.3.0 | 3.4, 2.7, 3.0 | |
| own CSV scanner | 6.6, 7.6, 7.1 | 5.8, 6.0, 5.6 |
| Jackson streaming, one parser for the body | 2.8, 2.8, 2.8 | |
| fastjson2 2.0.57 | 3.2, 3.2, 3.3 | |
| own JSON fast path | 5.4, 5.7, 6.0 | 4.7, 5.1, 5.3 |
| Arrow, values read in place | 97, 92, 87 | 26, 27, 27 |

No CSV library reaches the target even before encoding; as used here, each makes a String for every field.
So CSV has its own scanner, which reads 8 digits at a time.

Jackson would just meet the NDJSON target, but 360 ns a row is more than half of the 606 ns that gateway
and worker have together to reach 1.65M rows a CPU-second. So a fast path takes flat objects without
escapes, comparing the bytes between values with those of the previous record. Jackson parses every other
record, and stays the definition of JSON: a property test mutates records and requires both paths to agree.

For Arrow, `arrow-format` reads the metadata. `arrow-vector` was not measured: it needs `--add-opens` and an
off-heap allocator, and copies the body.

## Changes after the first measurement

| Change | Before | After |
| --- | --- | --- |
| Line ends allowed on the fast path in arrays (indented JSON) | 0.9, 0.9, 1.0 | 4.3, 4.9, 5.8 |
| Cached key normalization on the Jackson path | 0.5, 0.6, 0.6 | 0.6, 0.7, 0.7 |
| Presizing block buffers for strings (Arrow, string IDs) | 11.5, 11.7, 12.1 | 9.7, 12.9, 13.0: within the noise |
| Copying ASCII Arrow strings in bulk, with three smaller savings in the encoder | 10.1 to 16.2 | 15.4 to 20.8 |

The last pair ran side by side, nine runs each, at a load average of 84.

## Runs of number fields

In `versus-flink`, parsing was 190 of a gateway's 390 ns a reading, spread over a dozen small methods. The nodes' reduced
inlining ([cold-start.md](cold-start.md)) explained a fifth of it. The variants ran in turn in one JVM, on bodies of 50,000 rows
and a busy machine. Each row adds to the one above; the figures are ns a row, without encoding.

| variant | 7-digit IDs | 19-digit IDs |
| --- | --- | --- |
| before | 238 | 240 |
| prefixes compared as two masked words; a row estimate that spares the columns a copy | 178 | 186 |
| one range check for an integer that is stored as it is | 164 | 171 |
| an inner loop over consecutive number fields | 135 | 155 |
| up to 7 digits from one word (5b05d02) | 105 | 122 |
| not kept: the inner loop with its own digit parser | 107 | 122 |

CSV shares two of the changes, and went from 178 to 134.

## Result

`benchmarks/run formats` repeats our own figures, and checks every parsed value first. At a load average of 63:

| Format | BIGINT IDs | String IDs |
| --- | --- | --- |
| CSV | 6.6, 6.7, 6.9 | 6.4, 6.2, 6.3 |
| NDJSON | 5.2, 5.1, 6.2 | 5.2, 4.9, 4.4 |
| JSON array | 5.4, 5.3, 5.6 | 4.5, 4.4, 4.6 |
| Arrow | 21.0, 23.8, 25.7 | 17.7, 17.6, 18.0 |

Weak spots that remain:

- A record with a nested value, an escape or an exponent costs a Jackson parser of its own: 0.7M a second.
- Arrow is bound by encoding (about 28 ns a row), not by parsing (11 ns). In the throwaway harness, with
  18-digit strings, string IDs were 1.8 times slower than BIGINT; with the generator's they are 1.3 times slower.
- With ISO timestamps CSV ran at 4.6 to 5.3, and NDJSON at 3.5 to 3.8.

## Decimals and text in the inner loops

A reading with three string IDs and five decimals left the fast path at almost every field. `PlainValueScanner` now scans integers, decimals and ASCII text for both CSV and JSON.
Parsing alone, in ns a row; old and new ran once at the same time, on a busy machine:

| schema | CSV before | CSV after | NDJSON before | NDJSON after |
| --- | --- | --- | --- | --- |
| five integers | 150 | 142 | 154 | 169 |
| three strings and five decimals | 446 | 329 | 608 | 381 |

JSON with integers may have become slower: the old scanner had no call for each field, and the difference is near the noise. Arrow parses the real schema in about 55 ns, and its encoding takes about 90 in every format.
