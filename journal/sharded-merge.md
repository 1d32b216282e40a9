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

## Percentiles and windows over windows

Such a query has a hidden key: the value, or the inner window's start. Each partition holds most pairs of a group and that key, and the root added them all.
In a profile of three percentiles, the root took 2.7 s of CPU against 0.4 s for each other worker. Half was the lookup and addition of pairs, which missed the cache.

Those partials are now split among the same shards by the hash of the whole key, so the root gets each pair once. The rule is an `AllKeys` exchange below an aggregate that has a percentile, or with a `TIMESTAMP` key.

| option | why not |
| --- | --- |
| Shard every `GROUP BY` | A sharded operator has no early merge, and the main job would send 16 times the batches. |
| Shard by the result's group, and finish the percentile in the shard | It would also divide the root's last 0.2 s, but one hot group would stay on one shard, and a shard would need a part of the plan. Not built. |
| Combine a worker's large partials | The root's work would still grow with the workers. Not built. |

A backfill of 18M readings in each window, from 200,000 meters on 4,000 uneven feeders, on 48 partitions and six workers, with 8 reserved cores. Both clusters got the same new data, closed alternately, and gave equal results.
The old build is 2290b97f. The first window ran on a job without a warm-up.

| | before | after |
| --- | --- | --- |
| three percentiles: ms from the close to the client | 2,506; 2,315; 1,719; 1,551 | 1,946; 1,214; 1,116; 1,177 |
| the same: CPU seconds of all workers | 6.9; 6.2; 3.4; 4.3 | 8.7; 6.4; 5.8; 4.2 |
| peak of 90 inner windows: ms | 908; 1,121; 1,157; 1,244 | 590; 1,061; 737; 719 |
| the same: CPU seconds | 2.4; 3.3; 4.1; 3.8 | 2.9; 5.5; 3.8; 3.7 |

**The total CPU of the closes rose by about a fifth**, because a split decodes and encodes the partial again, and each shard compiles the merge. These queries also lose the early merge, even when their windows are small; that cost was not measured.
A ranking's first window was not changed. `ShardedHiddenKeyTest` checks the division, and the loss of a shard.
