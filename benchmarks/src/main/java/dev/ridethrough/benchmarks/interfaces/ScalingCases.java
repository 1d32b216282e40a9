package dev.ridethrough.benchmarks.interfaces;

import dev.ridethrough.benchmarks.support.Tasks;
import dev.ridethrough.generator.BatchFormat;
import dev.ridethrough.generator.Population;
import dev.ridethrough.generator.ReadingSchema;
import dev.ridethrough.verification.Waits;
import dev.ridethrough.verification.cluster.LocalCluster;
import dev.ridethrough.verification.cluster.Role;
import dev.ridethrough.verification.run.Testbed;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Compares a base job with jobs that have ten times the meters, the groups or the queries. */
record ScalingCases(LocalCluster cluster, CaseReport report) {
  private static final long SPAN_MILLIS = 200_000;
  private static final int METER_COUNT = 500_000;
  private static final int FEEDER_COUNT = 3_000;
  private static final int DISTRICT_COUNT = 100;

  void measureScaling() {
    List<Long> oneWindow = List.of(SPAN_MILLIS);
    List<Long> manyWindows =
        LongStream.rangeClosed(2, 20)
            .map(panes -> panes * CheckedJob.SHORT_WINDOW_MILLIS)
            .boxed()
            .toList();
    measureJob("scaling_base", 1, 1, oneWindow);
    measureJob("scaling_10x_meters", 10, 1, oneWindow);
    measureJob("scaling_10x_groups", 1, 10, oneWindow);
    measureJob("scaling_10x_queries", 1, 1, manyWindows);
  }

  /** Every meter reports once in 10 s on average, so the readings grow with the meters. */
  private void measureJob(
      String name, int meterFactor, int groupFactor, List<Long> longWindowsMillis) {
    Population population =
        new Population(
            1,
            meterFactor * METER_COUNT,
            groupFactor * FEEDER_COUNT,
            groupFactor * DISTRICT_COUNT,
            ReadingSchema.INTEGER_IDS,
            15);
    InputSize size = new InputSize(population, 20_000, meterFactor, 400, SPAN_MILLIS);
    try (CheckedJob job =
        new CheckedJob(
            cluster, size, CheckedJob.BACKFILL_START_MILLIS, longWindowsMillis, Map.of())) {
      AtomicLong peakBytes = new AtomicLong();
      Runnable load =
          () -> {
            CompletableFuture<Void> sender =
                Tasks.startTask(() -> job.postBatches(BatchFormat.ARROW, 16));
            Waits.waitUntil(
                "the end of the load",
                Testbed.RECOVERY_TIMEOUT,
                () -> {
                  peakBytes.accumulateAndGet(sumStateBytes(), Math::max);
                  return sender.isDone();
                });
            sender.join();
          };
      Map<String, Long> figures = new InputCases(cluster, report).measureLoad(job, load);
      figures.put("peak_state_kib", peakBytes.get() >> 10);
      report.addCase(name, figures);
    }
  }

  /** Returns the workers' own count of the bytes in their partitions and standby copies. */
  private long sumStateBytes() {
    return cluster.listNodes(Role.WORKER).stream()
        .map(worker -> cluster.getClient(worker).fetchMetrics())
        .flatMap(
            metrics ->
                Stream.of("state", "standby")
                    .map(
                        name ->
                            Objects.requireNonNull(
                                metrics.get("ridethrough_worker_" + name + "_bytes"))))
        .mapToLong(Double::longValue)
        .sum();
  }
}
