# The speed of exact PostgreSQL expressions

## Problem

[The compiler](postgres-compiler.md) lets Java compute every function for which DuckDB's answer differs from PostgreSQL's. Each call passed decimals and mixed arguments as text.
`sum(wh / 1000)` formatted each quotient, and parsed it three more times. It took 3.1 s for 1M rows, against 0.2 s for the double of 00fc8218.

## Changes

They were timed together, except where the table says otherwise.

| change | reason |
| --- | --- |
| Functions take arguments of any type, and Java reads and writes the vectors' memory. | The driver parses a text for each wide decimal, and calls native code for each text. This needs two more of its private members, and fails at the start if they change. |
| A call includes the calls that compute its quotients and intervals (`JavaCall`), also through `CASE`, `FILTER`, `coalesce` and a comparison with a constant. | Only those values are held as text. Calls of other types stay apart, so that the engine still finds them in `GROUP BY`. |
| A sum splits each value once, into digits to the base 2^96, and the five calls that fetch the parts share that chunk. | Binary parts need no division. A sum now takes 76 digits after the point instead of 60. |
| `LongQuotients` divides numbers of 18 digits on longs. | A quotient has 20 digits, so `BigDecimal` tried 128 bits, failed, and started again. |
| A scan decodes only the columns that the statement reads, from [a cursor without objects](result-delivery.md). | It is the floor of every statement. |
| A function of one short text remembers 256 results in each chunk. | Keys repeat, but not in successive rows. |

| option | why not |
| --- | --- |
| Multiply by the reciprocal in the engine | It is exact only for divisors such as 1000, and not for 3600 or a column. |
| Pass a handle to a Java value between calls | The engine may keep a function's result for later chunks. |
| A kernel for the sum of a quotient, without `BigDecimal` | The profile promised about 60 ms, which would not close the gap. Not built. |

## Result

1M rows in 250 windows, through psycopg or psql, on 8 reserved cores. Cells are the median and range in ms of three alternating runs. The middle column is from an earlier such run, in which 00fc8218 took 177 to 320 ms for the first four rows.
The last two builds gave equal answers. `DifferentialTest` found no difference with the seeds 1, 21 and 33, in 1,000 to 2,500 generated statements each.

| statement | 00fc8218, inexact | 2290b97f | now |
| --- | --- | --- | --- |
| `sum(wh)` | 234 (219 to 273) | 192 | 136 (126 to 147) |
| Grafana's `floor(extract(epoch ...) / 300) * 300` with `avg` | 284 (238 to 285) | 1,123 | 212 (201 to 225) |
| `sum(wh / 1000)` | 204 (197 to 220) | 3,090 | **328** (311 to 337) |
| `sum(wh / 3600)` | 230 (200 to 258) | 3,127 | **367** (347 to 440) |
| `avg(wh / peak)` by district | 338 (321 to 350) | 3,492 | **540** (521 to 556) |
| `sum(wh / 1000 * 0.3)` | 244 (243 to 261) | 3,101 | **474** (474 to 488) |
| `sum(round(wh / 1000, 2))` | 221 (216 to 238) | 1,395 | **250** (239 to 264) |
| `WHERE wh / 1000 > 50` | 232 (217 to 254) | 1,804 | **282** (274 to 364) |
| `sum(CASE ... wh / 1000 ...)` | 236 (233 to 249) | 1,776 | **375** (336 to 382); 717 before `CASE` was included |
| `max(wh / 1000)` | 228 (212 to 235) | 879 | **345** (322 to 380) |
| `ORDER BY wh / 1000 LIMIT 10` | 214 (203 to 251) | 1,187 | **405** (379 to 406) |
| the sum of a subquery's quotient | 226 (210 to 240) | 2,805 | **793** (789 to 818) |
| `avg(wh::float8 / 1000)` | 240 (226 to 241) | 505 | **259** (251 to 290) |
| by `feeder % 10` | 205 (203 to 244) | 275 | **222** (211 to 238) |
| by `upper(district)` | 228 (225 to 261) | 829 | **312** (253 to 324) |
| `LIKE` | 255 (227 to 283) | 690 | 248 (244 to 321) |
| by `date_trunc` | 540 (508 to 632) | 207 | 137 (130 to 150) |
| `stddev(wh)` | 168 (164 to 211) | 239 | 137 (121 to 146) |
| `sum(greatest(wh, 1000))` | 207 (189 to 214) | 531 | 197 (169 to 199) |
| a value `IN` 1,000 constants | 251 (245 to 282) | 282 | 185 (183 to 190) |
| a key `IN` 2,000 constants | 405 (392 to 431) | 421 | 321 (320 to 408) |
| `COPY` of all rows | 1,726 (1,604 to 1,876) | 1,366 | 1,084 (1,006 to 1,149) |

## What stands in the way

**The bold rows are still slower than the inexact release.** An exact quotient and its sum add about 200 ns a row, where a double added almost none. In a profile, about two fifths of that were the quotient and the choice of its scale,
a quarter the split, and the rest the five calls and their sums of 128 bits. A quotient that the engine must hold, for a sort or across a subquery, is still a text.

A wrong lead: a profiler that was attached later, without `-XX:+DebugNonSafepoints`, charged `sum(wh)` with decoding texts in branches that it never took.
