# Overlapping loads

## Problem

`ingest` compared 34 samples of each file, refused only from 90% of them on, and knew earlier loads only from its own directory.
Two exports that shared 400 records gave an exact count of 2,000 instead of 1,600. A grown file from another machine gave 2,001 instead of 1,001.

## Options

| Option | Verdict |
| --- | --- |
| Drop the second copy | Equal records can be separate events, so this may lose some. Refusing leaves the choice to the user. |
| More samples, or MinHash | Misses a small overlap, such as the one record at the boundary of two exports. |
| Refuse any load within another's time range | Refuses the files of different meters for one period. |
| Every record's hash in the ledger | 8 bytes a record in every gateway and snapshot. Deciding disjointness needs space linear in the records. |
| A Bloom filter in the ledger | Millions of probes almost always find a false positive. |
| A bounded superset in the ledger, refined by all hashes in the progress directory | Chosen. It can refuse too much, but misses no shared record. |

A load registers its time range, the hashes of up to 32,768 partition keys, and those of up to 4,096 records. The registration is conditional
on the loads that it was compared with, so concurrent loads see each other. Files of one command are compared by a second external sort, by hash.

A hash covers the parsed values, not the text, since two exports often differ in a row number or in quoting. So files that differ only in an
undeclared column, such as a phase, are refused if they have equal values at one time.

## Costs that remain

- A load of 5M records took 5.3 to 6.3 s, against 4.4 to 4.9 s at 9f0999b9: three runs each, not alternated, on a busy machine.
- An interrupted load keeps its whole summary, because it may resume. Loading its remainder from another file needs `--allow-overlap`.
- Loads of earlier releases have no summary. Until the records from before the upgrade are final, a new load among them is refused.
- Records that other producers have sent are not compared.
