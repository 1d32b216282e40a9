package dev.ridethrough.runtime.node;

import dev.ridethrough.core.worker.WorkerMetrics;
import io.prometheus.metrics.model.registry.MultiCollector;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import io.prometheus.metrics.model.snapshots.Unit;
import java.util.function.Supplier;

/** Exposes {@link WorkerMetrics} to Prometheus. */
final class WorkerCollector implements MultiCollector {
  private static final String PREFIX = "ridethrough_worker_";

  private final Supplier<WorkerMetrics> metricsSupplier;

  WorkerCollector(Supplier<WorkerMetrics> metricsSupplier) {
    this.metricsSupplier = metricsSupplier;
  }

  @Override
  public MetricSnapshots collect() {
    WorkerMetrics metrics = metricsSupplier.get();
    return MetricSnapshots.of(
        createCounter("live_rows", "Rows read for open windows", metrics.liveRows()),
        createCounter("replay_rows", "Rows read again for exact results", metrics.replayRows()),
        createCounter("backup_bytes", "Bytes sent to standbys", metrics.backupBytes()),
        createCounter(
            "backup_cpu_seconds",
            "Event-loop time spent on backups, as primary and as standby",
            Unit.nanosToSeconds(metrics.backupNanos())),
        createCounter(
            "busy_seconds",
            "Event-loop time spent on all work",
            Unit.nanosToSeconds(metrics.busyNanos())),
        createCounter(
            "hedges",
            "Partitions started because their primary was silent or late",
            metrics.hedgeCount()),
        createGauge("partitions", "Partitions that this worker runs", metrics.partitionCount()),
        createGauge("state_bytes", "Memory held by those partitions", metrics.stateBytes()),
        createGauge("standby_bytes", "Memory held by backups of others", metrics.standbyBytes()));
  }

  private static MetricSnapshot createCounter(String name, String help, double value) {
    return CounterSnapshot.builder()
        .name(PREFIX + name)
        .help(help)
        .dataPoint(CounterDataPointSnapshot.builder().value(value).build())
        .build();
  }

  private static MetricSnapshot createGauge(String name, String help, double value) {
    return GaugeSnapshot.builder()
        .name(PREFIX + name)
        .help(help)
        .dataPoint(GaugeDataPointSnapshot.builder().value(value).build())
        .build();
  }
}
