# Jobs as Flink SQL scripts

## Problem

None of five Flink scripts ran, because a job had to be YAML. A script must have the same power, and an update must be able to read the stored one again.

## Decisions

| question | chosen | rejected, and why |
| --- | --- | --- |
| Parser of the statements around the queries | About 400 lines over the tokens that `QueryText` already defines. Calcite parses every `SELECT`. | `flink-sql-parser` is generated against Flink's own patched Calcite, an older one than the planner's. Calcite's DDL parser has no `WATERMARK` and no `WITH` options. Neither was tried. |
| Result of parsing | The keys of the job file, as `ScriptValue`. Every check and default is then written once. | A second path to the plan. |
| Telling SQL from YAML | The first word. No key of a job file is a statement's first word, so no valid file is ambiguous. | The content type. It would have to be stored, and the released Java client always sends `application/yaml`. |
| Views | A `WITH` clause whose tokens keep their lines, so an error inside a view names its line. | A catalog in the binder, which would duplicate `WITH`. |
| A missing partition key | The planner takes a ranked or counted column, else a joined one, else a grouping key. That key may be NULL. | Rejecting NULL, as for a declared key: the user never agreed to lose those records. Always the event time: a ranking over millions of keys then costs 6 times as much. |
| `table.local-time-zone` | Applied, as Flink does, to windows over `TIMESTAMP_LTZ`. | A warning, like other Flink settings. Daily totals would silently have followed UTC. |
| Kafka credentials in `WITH` | Refused, without repeating the value. | Storing them: the read token shows a job's text. |

## What went wrong

A declared table was a table only while a query joined it. An update that removed the last join therefore deleted its acknowledged rows, although the script still declared it.
An update now keeps every running table that the script declares. A new one without a join is a table only if it has no connector, since it may otherwise be an unused target.

## Open

`GROUP BY TUMBLE(ts, ...)`, which Flink has deprecated, is not translated.
