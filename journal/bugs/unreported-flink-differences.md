# Seven constructs gave other results than in Flink, without a warning

**Found by** a model that ran about 270 queries on Ridethrough and on an embedded Flink 2.2.1. Until then, CI compared scripts with no running Flink.

| construct | Flink | Ridethrough |
| --- | --- | --- |
| `SUM(d) * 0.0001234` | 0.00037 | 0.0003702 |
| `TIMESTAMPDIFF(HOUR, window_start, window_end)` of a 25-hour day | 24 | 25 |
| an hourly window in a repeated hour | one, with both hours' records | two |
| `EXTRACT(EPOCH FROM ts)` in Berlin | 1 or 2 hours ahead | the Unix time |
| `CAST(CAST(ts AS TIMESTAMP(0)) AS STRING)` | no fraction | `.000` |
| `CAST(1234567.891 AS FLOAT)` | 1234567.9 | 1234567.891 |
| `REGEXP_EXTRACT('abc', '[a-z&&[^a]]+')` | `bc` | NULL |

**Cause.** Each follows the SQL reference, but the list of differences came from reading Flink's source, and missed them.

**Fix.** A submission reports each (`FlinkDifferenceCheck`), and the manual lists it. Taking Flink's meaning was rejected: it would change the results of running jobs and make a script differ from the same SQL in a job file, and in five of the seven rows it is the less accurate one.
The checks go by the construct, so some also warn where the values would agree.

Differences that depend only on unusual values are listed without a warning, since nearly every script would get one: integer overflow, `-0.0`, times before 1970, text beyond the Basic Multilingual Plane, `_` against a line break, and a percentile's last digit.

**Not compared.** Kafka connectors, table joins and sinks. Four queries with a window offset were left out, because Flink omitted whole windows from them; that was not traced. Six that Flink refused or failed on were left out too.

**Test.** `ScriptComparisonIT` in `benchmarks/flink`, and `ScriptMeaningTest`, whose first seven new cases failed before the fix.
