# The second search after commit 00fc8218

[The first fixes](fixes-after-00fc8218.md) and [the work on speed](slow-machines.md) led to 350c3220. This entry records the next search for bugs, at the limits and in that new code. Each bug has a file in [bugs](bugs/README.md).

## Testers

Seven models tested on real processes, and wrote none of the fixes. The machine's load was 70 to 180 on 32 cores, so none checked the 2 s promise.

| part | finds |
| --- | --- |
| 350c3220: the core, with a checker of requests and answers | None, in 73.4M records, 335 faults with a confirmed effect, 29,473 exact versions and 1,216 approximate ones |
| 350c3220: clients and connectors | 4: two wrong results from Python's `load_table`, a Kafka table that went stale unseen, and two faults of PostgreSQL expressions that the speed work had caused |
| 350c3220: the operator's tools | 2: a loss after an upgrade through 00fc8218, and a revoked token that returned |
| 350c3220: the limits | 5: valid input ended workers or gateways, or suspended a small job. 00fc8218 has all five. |
| the fixes of the workers | 3 needless suspensions, of which one was a regression |
| the fixes of the log and of ingest | 4, of which one was a regression that could stop a running cluster |
| the fixes of gateways, connectors and PostgreSQL | 4: two regressions of the fix of `AND` and `OR`, wide records that still ended gateways, and a slower sparse backfill |

Only one find of the first four testers came from the speed work. [Three runs with 600 workers](slow-machines.md#the-outages-again) showed two more regressions of the fixes, and [a comparison with Flink](bugs/unreported-flink-differences.md) seven unreported differences.

The core's tester had no proof that a result came from the early merge, a self-contained backup or an omitted value. Packet delay and reordering did not run. No tester has read the second fixes that the last three caused.

## The scripts

The 124 scripts of earlier releases ran at 350c3220, and none exited with 1. Twelve exited with 2. Ten of those passed at 826f9134, nine of them with these changes:

| scripts | change |
| --- | --- |
| seven that add a column in an update | They list it in `source.optional_columns`. |
| two that start one broker | They run `log create` first. |
| one that upgrades Kafka from protocol 2.7 | None is possible, since a source now needs Kafka 3.1. |
| `overload/late-backlog-never-drains` | It needs idle cores, and was not run again. |

Of the 54 scripts about Kafka, tables and interfaces, 50 passed. The other four are those about Flink that [the first entry](fixes-after-00fc8218.md#the-scripts) explains.

## Changed tests

The fixes' testers were also the second readers. They found six changes weaker, and the authors then restored cases in all six, without a third reading. Two remain weaker on purpose:

- `ProducerProgressTest`: a producer of single records closes a window one record later, and 10.4 s after a stall. [No rule](proof-watermarks.md#a-single-record-between-two-pauses) both loses nothing and keeps 2 s. At intervals of 1.4 s, the latest close went from 2.0 to 3.3 s. An expected failure keeps the 2 s.
- `PartialRestoreTest`: copies that were taken one after another restore only with their marker.

`BodyReaderTest` now has a pool of 1 GiB instead of 1 MiB for its large body, and had no second reader.

## Not fixed

| tried | result |
| --- | --- |
| late results after a power loss, with 600 workers | Four causes are fixed in the simulation, but the fleet still took 17 and 40 s. |
| a second rack's loss in a surge | Exempting the keys from the cap fixes it, but sends 28.9 MB against the cap's 20 MB. |
| two voters that move at once | No safe automatic rule was found. |

Not attempted: the anonymous retry that a full job lets be overtaken; trimming past lost input; panes that close by the log's size; one index entry for each batch; versions for windows without records; several roots for many groups; a PostgreSQL process for each session; asyncpg's lists; and the main job at 8M readings/s on heaps that it fills to 70%.
A backup that lacks the marker is not protected against brokers that have replaced all its voters.

## Costs

Each bug's file has its fix's cost, or says that it was not timed. Most were timed on the loaded machine, so only large differences show.

`benchmarks/run gridwell --long-window 60s --warm-up 20s` ran three times on each commit, alternately, on an otherwise idle 32-core VM. No run had a violation, and no difference exceeds the noise.
The slower growth of large columns, which fixed the wide records, came after 75c9c7f2 and was not timed.

| runs 1 to 3 | 350c3220 | 75c9c7f2 |
| --- | --- | --- |
| M readings per CPU-second | 1.62, 1.31, 1.28 | 1.31, 1.36, 1.38 |
| normal p99, ms | 573, 562, 563 | 573, 578, 572 |
| worst delay of the rack's loss, ms | 545, 537, 541 | 533, 539, 538 |
