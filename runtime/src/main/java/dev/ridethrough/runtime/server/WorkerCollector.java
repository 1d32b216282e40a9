package dev.ridethrough.runtime.server;

import dev.ridethrough.runtime.node.MetricFactory;
import dev.ridethrough.worker.WorkerMetrics;
import io.prometheus.metrics.model.registry.MultiCollector;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import io.prometheus.metrics.model.snapshots.Unit;
import java.util.function.Supplier;

/** Exposes {@link WorkerMetrics} to Prometheus. */
final class WorkerCollector implements MultiCollector {
  private static final MetricFactory METRICS = new MetricFactory("ridethrough_worker_");

  private final Supplier<WorkerMetrics> metricsSupplier;

  WorkerCollector(Supplier<WorkerMetrics> metricsSupplier) {
    this.metricsSupplier = metricsSupplier;
  }

  @Override
  public MetricSnapshots collect() {
    WorkerMetrics metrics = metricsSupplier.get();
    return MetricSnapshots.of(
        METRICS.createCounter("live_rows", "Rows read for open windows", metrics.liveRows()),
        METRICS.createCounter(
            "replay_rows", "Rows read again for exact results", metrics.replayRows()),
        METRICS.createCounter("backup_bytes", "Bytes sent to standbys", metrics.backupBytes()),
        METRICS.createCounter(
            "backup_cpu_seconds",
            "Event-loop time spent on backups, as primary and as standby",
            Unit.nanosToSeconds(metrics.backupNanos())),
        METRICS.createCounter(
            "checkpoint_cpu_seconds",
            "Event-loop time spent on writing, verifying and loading checkpoints",
            Unit.nanosToSeconds(metrics.checkpointNanos())),
        METRICS.createCounter(
            "busy_seconds",
            "Event-loop time spent on all work",
            Unit.nanosToSeconds(metrics.busyNanos())),
        METRICS.createCounter(
            "hedges",
            "Partitions started because their primary was silent or late",
            metrics.hedgeCount()),
        METRICS.createGauge(
            "partitions", "Partitions that this worker runs", metrics.partitionCount()),
        METRICS.createGauge(
            "protected_partitions",
            "Those of which a responsive worker has a complete backup",
            metrics.protectedPartitionCount()),
        METRICS.createGauge("state_bytes", "Memory held by those partitions", metrics.stateBytes()),
        METRICS.createGauge(
            "standby_bytes", "Memory held by backups of others", metrics.standbyBytes()));
  }
}
