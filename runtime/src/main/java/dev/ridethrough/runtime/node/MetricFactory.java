package dev.ridethrough.runtime.node;

import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;

/** Creates Prometheus metrics without labels, whose names start with {@code prefix}. */
public record MetricFactory(String prefix) {
  public MetricSnapshot createCounter(String name, String help, Number value) {
    return CounterSnapshot.builder()
        .name(prefix + name)
        .help(help)
        .dataPoint(CounterDataPointSnapshot.builder().value(value.doubleValue()).build())
        .build();
  }

  public MetricSnapshot createGauge(String name, String help, Number value) {
    return GaugeSnapshot.builder()
        .name(prefix + name)
        .help(help)
        .dataPoint(GaugeDataPointSnapshot.builder().value(value.doubleValue()).build())
        .build();
  }
}
