# Sharding the merge by member

## Problem

A ranking or distinct count without the partition key sends every member up the tree. All met at the root, whose one thread and heap limited the window.

## Design

Such a partial is split by the hash of its members among up to 16 *shards*, one for every eight partitions. A shard has all values of its members, so it selects the first or counts them, and sends the root what a partition would with the partition key.
A shard is a merger like any other, with the same outbox, flow control, alternates and approximations. It runs on the primary of one partition, and so needs no assignment and no change of a stored format.

| option | why not |
| --- | --- |
| A shard for every partition | The number of batches would be the square of the partitions. |
| Shards with their own assignments | They would balance better, but change the placement and its snapshots. |
| Shard only large windows | All partitions must decide alike, without knowing each other's size. |

## Result

A backfill of 4M rows with 2M members in 100 groups, on 48 partitions and six workers. The time is from the watermark to the result at the client, in the second to fourth window.
The machine was shared and heavily loaded, and only the later run had priority on its cores, so the CPU times are the better evidence. All results were checked. The first window on cold workers took 5.1 s, against 1.5 s on workers that an earlier job had warmed.

| | before, ms | after, ms | CPU of the busiest worker, s | of all workers, s |
| --- | --- | --- | --- | --- |
| ranking | 824, 1,306, 820 | 699, 380, 251 | 0.56 to 0.68, then 0.32 to 0.44 | 0.9 to 1.4, then 1.7 to 2.4 |
| distinct count | 676, 934, 3,481 | 397, 163, 177 | 0.51 to 0.60, then 0.17 to 0.29 | 0.9 to 1.2, then 0.9 to 1.3 |

**The ranking's total CPU rose.** Two fifths of it was compilation, which every shard now repeats. Splitting a partial decodes and encodes it again, which was 12% of the event loops' time.
Combining large batches before a shard was 9%, and has since been turned off. A ranking and a count over one member still merge it twice, and a plain `GROUP BY` is not sharded.
