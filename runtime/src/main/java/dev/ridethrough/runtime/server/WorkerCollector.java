package dev.ridethrough.runtime.server;

import dev.ridethrough.runtime.node.MetricFactory;
import dev.ridethrough.worker.WorkerMetrics;
import io.prometheus.metrics.model.registry.MultiCollector;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import io.prometheus.metrics.model.snapshots.Unit;
import java.util.List;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;

/** Exposes the sums of the {@link WorkerMetrics} of a process's workers to Prometheus. */
final class WorkerCollector implements MultiCollector {
  private static final MetricFactory METRICS = new MetricFactory("ridethrough_worker_");

  private final Supplier<List<WorkerMetrics>> metricsSupplier;

  WorkerCollector(Supplier<List<WorkerMetrics>> metricsSupplier) {
    this.metricsSupplier = metricsSupplier;
  }

  @Override
  public MetricSnapshots collect() {
    List<WorkerMetrics> metrics = metricsSupplier.get();
    return MetricSnapshots.of(
        METRICS.createCounter(
            "live_rows", "Rows read for open windows", sumValues(metrics, WorkerMetrics::liveRows)),
        METRICS.createCounter(
            "replay_rows",
            "Rows read again for exact results",
            sumValues(metrics, WorkerMetrics::replayRows)),
        METRICS.createCounter(
            "backup_bytes",
            "Bytes sent to standbys",
            sumValues(metrics, WorkerMetrics::backupBytes)),
        METRICS.createCounter(
            "backup_cpu_seconds",
            "Event-loop time spent on backups, as primary and as standby",
            Unit.nanosToSeconds(sumValues(metrics, WorkerMetrics::backupNanos))),
        METRICS.createCounter(
            "checkpoint_cpu_seconds",
            "Event-loop time spent on writing, verifying and loading checkpoints",
            Unit.nanosToSeconds(sumValues(metrics, WorkerMetrics::checkpointNanos))),
        METRICS.createCounter(
            "busy_seconds",
            "Event-loop time spent on all work",
            Unit.nanosToSeconds(sumValues(metrics, WorkerMetrics::busyNanos))),
        METRICS.createCounter(
            "hedges",
            "Partitions started because their primary was silent or late",
            sumValues(metrics, WorkerMetrics::hedgeCount)),
        METRICS.createGauge(
            "partitions",
            "Partitions that this worker runs",
            sumValues(metrics, WorkerMetrics::partitionCount)),
        METRICS.createGauge(
            "protected_partitions",
            "Those of which a responsive worker has a complete backup",
            sumValues(metrics, WorkerMetrics::protectedPartitionCount)),
        METRICS.createGauge(
            "state_bytes",
            "Memory held by those partitions",
            sumValues(metrics, WorkerMetrics::stateBytes)),
        METRICS.createGauge(
            "standby_bytes",
            "Memory held by backups of others",
            sumValues(metrics, WorkerMetrics::standbyBytes)));
  }

  private static long sumValues(List<WorkerMetrics> metrics, ToLongFunction<WorkerMetrics> metric) {
    return metrics.stream().mapToLong(metric).sum();
  }
}
