# The final fault check

**No run on the release's code was seen to lose a record, give a wrong result or break the order of versions.** The search before it found [five bugs](#finds), which are fixed.
The check was written from the brief and the manual, by a model that wrote none of the product. Its Python harness shares no code with the engine or with `verification`, and is not in the repository.

## Method

Brokers, three gateways and three to six workers run as processes, each with its own loopback address. Producers send Arrow, gzip CSV through nginx, NDJSON, pandas frames and Kafka messages, with skewed keys, at 1,500 to 80,000 records/s a job.
They retry on random gateways, send some batches twice at once, and repeat old ones. Readers use pages, streams, PostgreSQL's `SELECT` and `SUBSCRIBE`, and both kinds of sink.
Every answer is recorded, and DuckDB recomputes each version from the acknowledged records. Most jobs limit replay to 1,000 records/s, so that results stay approximate for minutes.

The queries have `TUMBLE`, `HOP` and `CUMULATE`, rankings, distinct counts, percentiles, `DOUBLE` sums, `ROLLUP`, nested aggregations, a join of aggregations, and joins of tables that change every 2 s. Jobs are updated during the faults.

## Promises

| promise | source | check |
| --- | --- | --- |
| Each acknowledged record counts once, and no rejected one or aborted upload does. | P1 | Every final version equals the oracle's. |
| A revision counts all earlier records, and revision 0 those acknowledged before the close. | P1 with lateness | It equals the oracle's for a prefix of the late batches. |
| Every result is labelled. Bounds hold the true value, and fit the budget, also after an update. | P2 | Each interval is compared in exact arithmetic. |
| An approximate window has the exact one's groups, and a ranking's bounds cover its positions and unlisted members. | HTTP API, bounds | The same. |
| Versions and groups only move forward, and none follows a final one. No reader gets an older one than any has seen. | P3 | Each page, statement and stream is compared with what was seen before it. |
| A version has one content everywhere, and subscribers and sinks get the final one. | HTTP API, Kafka, PostgreSQL | All interfaces are compared. A row sink is applied to a table. |
| The exact result follows within 5 minutes. | P3 | The longest wait from a window's first version was 299 s, with limited replay and further faults meanwhile. |
| A result takes 2 s, or 15 s during a recovery. | P4 | [Separate runs](#delays). |
| A repeated batch gets the same answer, and a producer that holds windows has no record rejected. | ingest | All answers are compared. |
| A table change alters no acknowledged record, and a replay joins the same rows. | tables | The oracle joins by `effective_at`. For a Kafka table, the joined rows must be committed, in order, and equal in two queries. |
| Checkpoints replace trimmed input. | checkpoints | [Below](#did-it-happen). |
| A fault tolerance of 2 survives two racks with their disks. | operations | Run 1. |
| A revoked token works on no gateway. | deployment | Revoked tokens are tried throughout run 3. |
| An upgrade keeps open windows, retry answers and versions. | upgrade | Run 6. |
| No node exits by itself. | | Exit codes. |

## Runs

Runs 1 to 6 are on 4fb98140, on 16 cores with a load of 50 to 160. Each ran once, and none had a violation.

| run | setting | faults | records | exact versions | approximate versions |
| --- | --- | --- | --- | --- | --- |
| 1 | five racks, `--fault-tolerance 2` | 8: two racks lost with their disks (twice), cut off, and paused; two old disks; a worker; all workers; a reboot with an old disk and a silent voter | 7.7M | 2,952 | 561 |
| 2 | lateness, updates, a 4x surge | 7: workers killed, paused, cut off and drained; a rack | 6.3M | 3,732 | 676 |
| 3 | TLS, team tokens, `--threads 2`, the Python package, a row sink | 7: a gateway; a rack lost with its disk, paused, cut off, and with wrong clocks; a rack's worker; all workers | 3.1M | 2,310 | 232 |
| 4 | multiplied partitions, 20 minutes of lateness, a Kafka source and sink | 8: the leader; a link; old, corrupt and empty disks; wrong clocks; all workers; a reboot | 5.2M | 3,750 | 306 |
| 5 | leak detection, 848 aborted uploads | 8: TCP resets; packet loss; full, slow and empty disks; a rack paused and cut off; a worker | 2.1M | 270 | 3 |
| 6 | an upgrade from 9f0999b9, then multiplied partitions | 6, with the upgrade: workers; an empty disk; a reboot | 2.9M | 1,149 | 5 |
| | | 44 | 27.4M | 14,163 | **1,783** |

1,715 of the approximate versions had an interval of nonzero width, 81,632 intervals in all. 3,358 versions were compared through PostgreSQL, and 1,752 in a row sink.
Two tables from compacted topics, with tombstones and aborted transactions, went through seven more faults and an update.

Two fixes followed 4fb98140: 93677954 in the reader of Kafka tables, and f0891fe4 in the timing of checkpoints.
d0ad2207 has the first. The last row ran on that build with the worker's jar of f0891fe4, the only module that differs.

| commit | run | faults | exact versions | approximate versions | outcome |
| --- | --- | --- | --- | --- | --- |
| d0ad2207 | the compacted tables | 6 | | | No violation, and no false `table_error`. |
| d0ad2207 | 1 | 8 | 2,991 | 536 | The oracle found nothing, but the run failed on a wrong check. |
| d0ad2207 | 2 | 7 | 3,811 | 681 | No violation. |
| f0891fe4 | checkpoints beside a 1 s query; two racks lost with their disks (twice), two paused, and all workers killed | 4 | 252 | 0 | No violation. 174 checkpoints, 217 restored parts, and 34 exact windows with trimmed input. |

The wrong check expected no row from `SUBSCRIBE` for a version without groups, where the manual promises one row of NULL values. Such windows followed the end of the input.
Only the first three reports of each job were printed, and all six were of that kind. The check now demands exactly that row, and 54 such versions passed it in the last run. Run 1 was not repeated.

### Did it happen?

| claim | evidence |
| --- | --- |
| kills and pauses | The exit signal, or the stopped state in `/proc`. For racks, a surviving gateway also stopped listing the workers and gateways, and after two lost racks reported `tolerated_rack_losses: 0`. |
| cut links, loss and resets | The packet filter's counters, which were at least 95. |
| wrong clocks, full and slow disks | A preloaded library counted the calls that it changed. |
| checkpoints written | 1,419 were verified by their standbys. |
| input trimmed | In run 1, `input_needed_from` ended 254 to 269 s into open hourly windows. |
| checkpoints restored | An agent logged 2,012 restores of a part. 190 windows were exact although their input had been trimmed before all workers were killed. |
| the oracle detects errors | It reported all eight planted ones: a record too many or too few, bounds off by 1 or too wide, a missing group, a wrong label, a wrong order, and no final version. |
| leak detection | At `paranoid`, every node reported a planted leak of a Netty buffer, and no other. Netty does not see `BufferPool` and `BodyBufferPool`, so the agent read them: gateways and brokers had used them, and had no buffer lent when idle. |

### Delays

Two runs had 8 cores of their own on a busy machine, no replay limit, and 20,000 records/s with a 4x surge. A delay is from a window's end to its first version on any gateway's stream, and includes 0.5 s of watermark delay.
A fault's windows are those until 15 s after its nodes are ready again. **No window missed its limit.**

| phase | windows | median, s | maximum, s | limit, s |
| --- | --- | --- | --- | --- |
| three racks on 4fb98140, no fault | 98 | 0.57 | 0.70 | 2 |
| a rack's workers killed | 45 | 0.55 | 0.66 | 15 |
| a rack killed; with its disk | 51; 57 | 0.60; 0.60 | 1.7; 3.9 | 15 |
| a rack paused; cut off | 45; 47 | 0.57; 0.55 | 7.6; 11.3 | 15 |
| all workers killed | 45 | 3.3 | 13.1, as `unavailable`; values after 15.9 | 15 |
| five racks on d0ad2207, no fault | 97 | 0.58 | 0.70 | 2 |
| the leader killed | 53 | 0.55 | 0.58 | 15 |
| two racks lost with their disks, three times | 172 | 0.61 | 7.3 | 15 |
| two racks paused; cut off | 35; 39 | 0.56; 0.58 | 3.9; 6.2 | 15 |

The maxima were not traced. These producers hold their windows while they wait 4 s or more for a silent gateway, which probably explains those of pauses and cuts.
In runs 1 to 6, on overloaded cores, delays were not judged, and reached 64 s (81 s in the repeat of run 1), outages beyond the tolerance included.

## Finds

| find | effect | fix |
| --- | --- | --- |
| A Kafka table guessed a tombstone's key encoding from its bytes. | The binary key 825373492 deleted the row 1234, and other deletions were skipped. With a registry, a `BIGINT` key stopped the table. | 4be38c65 |
| A Kafka table's topic was keyed by another column. | A tombstone deleted the wrong row, without an error. | cd005f47 |
| A table's topic lost its end, and grew past the table's offset again. | `table_error` cleared, and the new messages were skipped. | cd005f47 |
| A gateway was paused while a token was revoked. | It accepted that token in later requests, even to delete a job. | 9ad3c30a |
| A partition of a table's topic had no leader. | The table went stale without `table_error`. | 29e5460b |

Each has a script that failed before its fix, and passed on 4fb98140. Four are in the reader of Kafka tables.

Ten runs on earlier commits, from dc78902d on, had 57 faults, 74M records and no violation. They added overload up to 429 and `log_full`, workers with 160 MB, 40 more jobs, a backfill from Python, a broker on another's disk, and a duplicate worker ID.

Four runs ended early through faults of the harness, and were repeated after their correction: TLS without the optimizing compiler, a node killed twice, a retried submission, and a batch above nginx's limit.

## Not covered

- Scale. No run had over 13 processes of the product, so the brief's 600 workers, 2M readings/s and fan-in of 200 rest on [the benchmarks](../docs/results.md).
- Unsynced writes at a power loss. A reboot here kills the processes and deletes the witnesses.
- Restores from a backup, changes of brokers, schema registries, the Java client, `ingest` and the dashboard.
- 472 intermediate revisions of the Kafka job, whose offsets no client can know. Its final versions were all checked.
- Two thirds of those steps of an hourly `CUMULATE` that had no approximate version. An error in a running total persists into the checked ones.
- Leaks with TLS, and in the PostgreSQL query process.

## Repeated on 76e6f0a

Runs 1 to 4 were repeated after the last change of product code: 33 faults, 17.1M records and 1,613 approximate versions, with no violation.
The upgrades from all three releases, the import from Kafka and the README's commands passed again too.
The fault test's loss of all nodes passed four times with outages long enough to fill the log while its 1 s query ran.
