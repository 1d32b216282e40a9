# An audit of the interface from outside

## Problem

The project's tests were written with the engine, mostly on Gridwell's schema and generator. This audit took the
interface sentence by sentence, with a throwaway Python client and oracle written before any source was read, and then
followed the manual as a new user. The machine was shared and overloaded (load average 34 to 106), so the delays below
tell seconds from tens of seconds, and no more.

## What was checked

| area | assertions in one run | cases |
| --- | --- | --- |
| Ingest, closing and results | 377 | 200, 201, 400, 404, 409, 413, 415 and 422; three text formats; string, decimal and extreme keys; seven schemas; sequences from 0, 1 and 977; gaps, holds and timeouts; paging over 2,500 windows; filters; stream resumption; deletion and resubmission; about 30 jobs at once |
| HTTP and input edge cases | 103 | keep-alive after errors, exactly 64 MiB, chunked bodies, odd producer IDs, Arrow from pyarrow, 150,000 groups, windows of 7 s beside 10 s and 1 h, retention |
| Cases reported for other engines | 30 | 429, sums beyond 64 bits, a wrong clock, a producer with a backlog, a stalled subscriber |
| Outages | 511, and 85 with one rack and one broker | both gateways paused or killed, two brokers paused, a stale gateway, all workers killed and their directories deleted, `cluster stop` with paused nodes and a restart |
| Recovery with replay at 500 to 1,500 records/s | 11 to 781 in each of 18 runs | a worker or a rack killed or paused at 10% to 100% of a long window, in the first and second window, once and twice, live and backfill; seven value distributions; `full`, `none` and a budget of 0 |

Every version that a subscriber received in the recovery runs was held to the oracle and to each rule for bounds. No
value and no bound was wrong, and every window with records became exact. Two runs failed through the client's own
mistakes: a producer left idle past its timeout, and a window expected to close within the watermark delay.

From a clean clone and from the archive, these ran as documented: the demo with and without rack kills, the README's job,
a new job written from `docs/` with a Kafka sink, both HTTP examples, the three foreground roles, and `cluster join` and
`cluster restart` with credentials. Not run: the Kafka source, the Java client, the dashboard, Docker, and the long
verification and benchmark commands.

## Fixed

| finding | cause | change |
| --- | --- | --- |
| Input stopped at 10% of a window, and 12 of 20 rankings were unavailable until replay. | Rounding steps assumed that input goes on at a quarter of its rate. | Steps follow from the rows so far. No group was unavailable in the same run. |
| In that backfill the approximate result took 7.1 s, about one pane of limited replay. | The controller counted on the event time left in the window, but one request can close it. | A backfill with a replay limit has no spare time, and omits no keys. The same run took 1.1 to 1.4 s. |
| A job with only 5-minute windows ignored its replay limit. | Its one open pane was read again as live work, which was fast enough to need no checkpoint. | A pane over 10 s is checkpointed as if the limit applied. Shorter panes are not, so that short windows stay exact. |
| With `max_log_size: 1MiB`, ingest still answered 429 90 s after the window had closed. | Trimming never frees a partition's newest segment. | A size below two segments for each log partition is refused at submission. |
| First requests in reverse order were late. | The 1 s wait for earlier sequences ran from the first answer. | [It starts again](first-sequence.md) with each lower answer. |
| One record in the next 5-minute window could not close a backfill's window. | A lone record counted only within 1 minute. | [The longest window is added](wrong-clocks.md). |
| A sequence taken from a nanosecond clock got 400. | A limit of 18 digits. | Any sequence below 2^63 - 1. |
| A gzip body and an HTTP/1.0 request were reported as a malformed URL. | One message for all parser errors. | 415 and 505, each with its cause. |

## Not changed

| finding | why |
| --- | --- |
| A lone last record closes a backfill's window only after `producer_timeout`, and never if it is further ahead than above. | It cannot be told from a wrong clock. Two records, `Producer-Watermark` or `POST /watermark` close it. |
| A first request that reaches the gateways over 1 s after a later one can still be late; it happened with 30 jobs at once. | It cannot be told from a producer that starts higher. |
| A producer also times out while no record arrives, as long as ingest is available. | Otherwise a live job's only producer would hold its last window for good. |
| Grouped sums of small values are exact at once after a failure, never approximate. | Rounding them saves no bytes. |
| A backfill partition without any backup is read again with no replay limit. | It is that partition's live work. |
| Event times before 1970 are `invalid`, spaces around an unquoted CSV field are removed, and a column named `at` needs quotes. | Each is documented, or has an error that names the correction. |
| A wrong method gets 404, and a job file is accepted under any content type. | Nothing is lost or misread. |
| Ctrl-C while the demo restarts a rack prints that a node failed to start. | The demo still stops everything and deletes its data. |

Three limits in the manual cost availability under the defaults, though no data. They were read, not tested: a job whose keys
exceed the heap can end each worker in turn, with every other job on it; a broken link between two workers is not
detected; and neither is a worker that reads the control topic but not its input.
