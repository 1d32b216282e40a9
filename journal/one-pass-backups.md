# Backups in one pass, and increments

This replaces the format and the omission rule of [the first encoding](backup-encoding.md).

## Problem

Encoding took about ten passes: 14.5 ns a key when exact, 18.9 rounded and 21.1 with light keys omitted (`operators speed` at 312b88b,
on the same day and machine as the figures below). Backups took 13 to 20% of the workers' busy time, and a budget made each one slower.

## Decisions

| decision | alternative, and why not |
| --- | --- |
| Select, round and pack in one pass, as a patched frame of reference whose range a sample chooses. | The entropy coder needs three more passes. It is smaller: about 6 against 8.3 bits for a rounded key. |
| List every present key, and decode an omitted value to an interval of its own. | A certificate by group also widened absent keys, and took extra passes at each close. Distinct counts are now always exact. |
| One limit for all groups. | A limit by group needs a gather, which the compiler does not vectorize: 0.56 to 1.2 ns a key in isolation, against 0.2 to 0.4. |
| An increment replaces the keys that have changed. | Differences need a copy of the previous values, and their rounding errors add up. |
| Omit only where earlier windows show that light members stay far below the cut-off. | The model of a top rate forbade omission below 6 rows a key and before 80% of a pane, and was still a guess above that. |

The evidence is cheap: at the close, the partial's first members are looked up in the bitmap of each backup's light keys.
It misses a light member that stays just outside its partition's first N. The first one that enters a ranking stops omission for many windows.

## Result

`benchmarks/run operators checkpoint`, thread CPU time at a load average of 30 to 110, with a sixth of the meters, partitions, districts and rate.
Every partition was restored from every checkpoint. No group was unavailable, and every bound held. Cells give the checkpoints at 65, 90 and 98% of a pane.

| input | checkpoint | encode, ns a meter | decode the chain | bits a meter |
| --- | --- | --- | --- | --- |
| 9M meters, 13M/s | exact | 4.3, 4.3, 4.3 | 4.3, 4.3, 4.4 | 14.5, 14.9, 15.1 |
| | rounded, with the forecast that reads every key | 10.1, 9.9, 9.9 | 7.3, 7.3, 7.2 | 8.8, 9.0, 9.0 |
| | light values omitted | 6.0, 5.4, 5.4 | 3.9, 3.4, 3.5 | 2.3, 0.76, 0.75 |
| 50M meters, 10M/s | exact, no increments | 4.0, 4.4, 4.6 | 3.6, 4.0, 4.1 | 10.0, 11.5, 11.8 |
| | exact | 3.8, 2.3, 1.2 | 3.5, 5.6, 6.7 | 10.0, 6.0, 2.9 |
| | light values omitted | 6.2, 3.5, 3.2 | 5.7, 8.0, 9.8 | 7.0, 1.2, 1.1 |

At 9M meters there are more rows than keys between two checkpoints, so none is an increment.

## Point lookups

Commit d94b601 omits without evidence, and scans the pane for the omitted keys that come within 80% of the cut-off. It ran in the same benchmark.

| checkpoint at 65% | bits a meter, with evidence and with lookups | partitions that had to scan |
| --- | --- | --- |
| 9M meters | 2.26, 0.77 | 3% |
| 50M meters | 6.72, 1.38 | 22% |

At 90 and 98% no lookup was needed, and the sizes were equal. With 16 lost partitions, those shares mean a scan in about 40% and 98% of the losses
after an early checkpoint. The scan starts after the close and fetches most of a pane of a log partition, about 150 MB, for which the target leaves no time.
That fetch was not measured. Delay comes before bytes, so the evidence rule stays, and the next commit removes the lookups.

## Wrong guesses

- **That omitting would cost half of an exact backup.** The comparison takes 0.5 ns a key, but the rest does not vanish. For 1M keys: the heavy members'
  first scores 0.85 ms, selecting groups 0.57, packing 0.56, and bitmap operations 0.6. Omitting saves bytes, and no encoding time.
- **That one pass would take 1 to 2 ns.** The packing loop takes 1.1 to 1.8 ns alone and in the cache, and the whole exact backup 4.3.

## The size limit of a ranking's backup

An attempt to meet the earlier limits of `AvailabilityBenchmarkTest`, which are 45,000 bytes, and 11,250 where values are omitted:

| encoding | largest backup | largest with omitted values |
| --- | --- | --- |
| as chosen above | 47,746 | 13,308 |
| values in the entropy coder | 43,126 | 13,105 |
| the gaps between kept keys too | 43,132 | 10,472 |

The last row meets both. It was not kept: it brings back the three passes that this design removed from every backup, to save a tenth of the bytes. Its time was not measured.
