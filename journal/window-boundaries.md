# Window offsets and time zones

A utility bills by the local day. Windows were multiples of the slide, and about 25 classes added or divided by the size, the slide or the pane size.

## Where the zone's rules come from

| option | verdict |
| --- | --- |
| Each node asks its JDK | Two JDKs with different data would put one row into different windows, and both results would be `exact`. |
| Refuse nodes whose data version differs | A JDK update would then need a full stop, and would still move the boundaries of stored results. |
| List the boundaries in the plan | Kilobytes for each century, and no use to `EXTRACT`. |
| **Store the zone's transitions and annual rules in the plan** | `ZoneRules.of` rebuilds them without the database. A job does not learn of a later change in the law. |

The zone is a setting of the query, as `table.local-time-zone` is of a Flink session, so `EXTRACT` and literals agree with the windows.
Reusing `source.time_zone` would have moved the daily windows of existing jobs.

## What a boundary is

Code identifies a window by its end and a backup's slice by its last window, so boundaries must be strictly increasing.

| rule | fault |
| --- | --- |
| Every instant whose local time is on the grid | Havana repeats midnight, which gives a day of one hour. Santiago skips it, which gives one of 47 hours. |
| `ZonedDateTime.of` for each local time on the grid | Hourly windows get one of two hours and one empty one. Samoa's skipped day is empty too. |
| **The same, with each clock change taken modulo the slide** | None found. A change is then shorter than a slice. |

Days agree with `LocalDate.atStartOfDay` around every change of every zone from 1970 to 2040 (`WindowSpecTest`).

## Panes

The first design kept equal panes, of the greatest common divisor of slides, offsets and zone offsets. Panes are sealed only at a window's end, and each open one
has its own sums. So a day in Berlin would keep 24 sums for each key, one in Kathmandu 96, and a day with an offset of one second 86,400. It was not built.

Panes are equal where all boundaries are on the grid of the slides, which covers every earlier job, and local days beside windows of seconds or minutes. Otherwise a pane
runs from one boundary of any query to the next. The pane size then only feeds the estimates of the backup controller.

## Tests

One simulated job in ten is a backfill of several days across a clock change, checked against `java.time`; one other query in eight has an offset. In the first 4,000 seeds
three failed, all in the harness: a stray row at the current time opened a daily window that closes after the simulation's deadline. Such jobs no longer draw those rows.

## Cost

`ridethrough ingest --close-windows` of a year of quarter-hourly CSV readings, on a default local cluster at 44c5cdd on an 8-core VM. Three rounds of all jobs in turn; the first round's
counts, sums, deviations and boundaries were checked with Python's `zoneinfo` and integers.

| job | 140,544 rows, s | 10.5M rows, s | there, gateway CPU, s | worker CPU, s |
| --- | --- | --- | --- | --- |
| UTC days | 3.1 to 3.6 | 12.2 to 15.3 | 4.7 to 5.4 | 3.0 to 4.6 |
| days in Berlin | 3.1 to 3.2 | 11.5 to 12.6 | 4.7 to 5.2 | 2.9 to 3.8 |
| the same with `STDDEV` and `VAR_POP` | 3.0 to 3.5 | 11.1 to 12.4 | 4.4 to 5.0 | 3.2 to 4.2 |
| `EXTRACT` of each row, in UTC | 2.7 to 3.8 | 11.9 to 14.4 | 5.5 to 5.9 | 3.2 to 4.0 |
| the same in Berlin | 2.9 to 3.9 | 12.9 to 14.0 | 6.3 to 6.7 | 3.4 to 4.3 |
| days in four zones beside UTC hours | 5.3 to 7.9 | 18.2 to 21.3 | 7.6 to 9.7 | 34.5 to 38.4 |

The last job has five queries and about 27 times the panes. Its cost was not profiled.
