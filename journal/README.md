# Journal

One file for each [bug](#bugs), and for each design decision: the problem, every option with its numbers, and what failed. An entry describes the code and the
figures of its time, and a later one on the same subject may replace it. [The results page](../docs/results.md) has the current figures.
Older entries say *fold* both for aggregating rows and for applying a log.

## Backups and recovery

- [What a backup covers, and how a takeover uses it](recovery-model.md)
- [The backup controller](backup-controller.md)
- [Capping backups without starving them](backup-cap.md)
- [One cost model, aimed at the delay target](delay-target.md)
- [What a backup keeps, and its certificate](backup-encoding.md)
- [Backups in one pass, and increments](one-pass-backups.md)
- [What a takeover costs on a loaded worker](takeover-cost.md)
- [Profile of a restore at the long window's end](restore-profile.md)
- [A takeover whose cost follows the kept keys](summaries.md)
- [Hedged takeover and slow eviction](hedged-takeover.md)
- [Replaying a five-minute window](replay-speed.md)
- [Durable checkpoints](checkpoints.md)
- [No gap in a partition's protection](continuous-protection.md)
- [A backup that needs no key dictionary](self-contained-backups.md)
- [What backups cost](backup-cost.md)
- [Multiplying a running job's partitions](multiplying-partitions.md)
- [A backlog is read in passes that fit](backlog-passes.md)
- [Split panes](split-panes.md)
- [Finishing a takeover before the close](takeover-before-the-close.md)
- [Slow losses with string IDs, and a second pass over the backups' cost](backups-after-a-return.md)

## Merging and results

- [Mergers without backups](merge-tree.md)
- [Flow control in the merge tree](merge-flow-control.md)
- [Hedged merging](hedged-merging.md)
- [From a close to the subscriber](close-timeline.md)
- [Closing during the watermark delay](early-close.md)
- [From merged intervals to a served result](result-bounds.md)
- [The results fold and the read barrier](results-fold.md)
- [Results that outgrow a node](oversized-results.md)
- [The Kafka result sink](kafka-sink.md)
- [The dashboard](dashboard.md)
- [The gateway's operations are independent of HTTP](gateway-api.md)
- [A sink's progress is bounded in the results topic](sink-progress-in-the-log.md)
- [Merging during the watermark delay](early-merge.md)
- [Results with millions of groups](large-results.md)
- [Sharding the merge by member](sharded-merge.md)
- [The PostgreSQL protocol](postgres-protocol.md)
- [New SQL with other windows under one name](changed-windows.md)
- [A sink that writes rows](row-sink.md)
- [Kafka records what a sink's topic holds](sink-topic-content.md)
- [A compiler for PostgreSQL's queries](postgres-compiler.md)
- [The speed of exact PostgreSQL expressions](postgres-speed.md)
- [PostgreSQL queries run apart from their sessions](postgres-engine-process.md)
- [One merge for a close](one-merge-for-a-close.md)
- [From the root to the subscribers](result-delivery.md)

## Cluster

- [A deterministic fold in place of a coordinator](control-fold.md)
- [One follower for the control log, the ledger and the results](log-follower.md)
- [Placement](placement.md)
- [Failure detection](failure-detection.md)
- [Links that fail while every node looks healthy](partial-connectivity.md)
- [Messages between nodes](transport.md)
- [One scheduler and one memory pool in a worker](worker-memory.md)
- [When a step exhausts the heap](heap-exhaustion.md)
- [Gateway memory](gateway-memory.md)
- [A time to live for jobs](job-time-to-live.md)
- [Building, starting and sizing the processes](launcher.md)
- [Running 600 workers](fleet.md)
- [Stalls that only a large fleet has](fleet-stalls.md)
- [The national fleet](national-fleet.md)
- [What a lightly loaded worker costs](worker-wake-ups.md)
- [Modules and packages](modules-and-packages.md)
- [Dividing the worker's largest classes](worker-components.md)
- [Several workers in one process](worker-threads.md)
- [Behind a proxy with its defaults](proxies.md)
- [Workers ran out of heap while their memory pool had room](heap-regions.md)
- [Aligned timers, and an idle worker](aligned-timers.md)
- [The Python package and the Helm chart](python-and-helm.md)
- [Named tokens for teams](team-tokens.md)
- [600 workers on machines of uneven speed](slow-machines.md)
- [Roles on slow workers, and a shorter catch-up](slow-workers.md)
- [Fewer default partitions among many jobs](default-partitions.md)

## The log

- [Manifests](manifests.md)
- [Updating a running job](job-update.md)
- [The block store](block-store.md)
- [The Raft library, and why starved failover was slow](raft-library.md)
- [Large and long topics on a small Raft state](ordered-topics.md)
- [Voters with empty, old and corrupt disks](voter-recovery.md)
- [The broker process](broker-process.md)
- [Migrating the Kafka log of 0.1.0](log-migration.md)
- [Trimming the input gradually](log-trimming.md)
- [Kafka no longer holds the log, and an import replaces it](log-import.md)
- [Surviving two racks](two-racks.md)
- [Acknowledgements across distant racks](distant-racks.md)
- [When a block store counts as a copy](store-integrity.md)
- [Releasing the log never needs more of it](log-capacity.md)

## A user's Kafka as the log

- [The log on Kafka's clients](kafka-log.md)
- [Reading a corrupt Kafka replica](corrupt-replicas.md)
- [A Kafka broker that is slow but in sync](slow-kafka-broker.md)

## The embedded Kafka of 0.1.0

- [One sync for each append](index-sync.md)
- [Losing a rack with the active controller](controller-loss.md)
- [A broker that returns with an empty or old disk](broker-disk-rollback.md)
- [A follower that stops after a trim](stopped-replica.md)
- [A truncated segment forgets its largest timestamp](forgotten-timestamp.md)
- [A wall clock that is set back](wall-clock-steps.md)

## Ingest

- [The block format](block-format.md)
- [Closing a window in two steps](closing-windows.md)
- [From the last request to the close](one-commit-close.md)
- [The waits for a frozen gateway](ingest-waits.md)
- [Draining a backlog](append-backlog.md)
- [Where a producer's sequences start](first-sequence.md)
- [Event time that one wrong clock cannot move](wrong-clocks.md)
- [Late records and revisions](late-records.md)
- [Counting rejected records](rejection-counts.md)
- [Parsers: libraries, or our own](text-parsers.md)
- [Ambiguous input is rejected, not guessed](ambiguous-input.md)
- [Four kinds of input that were misread without a message](silent-misreads.md)
- [Decimal commas, split event times and rounding](input-shapes.md)
- [Loading files](file-ingest.md)
- [Reading a user's topic exactly once](kafka-source.md)
- [When a source partition stops holding windows](source-idleness.md)
- [A source on all gateways](distributed-source.md)
- [Avro, Protobuf and the schema registry](registry-formats.md)
- [The Java client's retries and watermark](java-client.md)
- [One gateway client](one-gateway-client.md)
- [A Kafka source allows 2 minutes of lateness by default](kafka-default-lateness.md)
- [The ledger logs watermark decisions](ledger-logs-decisions.md)
- [Overlapping loads](overlapping-loads.md)
- [Responses to repeats last until their panes are final](responses-until-final.md)
- [Schema IDs: contexts, GUIDs, rules and unknown IDs](schema-registry-without-guesses.md)
- [Input rules that depend on one record](single-record-input-rules.md)
- [A source pauses at a discontinuity](source-pauses.md)
- [A Kafka source scans a backlog before it closes windows over it](backlog-scan.md)
- [An update changes `allowed_lateness`](lateness-update.md)
- [Tables and the lookup join](tables.md)
- [Kafka tables that never diverge unseen](kafka-tables.md)

## SQL

- [SQL front end: Calcite's parser, with our own binder](sql-front-end.md)
- [Sharing aggregations between queries](shared-aggregations.md)
- [Hopping windows share slices](hopping-windows.md)
- [Window offsets and time zones](window-boundaries.md)
- [Variance and standard deviation](variance.md)
- [A plan tree, and one plan format for the coming SQL](plan-tree.md)
- [Nested aggregates, joins, percentiles and DOUBLE](composite-queries.md)
- [Cumulative windows](cumulative-windows.md)
- [Jobs as Flink SQL scripts](sql-scripts.md)
- [Blocks store only the bits in which string IDs differ](text-patterns.md)

## Verification

- [The generator and the oracle](generator.md)
- [The history checker and its faults](history-checker.md)
- [The deterministic simulation](simulation.md)
- [Defective replicas in the simulation](replica-faults.md)
- [An audit of the interface from outside](interface-audit.md)
- [The release check](release-check.md)
- [Generating the results page](results-page.md)
- [The release candidate against 9f0999b9 and the baseline](final-comparison.md)
- [The final fault check](final-fault-check.md)
- [The fixes after commit 00fc8218](fixes-after-00fc8218.md)
- [The second search after commit 00fc8218](second-search-after-00fc8218.md)
- [The outcome of the bugs of commit 00fc8218](outcome-after-00fc8218.md)
- [Changed tests, compared with 00fc8218](changed-tests-since-00fc8218.md)

## Speed

- [The baseline](baseline.md)
- [The figures of release 0.1.0](first-release-figures.md)
- [The first windows of a new cluster](cold-start.md)
- [A new job's first window](new-job.md)
- [Comparing with Flink](flink-comparison.md)
- [The fold: from blocks to per-key measures](fold-kernel.md)
- [What a reading costs in the gateway](gateway-ingest-cost.md)
- [Gaps that timing every interface showed](interface-speeds.md)
- [Many subscribers, and stalled ones](subscribers.md)
- [A draining worker's CPU](worker-cpu.md)
- [The pipeline's CPU](pipeline-cpu.md)
- [A second pass over the CPU of gateways and workers](kernel-second-pass.md)
- [The pipeline's rooflines, and three times the readings for each core](pipeline-rooflines.md)
- [Sockets on the event loop](sockets-on-the-event-loop.md)
- [Copies of a reading](copies-of-a-reading.md)
- [Grouped appends](grouped-appends.md)
- [A third pass over the aggregation, the close and JSON](kernel-third-pass.md)
- [HTTP on Netty](http-on-netty.md)
- [A worker runs only what is due](job-deadlines.md)
- [The CPU of a reading](per-reading-cost.md)
- [Text keys of varying length](text-keys.md)
- [The brokers' CPU](broker-cpu.md)
- [Compiler options that did not help](compiler-options.md)
- [Where a draining worker's CPU goes](drain-profile.md)
- [Direct request bodies, and what still limits the CPU of a reading](direct-bodies.md)
- [The fleet's tail on one machine](shared-hosts.md)
- [Why a small worker ran 85 ms for a partial of 4 ms](small-worker-cpu.md)

## Proofs

Why the cases outside [the fault model](../docs/guarantees.md#fault-model) have no fix.

- [Wrong input that equals valid input](proof-ambiguous-input.md)
- [Proof: a corrupt offset in a compacted topic without a follower cannot be detected](proof-compacted-gap.md)
- [Requests that a gateway cannot tell apart](proof-repeated-requests.md)
- [Proof: a reader cannot always detect that a schema ID was reused](proof-reused-schema-id.md)
- [Reverted brokers that no protocol can detect](proof-reverted-brokers.md)
- [Proof: a sink cannot know what Kafka has deleted](proof-sink-without-evidence.md)
- [Three cases of `late` that no watermark rule can prevent](proof-watermarks.md)

## Bugs

They have [their own directory](bugs/README.md).
