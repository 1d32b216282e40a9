# Decimal commas, split event times and rounding

Three common CSV exports did not load: decimal commas, a date and a time in two fields, and an unnamed time field.
A float32 printed as a double, such as `230.10000610351562`, rejected its record.

| Option | Decision |
| --- | --- |
| Infer the decimal separator | No: `1,125` and `1.125` each have two values that differ by a factor of 1,000. |
| Rewrite the file in `ingest` | No: HTTP would not gain. `ingest` sorts by the gateway's parser, so one change there serves both. |
| Teach the byte scanner a second separator | No: it adds work to every default number. Converted fields allocate strings instead. |
| One setting each for split and unnamed times | No: a list of field names, which may be empty strings, covers both. |
| Widen the tolerance for printed doubles | No: a float32's error is as large as a real seventh digit. |
| Round declared columns, half to even | Yes: ties do not bias a sum. |

The rejected options were reasoned about, not built. The three new fields of `TextFormat` are optional in a stored plan.

## EXTRACT and SUBSTRING

The evaluator has unary and binary operators, so `SUBSTRING` with a length is planned as `LEFT(SUBSTRING(text, start), length)`.
Engines disagree on a start below 1, so it is refused at submission, which needs constant arguments.
`EXTRACT` uses UTC, as windows do. It is not monotonic, so of an uncertain timestamp it is unknown, like `MOD`.
