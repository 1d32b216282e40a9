# The outcome of the bugs of commit 00fc8218

This entry gives the state of every bug that was known at 00fc8218 or found since. [The first fixes](fixes-after-00fc8218.md), [the work on speed](slow-machines.md) and [the second search](second-search-after-00fc8218.md) led to 936cae88, where the third search began.
[Known issues](../docs/known-issues.md) has the trigger and the test of each open bug.

## Bugs that had a script

Of the 115 scripts, three show deliberate differences from Flink, which a submission now reports. The bugs of the others are fixed, and have files in [bugs](bugs/README.md). [The scripts](#the-scripts) has the last run.

## Bugs that the manual and the journal had recorded

### Fixed

| area | bugs |
| --- | --- |
| Kafka tables | [corrupt offsets](bugs/table-reads-truncated-topic.md), except in one case below; [stale rows and harmless gaps](bugs/table-diverges-from-topic.md); [missed deletions](bugs/table-misses-compacted-deletion.md); [reloads that filled the heap](bugs/table-reloads-fill-heap.md) |
| Kafka sources and sinks | [recreated topics, unconfirmed gaps, stale schemas and hidden contexts](bugs/kafka-defaults-that-guessed.md); [stale rows](bugs/sink-stale-rows.md); [a sink without evidence](bugs/sink-without-evidence.md) |
| input | [day numbers, added columns and earlier jobs' rules](bugs/ambiguous-input-of-earlier-jobs.md); [equal bodies](bugs/equal-bodies-acknowledged-twice.md); [unconfirmed rejections](bugs/unconfirmed-rejections.md); [delayed submissions](bugs/delayed-submission-recreated-job.md); [repeats in open windows](bugs/repeat-in-open-window.md); [the connection limit](bugs/dead-producer-at-connection-limit.md); [an update on a lagging gateway](bugs/removed-query-without-barrier.md) |
| the log | [five voters beside a bad disk](bugs/five-voters-skip-beside-bad-disk.md); [an empty founder](bugs/empty-broker-founds-cluster.md); [disks without term IDs](bugs/discarded-disk-without-term-ids.md); [swallowed exceptions](bugs/raft-library-swallows-exceptions.md); [the checkpoints' reserve](bugs/full-disk-blocks-checkpoints.md) |
| upgrades | [unconfirmed imports](bugs/unconfirmed-import-and-upgrade.md); [a cancelled job's replica](bugs/cancelled-replica-at-upgrade.md) |
| memory | [a result beside its job's state](bugs/window-beside-state-suspends-job.md); [the join's fixed limit](bugs/served-text-exceeds-estimate.md); [one query that ended all PostgreSQL sessions](postgres-engine-process.md) |
| access | [teams' topics and hosts](bugs/team-token-reached-any-topic.md); [revocations](bugs/revoked-token-over-http.md), except after an unmarked restore |
| delays | [filtered streams](bugs/filtered-stream-waited-for-all-groups.md); [one merger for all pairs](bugs/root-merged-all-hidden-keys.md); [Helm's warm-up](bugs/helm-chart-had-no-warm-up.md); [resumed workers](bugs/resumed-workers-read-backlog-first.md); [the replay limit](bugs/replay-limit-delays-revisions.md); [unfinished steps' backups](bugs/unfinished-steps-have-no-backup.md) |

### Improved, with a known issue left

[Two wrong clocks](bugs/two-clocks.md), [a gateway's index](bugs/late-windows-end-gateways.md), [small disks](bugs/small-disk-stops-checkpoints.md), [two racks without a backup](bugs/two-racks-leave-no-backup.md), [results with 2M groups and 4,000 subscribers](result-delivery.md),
[the tail with 600 workers](slow-machines.md), [a saturated disk](bugs/repair-delays-live-appends.md), [200 small jobs](default-partitions.md), and [the catch-up after an outage](bugs/congested-stores-after-outage.md).

### Tried and failed

| bug | result |
| --- | --- |
| a window that exceeds `max_log_size` | [Closing panes by size](split-panes.md) fails once the watermark is in the last pane. |
| a second rack's loss in a surge | Exempting the keys from the cap sends 28.9 MB against its 20 MB. |
| an overflow that a table's condition would exclude | [A lookup at the gateway](bugs/table-condition-protects-nothing.md) races with table writes, and would give a wrong sum. |
| a sink's needless stop | A relaxation was built and dropped, since its inputs equal those of a restore. |
| a ranking's backup size | [A prototype](one-pass-backups.md) meets the limit, but undoes the encoding in one pass. |
| single records that miss 2 s | [No rule](proof-watermarks.md#a-single-record-between-two-pauses) both loses nothing and keeps 2 s. |

### Reviewed, but no fix built

[Trimming past lost input](bugs/lost-block-stops-trimming.md); [voters that move at once](proof-reverted-brokers.md#two-voters-that-move-at-once); [the limits of three voters](bugs/two-voter-limits.md); one index entry for each batch; and a table's load that repeats.
The cases in [the fault model's table](../docs/guarantees.md#fault-model) stand, each with its proof. So does the default lateness of a Kafka source. Quotas and a rolling change of the certificate would be features.

### Not reached

- **With an expected failure:** a very old unread Kafka message; backfills that look like wrong times; a resumed Arrow load after an update; versions for windows without records; slow gateways' holds; repeats beyond 250,000 responses; one root for many groups.
- **Without a test:** a node that joins with too small a heap; a batch that neither `ingest` nor a Kafka source can split; a job with a million open windows; and the delays [under load](../docs/known-issues.md#under-load). An `OutOfMemoryError` outside a job's step still ends a worker, but no run reached one.
- **Old events whose logs were not kept:** the checker's violations of unrecorded kind, benchmark runs without a report, one window of `two-racks` that was not exact after 295 s, and failed reads in the national fleet. Those runs were not repeated.
  A false `missing_input` was in no status of three runs with 600 workers. The [late results on a slow link](bugs/push-congestion.md) did not repeat on reserved cores.
- **Never run:** Helm on a kubelet, Docker, Grafana itself, a real schema registry, a table of 100M keys, and resident memory over an hour. The main job's recovery on nearly full heaps ran at 1.5M readings/s, not 8M.

## The third search

Three models tested 936cae88 on real processes, and four more tested the fixes. None wrote a fix. The machine's load was 40 to 220 on 32 cores.

| part | finds | state |
| --- | --- | --- |
| the core: 53M rows and over 270 faults | 4: [a refused batch's retry was late, and refusals kept a job from turning live](bugs/refused-anonymous-batch-is-late.md); [a cancelled job came back](bugs/delayed-submission-recreated-job.md); [rejections counted twice](bugs/delayed-count-of-rejections.md) | fixed |
| clients and connectors | 7, of which four were wrong exact results: [a deleted row from a follower](bugs/table-loads-deleted-row-from-follower.md), [missing updated rows](bugs/table-load-lacks-updated-rows.md), [an interrupted load](bugs/interrupted-table-load-keeps-deleted-row.md), and [a JSON Schema's branch](bugs/json-schema-uses-other-branch.md). Also [equal event times](bugs/equal-times-lose-hold.md), [guarded divisions](bugs/postgres-guarded-division.md), and 413 for wide rows. | fixed; the first, and the last three, each leave a known issue |
| the operator's tools | 4: [a sink after a second restore](bugs/sink-continues-after-second-restore.md), [jobs that kept each other suspended](bugs/suspended-jobs-block-each-other.md), and two waits of the log | two fixed, each with a known issue left; the waits are open |
| the fixes | 10 regressions, of which 7 were in holds and limits of ingest or of submissions | all repaired, and their scripts pass |

The fixes also closed the open loss of a full job's refused batch, and the unmarked restore that replaced voters could undo. [One case of that restore](proof-reverted-brokers.md#a-restore-that-misses-most-of-a-grown-cluster) cannot be told from lost disks.

### Leads that stay open

- [Requests that wait in an overloaded gateway](bugs/queued-requests-lose-hold.md) were late in runs whose own client was starved. That neither shows nor rules out a fault.
- Two clocks that were 15 s ahead, of five voters with two down, once set the log's time. [The simulation](bugs/two-wrong-clocks-of-five.md) did not repeat it.
- From reading only: a 413 after an unknown attempt, followed by a split, may count records twice; two restores and a return to a former topic may escape a sink's check; and a subscriber's partial `FETCH` may return an older buffered version after a `SELECT`.
- With the new seed 20270114, three of 10,000 generated PostgreSQL statements differed. Each has an invalid constant call in a `CASE` branch, which PostgreSQL refuses and this product answers. No test or fix exists for that.

The other leads about data did not repeat, or led to fixes: a discarded disk beside restored brokers, a power loss after a compaction, a gateway paused for 11 minutes, the Java producer's first seconds, and a script's only Kafka target.

## The final check

A model that wrote no fix recorded clients' requests at fcb43ce7, in nine runs at both fault tolerances, and checked them against the promises.

| records | exact versions | approximate versions | faults with a confirmed effect |
| --- | --- | --- | --- |
| 2.6M | 19,969 | 1,094, mostly from `fixed_interval` backups | 64 kills, 40 pauses, 48 network faults, 14 power losses, 9 wrong clocks, 3 corruptions and 2 wiped disks |

No record was lost, and no value, bound or order of versions was wrong. One report about a revision was dismissed as a limit of the checker's search: all 13 versions of that window equal growing sets of whole batches.
Runs of Kafka connectors and of table joins under faults had no violation either. The machine was too loaded to check the 2 s.

**One run broke the 5 minutes:** 19 windows had no final result after 12 minutes. [Retries had filled a merger's queue](bugs/retries-fill-delivery-queue.md). The stall did not repeat, so only a unit test shows its fix.
That fix, and the second forms of three others, came after this check: a store's read size, the limit on late windows, and the count of rejections.

## The scripts

The 115 scripts ran at fcb43ce7, on a loaded machine. 110 exit with 0.

| scripts | outcome |
| --- | --- |
| three about Flink | They exit with 1, for the differences that a submission reports. |
| one with a script's local timestamps | It exits with 2, since that input is now refused. |
| one that freezes a partition's three workers | It exits with 2: in three runs, the third was also a merger, so it never reached its trigger. |
| three others | They pass after a change: PostgreSQL's digits in an average, a `max_log_size` of 512 MiB for stored windows, and a wait for the first 429 instead of a fixed free space. |

Of the 124 scripts of earlier releases, 51 ran again at that commit and 18 at ad068b49, and passed. The other 55 were not reached. [Their last whole run](second-search-after-00fc8218.md#the-scripts) was at 350c3220.

At ad068b49, directories of 312b88b, 37541fa, 9f0999b9 and 00fc8218 opened whole, with updated jobs, TLS, Kafka sources and sinks. The jobs of 312b88b were updated after the upgrade, since it has no updates.
The CLI, Java client and Python package of 00fc8218 worked with that commit, and so did `./ridethrough demo` in a fresh clone.

## The tests

- [The weakened tests](bugs/changed-fault-tests.md) were read by a model that wrote none. One case of the Kafka source is restored. 26 cannot be, mostly since their heuristics are deleted.
- [None of the six regression seeds](bugs/simulation-misses-paths.md) reaches its bug. Three of those bugs have directed tests, and the code of the others is gone.
- In CI, a missing browser, nginx or network namespace fails the run.
- `CompetingBacklogsTest`'s tightest case had [passed by its schedule](bugs/suspended-jobs-block-each-other.md), and is now an expected failure. So is [the time limit of one case](bugs/wide-close-suspends-job.md) of `WideCloseTest`. So is one case of `ResultIndexMemoryTest`: a new job gets one 429 in 30 requests, before it has turned live. That case passes without the gateways' new messages about their heaps, which change the simulation's schedule, and a further case checks the live job.
  Each of the three has passing cases beside it. Their second reader found all three weaker, above all the first: no passing case has competing jobs below 8,700 KiB, and that case was not run without the fix.
- One case of `ProducerHoldTest` now asserts "greater than" for "equal", which its second reader found slightly weaker. The second fix of [the short stalls](bugs/short-stalls-evict-busy-workers.md) still has no test.

The 13 contradictions between pages of the manual were resolved by stating what the code does, with a link to the known issue where that is less than the promise.

## Costs

[The first fixes](fixes-after-00fc8218.md#costs) and [the second search](second-search-after-00fc8218.md#costs) have their own figures. `benchmarks/run gridwell --long-window 60s --warm-up 20s` ran three times on each commit, alternately, on an otherwise idle 32-core VM.
No run had a violation. The third pair ran for 180 s instead of 120.

| runs 1 to 3 | 936cae88 | fcb43ce7 |
| --- | --- | --- |
| M readings per CPU-second | 1.13, 1.30, 1.57 | 1.34, 1.34, 1.84 |
| normal p99, ms | 595, 549, 555 | 567, 556, 543 |
| worst delay of the rack's loss, ms | 558, 540, 556 | 549, 545, 530 |

| fix | what it costs |
| --- | --- |
| PostgreSQL's engine process | 3 to 4 ms for each statement, 7 to 10% on scans, 30% on a `COPY` of 1M rows, and 140 MB for each gateway. These ran on the loaded machine. |
| suspended tokens | Teams get 401 after a marked restore, until `token confirm`. |
| equal event times | A stopped clock delays a backfill by 10 minutes instead of 10 s. |
| restores beside replaced voters | A rebooted former voter waits if another of its voters was also replaced, and is down. |
| fewer repeated reads after an outage | With brokers' links of 600 Mbit/s, ingest was current after 95 to 110 s instead of 43 to 49 s, in two runs each. [The cause is not settled](bugs/congested-stores-after-outage.md#open-needless-moves). |

The other fixes of the third search were not timed.
