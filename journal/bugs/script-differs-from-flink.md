# An accepted script meant something else than in Flink

**Found by** a model that ran the same scripts on Flink 2.2.1. None of the cases gave an error or a warning.

| case | fix |
| --- | --- |
| A Kafka table skipped every row with a `TIMESTAMP` in Flink's text form, because only the source had the default `time_zone`. | Tables and the source get their defaults from one method. |
| A message with an absent field beside an undeclared one, or with more digits than its `DECIMAL`, was rejected. | That method also defaults `optional_columns` and `rounded_columns`. |
| `CAST(instant AS TIMESTAMP(3))` as the event time got UTC days. | The stored column decides whether the event time is an instant. |
| An inserted aggregate ignored its declared `DECIMAL(10,2)`. | The binder casts it. A key that would need rounding is refused, since two groups could become one. |
| An `OPTIONS` hint was taken for a comment. | Refused. |
| A plain `TIMESTAMP` was shifted by `table.local-time-zone`. A pattern's offset was applied, and Flink ignores it. | Refused, with the setting that gives Flink's result. |
| Nine other differences | Kept, listed in the manual, and reported at the submission of a script that they affect. |

## Options for the plain TIMESTAMP

| option | verdict |
| --- | --- |
| Default the source's `time_zone` to the script's zone | It gives Flink's values, but rejects every message whose time is in a skipped or repeated hour. Users may choose it; it is no safe default. |
| A second timestamp type | Right in all cases, but it touches every operator and the stored plan. |
| **Refuse a query that names such a column** | Chosen. It also refuses a query that only groups by it, which was right. |

## Why some differences stay

Flink's quotient scale needs each operand's precision, which computed decimals do not have here; an approximation would be a third rule.
The JSON cases that remain are rejections, which the status and `/rejected` show. An array needs several records for one offset, which the source's deduplication lacks.
The scripts `flink-expressions`, `flink-valid-json-is-rejected` and `flink-temporal-join` accept only a refusal or Flink's value, so their kept cases must be removed.

A refusal must not apply to the stored script of a running job, or that job could never be updated. `ScriptCheck` therefore collects refusals, and the planner throws them for a submitted text.
A running table keeps the defaults that it was created with, because an update cannot change a table.

**Test.** `ScriptMeaningTest`; 19 of its 22 cases failed before.
