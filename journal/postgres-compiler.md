# A compiler for PostgreSQL's queries

## Problem

[The first design](postgres-protocol.md) rewrote DuckDB's syntax tree and ran the text that DuckDB generated from it. Testers showed three faults.
The text was not the checked tree, which let one team read another's rows. DuckDB's rules for decimals, calendars and text gave other answers without an error.
And DuckDB's described type could differ from the one that it sent.

## Options

Only the last was built in full. The others are reasoning, except that quoting the names was a first fix for the hole between teams.

| option | verdict |
| --- | --- |
| Parse the generated text again, and compare the trees | It closes the hole, but turns valid joins into errors and corrects no arithmetic. |
| A macro for each reported case | The tree has no types, and `/`, `-` and `round` need them. It would fix only the cases that someone had found. |
| An executor in Java | Exact, but its sorts and hash tables would need a memory limit of their own. |
| **Parse and type the query in Java, and keep DuckDB for joins, groups and sorts** | About 6,000 lines. The engine sees only generated names, fixed keywords and typed literals. |

## How values are held

- Times are integers, so no calendar of the engine applies.
- A `numeric` whose scale is the same in all rows is a `DECIMAL(38,s)`, which the engine adds, multiplies and sums.
- A quotient, or a `CASE` of two scales, is a text that sorts like its value and carries its scale. Its sum adds groups of 30 digits separately.
  Doubles were the alternative, but `floor(0.30 / 0.1)` was 2. Dropping the scale would change the digits of a later quotient.
- An interval is such a text too. For DuckDB, `1 day - 1 hour` does not equal `23 hours`.
- Java computes the other functions, a chunk at a time, and reuses the result while the arguments repeat. The same code folds constants, so limiting a scan needs no query.

## The differential test

`DifferentialTest` runs every signature of `FunctionTable`, every cast and comparison, and statements from a grammar, in six zones, against PostgreSQL 15.
It compares names, types and the text of values. Floats have a tolerance, and where a server may pick among equal values, 1.0 equals 1.00.

| seeds | statements each | differences |
| --- | --- | --- |
| 1 | 1,500 | the scale of `trunc` beyond 2,000 digits |
| 2 to 4 | 5,000 | DuckDB ignores `DESC` for the percentile 0; Java prints a float that lies midway between two; three refusals had unclear messages or no good reason |
| 5, 6 | 10,000 | one internal error, in a sum of numbers with over 38 digits |
| 7, 8 | 10,000 | none. About 8,960 were compared, about 165 were refused here by name, and PostgreSQL refused the rest. |
| 9 | 10,000 | one: PostgreSQL fails on the constant `chr(0)` while it plans, but no row needs it, so the statement has an answer here. The test accepts that only for SQLSTATE class 22, and this error has class 54. |

Most refusals are `INTERSECT` or `EXCEPT` of numbers with different scales, and `substring` with a pattern.

## Cost

One million rows in 250 windows, through psycopg or psql, on clusters of 00fc8218 and of this change, alternately. The machine was shared, at a load average near 95 on 32 cores.
The table has the median and range in ms, of 40 runs for the first two rows and of three for the others.

| query | before | after |
| --- | --- | --- |
| one key's latest value | 39 (21 to 79) | 40 (23 to 88) |
| one key in a range of windows | 47 (23 to 164) | 47 (26 to 117) |
| `sum` of all rows | 276 (242 to 304) | 234 (231 to 282) |
| `COPY` of all rows | 2,653 (2,642 to 2,748) | 2,622 (2,480 to 3,829) |
| Grafana's `floor(extract(epoch ...) / 300) * 300` with `avg` | 293 (263 to 355) | 1,439 (1,405 to 1,654) |
| `sum(wh / 1000)` | 317 (215 to 406) | 3,560 (3,291 to 4,198) |

So a quotient in each row costs five to eleven times as much as a double did. `wh * 0.001` stays in the engine. [Most of that cost has since been removed](postgres-speed.md).

The first version returned decimals from Java as text. DuckDB takes about 15 µs to parse a `DECIMAL(38,s)`, so Grafana's query passed its timeout of 30 s.
Only this measurement showed it. They now return as 128-bit integers.
