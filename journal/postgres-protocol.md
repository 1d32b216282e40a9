# The PostgreSQL protocol

## Problem

psql, JDBC and Grafana could not connect. They need the wire protocol, PostgreSQL's catalogs, and a full `SELECT`.
A query must not delay ingest, read the gateway's files, or fill its heap. The targets are one feeder's latest value
in 10 ms, its last hour in 100 ms, and 1M rows/s in a scan.

The rewriting of the syntax tree and the arithmetic below were later replaced by [a compiler](postgres-compiler.md).

## The engine

Only DuckDB was built. The other two rows are reasoning from their designs, not measurements of a prototype.

| option | for | against |
| --- | --- | --- |
| Calcite | Already shipped. It pushes conditions down itself. | It took about 20 ms to convert a query on its second call, and then compiles Java for each statement. Its sorts and hash tables have no memory limit. Its core parser has no `::` or `~`, which all catalog queries use. |
| H2 | Pure Java, with quick planning. | Groups stay on the heap without a limit. Joins are nested loops, and there is no `FULL JOIN`. |
| **DuckDB 1.5** | PostgreSQL's grammar, a memory limit, hash joins, and a syntax tree as JSON. | An 85 MB jar of native code. Its Java table functions get no filters. `avg` and decimal division are doubles. |

The tree from `json_serialize_sql` is rewritten and written back as SQL. Every table becomes a call of one Java table function,
every function is checked against a list, and the catalogs are macros over a table of columns. The same pass finds the conditions on
times and keys. It only narrows what is read, and the engine still evaluates them, so a missed case is slow, not wrong.
Parameters become constants at Bind, so they narrow a scan too.

## A process of its own

The first design ran the engine inside the gateway. DuckDB's limit does not count the text in its vectors, and the driver copies 2,048 values
to the heap at once. So nested `replace` calls, or a long literal selected for every row, could have ended the gateway. A guard around each function that
lengthens text covered only the cases that we had thought of, and no native crash. It was deleted.

| boundary | verdict |
| --- | --- |
| Only the engine in the child | Each row would be encoded and decoded twice more. Not built. |
| **Sessions in the child** | The gateway relays bytes, and serves undecoded records through `ResultSource`. It never parses SQL or decodes a row for a session. |

The child starts with the first session, in 2 s, and then takes about 270 MB. It halts if its resident size passes a limit, which it reads from `/proc`,
or if a canceled query does not stop in 10 s. That ended all sessions of that gateway, until [queries got a process of their own](postgres-engine-process.md). It ends with the gateway, because its input closes.

## What failed

- `Statement.cancel` does nothing unless that very statement is inside `execute`, so the first timeout never fired. The connection's `interrupt` needs a lock
  that a streaming fetch holds. `Interrupts` calls the native method by reflection, and a test covers each phase.
- The engine rejects `pg_catalog.text` as a type, reads `numeric` as three fractional digits, and matches the whole text in `~`. `QueryText` and `FunctionRewriter` correct these.
- `x = ANY(column)` becomes a correlated `unnest`, which the engine refuses. psql's `\d` needs it, so it becomes `array_contains`.

## Averages and quotients

The engine divides decimals as doubles, and gives NULL for a zero divisor. A macro around each divisor that is not a constant now raises PostgreSQL's error.
An exact quotient as `DECIMAL(38,18)` was rejected: the product of two would overflow at 100, and a small one would keep fewer digits than a double.
So the engine still computes a double. `NumericColumns` plans the query a second time with `sum` for `avg` and `*` for `/`, which shows the columns that no double has entered,
and sends those as `numeric` with 15 digits.

## Measurements

An hour of 4,000 feeders in 10 s windows, 1.44M rows, on a cluster of eight processes. The client was psycopg, or psql for `COPY`. Values were checked, and row counts for the full scans.
The 32-core machine was shared and overloaded, so these are not figures to publish. There are three rounds, and the first includes warm-up.

| load average 140 to 225 | round 1 | round 2 | round 3 | target |
| --- | --- | --- | --- | --- |
| a feeder's latest value, median (p90) in ms | 15.8 (30) | 8.3 (17) | 9.4 (16) | 10 |
| its last hour, median (p90) in ms | 51 (82) | 37 (47) | 50 (66) | 100 |
| `SELECT *`, million rows/s | 0.72 | 0.39 | 0.53 | 1 |
| `COPY`, million rows/s | 0.54 | 0.56 | 0.11 | 1 |
| `sum` over all rows, million rows/s | 5.6 | 5.9 | 3.8 | |
| CSV over HTTP, million rows/s | 1.2 | 0.9 | 1.7 | |

With priority on 14 cores, at a load average of 90 to 115, the rounds gave 14.5, 7.6 and 7.7 ms for the latest value, 47, 34 and 36 ms for the hour,
and 0.72, 0.66 and 0.69 million rows/s for `SELECT *`. So a scan that returns every row missed its target.

A profile then showed 36% of the query process in the driver's conversion of the `status` text, which calls from native code into the JVM three times for each value. `ChunkRows` reads the vectors instead.
The old and new readers ran alternately on 8 cores of the shared machine, at a load average near 100, with six scans each. The table has the median and range of `SELECT *`, in million rows/s.

| reader | run 1 | run 2 | run 3 |
| --- | --- | --- | --- |
| `ResultSet` | 0.54 (0.52 to 0.58) | 0.63 (0.51 to 0.64) | 0.55 (0.42 to 0.60) |
| `ChunkRows` | 0.71 (0.56 to 0.79) | 0.60 (0.52 to 0.68) | 0.74 (0.68 to 0.85) |

One other run reached 1.0 once it was warm. So the gain is about a quarter, within wide noise, and **the target is not shown**; no quiet machine has run it.
What remains is 38% for reading values, 25% for filling the engine's vectors, and 15% for encoding. Serving an unfiltered `SELECT *` without the engine would be about three times as fast, but was not built, because it helps no other query.

A filtered read decodes only the blocks of 128 groups whose key range can match (`KeyRangeIndex`). Its gain was not measured by itself.
In a scan, about a quarter of the Java samples fill the engine's vectors, over a quarter read them back, and the same again encodes text. All of it is on one thread.

## Open

- Grafana itself was not run; tests have queries with the constructs that its source shows. DBeaver's catalogs and `regclass` are missing.
- The relay's buffers, a few hundred kB for each session at most, are not in the gateway's memory pool.
