# PostgreSQL queries run apart from their sessions

## Problem

All sessions of a gateway shared one process with DuckDB. A join that copies a long array into each row of a chunk passes DuckDB's memory limit inside one operator, and planning cannot be interrupted.
Either ended the process. On a real gateway, one such query ended the sessions of all 8 other clients.

## Options

Only the last was built. The others were compared on paper.

| option | verdict |
| --- | --- |
| A process for each session | 270 MB and 2 s for each of up to 100. |
| A process for each token | The memory limit would multiply with the teams, and a team's sessions would still end together. |
| A limit on the arrays that enter a join | It closes one cause, refuses queries that work, and leaves planning and native crashes. |
| `RLIMIT_DATA`, so that the allocation fails | The JVM's own allocations share the limit, and it exits when one fails. |
| The gateway restores sessions from snapshots | The relay would have to track pipelined requests, and subscriptions would need their positions too. |
| Sessions in the gateway | Their statements and subscriptions would use its heap and cores. |
| **Sessions in one child, queries in a second** | Chosen. It does not depend on the cause of the exit. |

## Design

The session process keeps settings, transactions, prepared statements and subscriptions. For a `SELECT` it sends the tokens, parameters and settings to the engine process, which compiles and runs it.
That returns finished protocol messages, so no row is decoded twice, and a large value is formatted where it can end no session.

A call that loses its process is repeated once, unless its client has passed a row. Repeats run one at a time, so the query that caused the exit cannot interrupt another one's repeat. It ends the process a second time, and then fails.

With 8 readers, 5 such queries 2 s apart and 3 kills, no session ended and no answer was wrong, but 7 of 2,441 other statements failed. The first guess was that an exiting process still accepted a repeat's connection, so a call now waits for the exit.
The same run then failed 4 of 1,247, at a load of 85, so that guess explains little. More likely, the next such query or kill hit a repeat that had waited for the restart. That was not traced.

## Cost

Old and new ran alternately on 32 shared cores, at a load average of 75 to 100, over 1M rows. The table has medians and ranges in ms.

| case | runs | before | now |
| --- | --- | --- | --- |
| `SELECT 1` | 300 | 7.8 (3.5 to 43) | 10.6 (4.4 to 59) |
| one key of the latest window | 200 | 19.4 (10.7 to 57) | 22.4 (12.7 to 61) |
| login and `SELECT 1` | 40 | 17.8 (9.7 to 56) | 23.7 (12.7 to 41) |
| `sum` of all rows | 7 | 151 (114 to 206) | 166 (137 to 212) |
| `COPY` of all rows | 7 | 1,403 (1,257 to 1,702) | 1,539 (1,142 to 1,664) |
| `SELECT *` | 7 | 1,730 (1,488 to 1,990) | 1,843 (1,618 to 2,058) |
| the first session | 1 | 2,110 | 2,550 |

The children then had 390 MB resident instead of 256 MB. A timeout or cancel takes effect up to 10 ms later.

## What remains

Another session's cursor or streamed result that has returned rows fails, since a second run may return other rows. Its session continues. Other statements wait for two restarts, which took 8 to 15 s at that load, and once 35 s with the kills. One that two different exits interrupt fails too.
