# Tables and the lookup join

## Problem

A reading carries only its meter, and a query needs the meter's feeder. The join must give the same result in a replay, on a standby and in a revision,
must not wait for a quiet table, and must cost little beside the aggregation. Flink's temporal join is deterministic only because it waits for the table's watermark.

## Decisions

| question | chosen | rejected |
| --- | --- | --- |
| Which rows does a record see? | The ledger gives each change an effective event time after every committed row, as it does for a job update. The join is then a function of the record's event time. | The table at processing time: a replay differs. Waiting for a table watermark: a quiet table stalls the job. |
| A margin before a change applies? | None. The effective time is the latest of the previous change's, the end of the committed rows, the closing time and, in a live job, the ledger's clock. A client reads its own writes. | A margin of 1 s, as updates have. No batch in flight is outdated by a change, so it buys nothing. |
| Where does the join run? | In the worker, on each block before it is aggregated. Blocks have a placeholder for each joined column. | In the gateway: each would hold 100M rows, and an attempt before and after a change would store different blocks. |
| How does a worker know that it has every change? | Commit notices and manifests name the table version that their rows need. | Reading the ledger, which workers never do. |
| Where are changes stored? | Ordered topics: a shard for each log partition, and one for the copied tables. Rows are appended, the ledger commits their offsets, and a publication lists them (`TableRecord`). | The input topic, which is unordered and trimmed by event time. The ledger, which every gateway holds. |
| How are they compacted? | A partition's primary appends a snapshot to the shard, which is trimmed to the lowest base (`ShardCompactor`). So nothing is trimmed that no snapshot holds. | The checkpoints' store. A table's snapshot follows its dead rows, not a window, and a gateway must read it for `GET`. |
| An expression fails on a joined value | NULL. | Rejecting the record, which is already acknowledged. |

A standby follows the tables, so a takeover loads nothing. A join after an aggregation waits until the publications are complete up to the window's end, and every gateway publishes that at each close.
A Kafka table has one reading gateway, whose commits compare and set the offsets.

## The limit of keys

An upsert adds a key only if the table lacks it, which neither the request nor the ledger shows.

| option | verdict |
| --- | --- |
| Count the written rows in the ledger | It would refuse updates of a table that never grows. |
| A distinct-count sketch in the ledger | It cannot delete, and is not exact at 1M. |
| Workers report their counts | The report follows the acknowledgement, and a full table could not tell an update from an insert. |
| **The writing gateway follows one shard** | Chosen. It keeps 64-bit hashes: of all keys of a copied table, at most 22 MB, or of one in 512 of a partitioned one. |

Below half of the limit, a request does not wait for that reader. The limit of 100M is estimated within about 1%, and has not been run.

## What went wrong

An expression of source columns is computed in the gateway, guarded by the query's `WHERE`. Behind a join, the first version handled its overflow differently from the reference model,
which eight of about 600 simulation seeds showed. The gateway now evaluates it under the conditions that read no table.

A removed table was freed only when a window finished. A table that does not fit suspends its job, so removing it did not help; a cluster with small heaps showed that.
A worker now drops it with the new plan, and skips its rows when it reads the shard again.

The first version of the limit halted a gateway in two ways. It took the shards from the job's current layout, which an update may multiply, and it took the table from a ledger that had not applied the update yet.

## Figures

All are from a shared, heavily loaded machine, with the log in memory. `benchmarks/run gridwell --long-window 30s --warm-up 20s --workers 6` ran alternately with and without `--topology`, on 14 cores,
at 2M readings a second from 9M meters. A rack is killed 1 s before the long window's end. The oracle found no violation.

| | with `--topology`, 3 runs | without, 2 runs |
| --- | --- | --- |
| readings per CPU second of all nodes | 1.48M, 1.25M, 1.45M | 1.31M, 1.37M |
| longest delay during the recovery, ms | 696, 726, 686 | 713, 679 |
| time to the exact result, ms | 2,707, 2,539, 2,437 | 1,827, 1,693 |
| log bytes per reading | 10.7 | 13.5 |
| acknowledging 9M rows as Arrow, s | 2.1 to 2.6 at first, 1.0 to 1.4 in the second job | |

The target of 1.2 times the CPU holds in every pair; the spread between runs is larger than the difference. The workers' join is offset by smaller readings in the gateways and brokers.
The 5-minute window and a table of 100M rows are not measured.

On a new cluster of three workers, `table load` took 7.1 s for a CSV file of 9M rows and 224 MB, and 2.3 s for 1M copied rows. With workers of 300 MiB, and the machine busier, it took 11.9 and 8.7 s.
A `GET` of one key took 40 to 70 ms.

## Open

- `GET` scans the key's shard, so its time grows with the table.
- A key's earlier rows stay until the longest window that may need them is final.
- The limits count keys, not bytes. A job whose tables exceed a worker's memory is suspended, until an update removes them and discards their queries.
