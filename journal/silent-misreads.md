# Four kinds of input that were misread without a message

This revises the choices of [ambiguous input](ambiguous-input.md) for small numbers, missing keys and excess digits.

## Problem

| Input | The first release gave |
| --- | --- |
| `2024-07-15 12:00 EST`, and likewise `MST`, `BST`, and `AEST` in January | a time that is one hour off |
| the spreadsheet serials 45488 and 45489 | both days in one window of 1970 |
| `{"reading": {"energy_kwh": 1.125}}`, or `{"m": {"kw": 1}}` for a column `m.kw` | an exact sum of NULL |
| `20512.377000000004` and `5.55e-17` for `DECIMAL(18,6)` | a rejection, with advice to declare the impossible `DECIMAL(p,32)` |

## Zone names

`DateTimeFormatter` maps a name to one region and applies that region's rules, so `EST` is New York, daylight saving included.

| Option | Verdict |
| --- | --- |
| Refuse `z` in a pattern | Safe, but breaks jobs whose input says `UTC` or `CEST`, which were read correctly. |
| Accept a name if all regions that use it on that date agree | Not built. In July no North American region uses `PST`, so it could resolve to the Philippines. |
| A table of abbreviations with one meaning; for others, the declared `time_zone` must use the name on that date | Chosen. It also resolves the repeated hour of a clock change. |

The formatter discards the name, so `ZoneNames` locates it by parsing the pattern up to and through the field.
Two relatives: `CET` under `VV` was a region with daylight saving, and a quoted `'Z'` in a pattern lost to `time_zone`.

## Dates written as numbers

45488 is both a day of 2024 and a valid time for a test that counts from 0, so no rule about the value alone is right.

| Option | Verdict |
| --- | --- |
| Reject every number below 10^8 | Breaks `0`, `1000` and `60000`, which the interface allows. |
| Reject each value in the range of serials | Drops a third of the first minute of such a test. |
| Reject a batch that lies within that range | Still drops a test's batch for the window from 40 s to 50 s. |
| The same, if the pane is at least 10 minutes and not all values are multiples of 100 | Chosen. Whole days make no sense in shorter windows. There the batch gets a warning. |
| Reject numbers below 10^8 if the job declares `time_zone` and no format | Chosen too. Epoch numbers need no zone. It also catches `202407` and `240715`. |

Relatives: `202407151200` was a time in 1976, and `240715120000` one in 1977. The check for `20240715` covered only the
event time, and it also rejected the ISO 8601 spelling of that millisecond. Numbers of 13 digits skip all these checks.
`epoch_millis` turns them off.

## A column that no JSON record has

| Option | Verdict |
| --- | --- |
| Reject a batch in which no record has the column | Breaks producers that omit nulls. |
| The same, from 100 records on | A rare `error_code` would drop a whole topic, and a Kafka producer gets no 422. |
| Warn only | Windows close as exact with NULL sums, even where the record shows the value. |
| Read dotted names by path; reject on evidence; warn otherwise | Chosen. [The manual](../docs/input.md#json) lists the evidence. |

The rule for large batches requires that every aggregated column is absent, so what it rejects would have added only to counts.
A record's fate now depends on its batch, which the earlier decision avoided. The costs that remain:

- A batch of under 100 records with an unrelated key (`power` for `load_kw`) is accepted, with a warning.
- If some records of a batch have the column, others that have `kw` or `power` instead are NULL, with no warning.
- A producer that omits the only aggregated column from 100 records, and sends undeclared keys, is rejected until it sends `null` or the query uses `COALESCE`.

## Printed doubles

The old rule required an error below 10^-14 of the value and 6 digits past the scale. The first condition never holds
for 0, and the second fails for a 5-digit value at scale 6. Differences of meter registers failed too, because a difference keeps the
absolute error of its operands: 20512.377 - 20512.254 is 0.12299999999959255.

Always rounding would drop real digits. The new rule moves a value by at most 1% of its last digit's unit, and needs a
sign of a double: a relative error of 10^-14, an absolute one below 10^-14, or one below 10^-8 with 13 significant digits.
`1.0000000001` and `1e-12` are still rejected. A seeded test reads 5,000 sums and differences of registers up to 10^6 at scales 3 to 6.
A 32-bit float printed as a double, such as `230.10000610351562`, is still rejected.

## Check

166 variants of three samples (CSV, NDJSON, JSON), each changed as people and spreadsheets change files, were parsed. None gave a wrong
number or time.
