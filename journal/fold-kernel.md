# The fold: from blocks to per-key measures

## Problem

One worker thread should fold, close, roll up and reduce all six Gridwell queries in 18 ns a reading,
for 9M random 64-bit keys that arrive in random order. A block leaves about 156 rows in each of 64
partitions, too few to overlap cache misses. **The target is missed: it took 42 to 56 ns.**
Later changes are in [worker-cpu.md](worker-cpu.md).

## Method

`benchmarks/run operators speed --panes 8`: thread CPU time, the median of five panes of 20M
readings, with the last pane checked against hash maps. JDK 25, G1, transparent huge pages, on a
32-core AMD EPYC VM (1 MB L2, 32 MB L3) whose load average from other work was 45 to 130. Variants ran
at the same time, so that they saw the same load. Identical variants still differed by up to 18%, so
a smaller difference means little. An idle 8-core VM gave 44.8 ns for the fold and 5.8 ns for the
partials shortly after commit 11d3097, so the load explains little of the miss.

## Roofline

| measured on this machine | ns |
| --- | --- |
| random load from 256 MB, in a tight loop | 4.4; 11.4 without huge pages |
| sequential load, per cache line | 1.7 to 4.8 |
| random `+=` in 2 MB / 64 MB | 1.4 / 8.6 |
| the same with an overflow check | 2.5 / 20.3 |
| a hand-written fold with one access per reading and nothing to decode | 33 to 47 |
| our fold with every table in the cache (`--meters 30000 --partitions 4 --feeders 1000`) | 19.5 |

Our first estimate was 25 ns, from four accesses at 4.4 ns. It was wrong, because each instruction
that depends on a missing load reduces how many misses overlap. The last row shows that the generic
passes alone exceed the target; no cache optimisation can reach it.

## Design

Keys get dense IDs that are stable across windows, because backups name keys by ID and a roll-up is
then an array addition (0.4 ns a reading). The price is three accesses a reading: index, key, sum.

| version | fold, ns a reading, three runs |
| --- | --- |
| 457a99e: rows unpacked into a buffer of 16,384 | 103, 108, 104 |
| f822cb3: rows wait packed until there are 0.5 to 1 times as many as keys; prefetch; batches of 1,024 | 50, 50, 47 |
| the same, meters in a fixed order | 36, 38, 32 |
| the same, 17-byte string keys | 71, 71, 77 |

Each change by itself, as f822cb3 with one thing altered:

| alteration | fold | verdict |
| --- | --- | --- |
| none (this row's runs had `TopCandidates` off, which the fold does not use) | 46, 43, 50 | the noise |
| at most 16,384 waiting rows | 63, 72, 59 | The large buffer gains about 15 ns, for 11 bytes a meter. |
| twice as many waiting rows | 42, 42, 45 | Not kept: 12 more bytes a meter, and twice the rows to fold at a seal. |
| no sequential prefetch | 52, 58, 52 | About 5 ns. We had expected 15. |
| the group ID compared in memory, not implied by the hash bits | 60, 55, 57 | About 8 ns. |
| no direct array for small integer keys | 48, 58, 61 | About 7 ns, with much noise. |

The rest of the gain over 457a99e comes from the packed buffer, the branch-free probing and unpacking
four values a load, which were not timed apart. Later, a bound on the sums' magnitude replaced the
overflow check: 48, 51, 48 became 50, 45, 44.

String keys took 153 ns with the library's hash and `Arrays.compareUnsigned`, 101 with a prefetch pass
and a word loop (and the group ID change), and 68 once keys of 8 to 24 bytes were hashed as three
overlapping words and keys of equal length were located without offsets. Longer or uneven strings
take the library's hash and comparison, and have not been timed.

## What failed

| idea | fold against its control |
| --- | --- |
| keep references to the blocks instead of copying rows | 52, 56, 55 against 50, 45, 44; it also pins other workers' rows |
| prefetch the packed rows before reading or writing them | 38 to 42 against 36 and 43 |
| one pass over all waiting rows for each array | 56 against 54, for 29 more bytes a meter |
| batches of 4,000, or of 400 | 57 against 54; 40 against 39 |
| index load at most 3/8, not 5/8 | 38 against 39, for 7 more bytes a meter |
| 256 partitions, so that the tables fit in L2 | 62 against 54, and partials 13 against 5.7 |

Not tried: keys and sums inside the index slots, a kernel generated for each plan, the Vector API.
The profile is flat (probing 19%, unpacking 14%, adding 13%, comparing 9%, copying 9%), so a fused
kernel is the most likely next gain.

## Closing a pane

Partials take 5.5 ns a reading. Heaps over all members took 9.0, 9.3, 8.9; filtering by bucket maxima
first (`TopCandidates`) gives 5.6, 6.2, 5.5. Merging 64 partials of each query takes 20 to 28 ms.

## Memory

The dictionary, the waiting rows, one pane and one window take 53 bytes a meter, and the standby's
dictionary 12. With string keys they are 79 and 25, just over the limit of 100. A second open pane or
window adds 8.
