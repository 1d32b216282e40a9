# Input rules that depend on one record

This replaces the batch rules of [silent misreads](silent-misreads.md).

## Problem

Five rules guessed a misspelled key from similar names and from the rest of the batch. `anergy_wh` passed all of them, and gave an exact
sum of NULL. A Kafka message's validity depended on what else its fetch had. Spreadsheet serials landed in 1970 with panes under 10 minutes,
and so did Debezium's dates, which are days since 1970. Three regular expressions guessed a zone from a pattern's literal text.

## Absent keys

| Option | Verdict |
| --- | --- |
| More similarity rules | `power` for `load_kw` has no similarity, and `height` for `weight` has too much. |
| Every declared column is required | Breaks every producer that omits nulls, although its records are not ambiguous. |
| Reject a record that lacks a column that a query reads, and has an undeclared key | Chosen. `source.optional_columns` resolves it. |
| The same, except under `COALESCE` | Would accept `enrgy_wh` as 0, which the similarity rules rejected. |
| The same, also for the columns of added queries | An update would reject all records of producers that do not send the column yet, for the old queries too. |

A null parent, a short array and an undeclared key whose value is null are not ambiguous, and reject nothing.
A column that only added queries read is optional, so a renamed key is NULL there, unless it differs only in punctuation or nesting.

## Numbers as times

| Option | Verdict |
| --- | --- |
| Only 13 digits are milliseconds | Breaks `0` and `60000`, which the manual names, and all times before 2001. |
| Reject each number that is also a compact date, a serial up to 2050, or a day count from 1997 on | Breaks `10000`, `20000` and `40000`, the usual data for 10 s windows. |
| The same, except multiples of 1,000 | Chosen. |

So 46 day numbers, such as 46000, are still milliseconds, as the manual defines. The 999 days after each are rejected, with the correction.

Where a schema gives the type, nothing depends on the value. Avro has it in `logicalType` or `connect.name`, JSON Schema in `title`, and
Kafka Connect's JSON envelope in `name`. Debezium's `Timestamp` types have no zone, so they need `time_zone`. A time of day was also read as
1970, and a decimal in Base64 that consisted of digits as that number. A 32-bit integer without a type cannot be milliseconds, and is rejected.

## Literals and clock changes

A literal that names only UTC keeps its documented meaning. Any other that contains `Z`, `UT`, `UTC`, `GMT` or a signed number is refused at
submission, unless `time_zone` is a fixed offset.

A local time in a repeated or skipped hour was always rejected, which made daily totals too low. Choosing by the order of the records would
depend on the batch. It is now accepted if both meanings lie in one pane and no query reads the event time, since every result is then the same.

## Stored jobs

Two attempts at a batch must store the same rows, also across an upgrade. So the old rules remain, in `Version1KeyRules` and
`Version1TimestampRules`, and a row's event time selects its epoch's rules. An update moves a job to the new key rule. It keeps the old timestamp
rules, because their remedy, `timestamp_format`, cannot be updated.
