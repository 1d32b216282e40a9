# The fixes after commit 00fc8218

At 00fc8218, 115 scripts showed bugs on real processes: 20 losses and wrong answers, 20 in Kafka and tables, 27 at limits, 34 in the interfaces and 14 under faults.
Each bug has a file in [bugs](bugs/README.md). This entry records how the fixes were checked, and what was not.

## Testers

Seven models tested on real processes, and wrote none of the fixes.

| part | finds |
| --- | --- |
| 00fc8218: clients and connectors | 14 |
| 00fc8218: backup, restore and upgrade | 5 |
| 00fc8218: the core, with a checker of requests and answers | 3 |
| the fixes of ingest, tokens, PostgreSQL, SQL and Python | 4, of which 2 were regressions |
| the fixes of brokers, upgrades and checkpoints | none, in 65 broker operations and 14 chains of upgrades with 14,353 windows |
| the fixes of Kafka sources, tables, sinks and the dashboard | 5, of which 2 were wrong answers, and 2 regressions |
| the fixes of replay and of a close's memory | 1 needless suspension, which is open; 2,499 exact results matched, and no approximate one occurred |

No tester has read the fixes of the tables' memory, or the second fixes that these finds caused.

## The scripts

Of the 20 scripts of losses, 19 exit with 0. The other expects the average `777`, where PostgreSQL and this release give `777.0000000000000000`; with that value it passes.
Three scripts about Flink still exit with 1, for the [differences](../docs/flink.md#what-differs) that a submission now reports.
Three more exit with 2, because their input is now refused, their sink writes only final rows, or their input no longer fills the disk.

One that sends late records to a job with many stored windows passed after its fix, but later exited with 2: its ingest got 429 at a `max_log_size` of 256 MiB. Stored windows now count towards that limit, which is the probable cause.
All 115 were rerun near the end, the earlier rounds' scripts were not. 400 seeds of the simulation with the model log then had no violation.

## Fixes that were wrong at first

- Registering a producer at its creation let short-lived producers hold a live job's windows for ever, since each hold began at the one before it.
- Moving an expression that a table's condition guards to the workers made its overflow NULL, and so an exact sum too low. One seed of the simulation showed it. [The gateway evaluates it again](bugs/table-condition-protects-nothing.md).
- A Kafka table with `valid_from` dropped an older version that came from another partition.
- The dashboard showed "Edit job" before it had read the job, and a click then opened a new job. That is the likely cause of a new browser test's failure in one of three runs.
- Two losses that remained after a fix were first written down as exclusions of the fault model. That narrowed a promise, so they are known issues.
- A restored broker's new check broke the restore of manifests, which only an older script showed.

## What the tests do not show

Many tests were written with their fixes, and were not run on the old code: those of the sink, the Kafka reader and PostgreSQL, and most of ingest's.
For those bugs, the evidence of the failure is the script.
[Changed tests](changed-tests-since-00fc8218.md) has the review of the existing tests that the fixes changed.

Not done:

- Scripts are checked against Flink's source and documentation, but not against a running Flink.
- No seeded test runs random jobs on small heaps. `SmallHeapTest` and `TableMemoryTest` have fixed cases.
- A step that exhausts the heap despite its estimate still ends the worker, and can then end the next one.
- A partition's partial result is not reserved before it is built.
- The main job was not run at 8M readings/s through a lagging producer or an outage, and neither were the two stalls with 600 workers.
- One suspected loss of a producer's hold, with requests queued in an overloaded gateway, did not repeat reliably.
- Two tasks that the Raft library runs inline, the starts of a pre-vote and of an election, still only log an exception.

## Costs

`benchmarks/run gridwell --long-window 60s` ran three times on each commit, alternately, on a 32-core VM. Five runs waited for the host's CPUs, so the figures are noisy. None had a violation.

| median and range | 00fc8218 | feb8d2ce |
| --- | --- | --- |
| readings per CPU-second | 1.53M (1.47 to 1.66M) | 1.51M (1.27 to 1.83M) |
| normal p99 | 684 ms (577 to 774) | 662 ms (594 to 686) |
| worst delay of the rack's loss | 583 ms (578 to 589) | 621 ms (569 to 763) |

The following ran on a shared machine with a load of 70 to 150 on 32 cores, so only large differences count.

| request | 00fc8218 | now |
| --- | --- | --- |
| PostgreSQL over 1M rows: `sum` | 276 ms | 234 ms |
| the same: Grafana's time buckets | 293 ms | **1,439 ms** |
| the same: `sum(wh/1000)` | 317 ms | **3,560 ms** |
| first load of a Kafka table, 900,000 JSON keys | 2.8 to 3.5 s | **4.0 to 5.5 s** |
| Arrow request of 100,000 rows with one expression | 16.8 ms | 17.5 ms |

The throughput of Kafka sources and sinks, and of joins with texts, was not timed.
