# Journal

One file for each design decision: the problem, every option with its numbers, and what failed.
Figures here are as measured at the time; the current ones are in [docs/](../docs/benchmarks.md).

## Recovery

- [What a backup covers, and how a takeover uses it](recovery-model.md)
- [The backup controller](backup-controller.md)
- [Capping backups without starving them](backup-cap.md)
- [What a takeover costs on a loaded worker](takeover-cost.md)
- [What a backup keeps, and its certificate](backup-encoding.md)
- [From merged intervals to a served result](result-bounds.md)
- [Mergers without backups](merge-tree.md)
- [Flow control in the merge tree](merge-flow-control.md)

## Cluster

- [A deterministic fold in place of a coordinator](control-fold.md)
- [Placement](placement.md)
- [Failure detection](failure-detection.md)
- [Links that fail while every node looks healthy](partial-connectivity.md)
- [Messages between nodes](transport.md)
- [The log on Kafka's clients](kafka-log.md)
- [One sync for each append](index-sync.md)
- [Losing a rack with the active controller](controller-loss.md)
- [Trimming the input gradually](log-trimming.md)
- [A broker that returns with an empty or old disk](broker-disk-rollback.md)
- [A follower that stops after a trim](stopped-replica.md)
- [A truncated segment forgets its largest timestamp](forgotten-timestamp.md)
- [Building, starting and sizing the processes](launcher.md)
- [Running 600 workers](fleet.md)

## Ingest

- [The block format](block-format.md)
- [Closing a window in two steps](closing-windows.md)
- [Draining a backlog](append-backlog.md)
- [Where a producer's sequences start](first-sequence.md)
- [Event time that one wrong clock cannot move](wrong-clocks.md)
- [Parsers: libraries, or our own](text-parsers.md)
- [Ambiguous input is rejected, not guessed](ambiguous-input.md)
- [Loading files](file-ingest.md)
- [Reading a user's topic exactly once](kafka-source.md)
- [The Java client's retries and watermark](java-client.md)

## SQL and results

- [SQL front end: Calcite's parser, with our own binder](sql-front-end.md)
- [Sharing aggregations between queries](shared-aggregations.md)
- [The results fold and the read barrier](results-fold.md)
- [Results that outgrow a node](oversized-results.md)
- [The Kafka result sink](kafka-sink.md)
- [The dashboard](dashboard.md)

## Verification

- [The generator and the oracle](generator.md)
- [The history checker and its faults](history-checker.md)
- [The deterministic simulation](simulation.md)
- [An audit of the interface from outside](interface-audit.md)
- [The release check](release-check.md)

## Speed and other topics

- [The baseline](baseline.md)
- [The first windows of a new cluster](cold-start.md)
- [A new job's first window](new-job.md)
- [Replaying a five-minute window](replay-speed.md)
- [Comparing with Flink](flink-comparison.md)
- [The fold: from blocks to per-key measures](fold-kernel.md)
- [What a reading costs in the gateway](gateway-ingest-cost.md)
- [Gaps that timing every interface showed](interface-speeds.md)
- [A draining worker's CPU](worker-cpu.md)
- [The pipeline's CPU](pipeline-cpu.md)
- [A wall clock that is set back](wall-clock-steps.md)
