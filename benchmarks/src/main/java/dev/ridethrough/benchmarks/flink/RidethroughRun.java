package dev.ridethrough.benchmarks.flink;

import static dev.ridethrough.benchmarks.flink.BaselineReadings.PARTITION_COUNT;
import static dev.ridethrough.benchmarks.flink.ComparisonOptions.BACKFILL_START_MILLIS;
import static dev.ridethrough.benchmarks.flink.ComparisonOptions.GRIDWELL_SHAPE;

import dev.ridethrough.benchmarks.support.BatchSender;
import dev.ridethrough.benchmarks.support.ProcessUsage;
import dev.ridethrough.benchmarks.support.ResultRecorder;
import dev.ridethrough.benchmarks.support.Tasks;
import dev.ridethrough.generator.BatchFormat;
import dev.ridethrough.generator.ReadingBatch;
import dev.ridethrough.generator.ReadingSchema;
import dev.ridethrough.verification.Waits;
import dev.ridethrough.verification.cluster.LocalCluster;
import dev.ridethrough.verification.cluster.Node;
import dev.ridethrough.verification.cluster.Role;
import dev.ridethrough.verification.history.WindowTiming;
import dev.ridethrough.verification.http.ApiClient;
import dev.ridethrough.verification.job.JobOptions;
import dev.ridethrough.verification.job.JobShape;
import dev.ridethrough.verification.job.Query;
import dev.ridethrough.verification.oracle.ExpectedResult;
import dev.ridethrough.verification.oracle.ExpectedRow;
import dev.ridethrough.verification.run.JobStatus;
import dev.ridethrough.verification.run.Progress;
import dev.ridethrough.verification.run.Testbed;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongUnaryOperator;

/** One run of the Gridwell job on a new Ridethrough cluster, with the default adaptive backups. */
final class RidethroughRun implements EngineRun {
  private static final String JOB_NAME = "gridwell";
  private static final int IN_FLIGHT_COUNT = 48;
  private static final int BACKFILL_BATCH_MILLIS = 200;
  private static final int LIVE_BATCH_MILLIS = 40;

  /** The warm-up is the end of the long window that precedes the measured readings. */
  private static final long WARM_UP_START_MILLIS =
      BACKFILL_START_MILLIS - BaselineReadings.PERIOD_MILLIS;

  /** These have 2.4 billion readings. Flink's job folds over 3 billion before it is measured. */
  private static final int WARM_UP_DRAIN_COUNT = 4;

  private record Drain(double cpuSeconds, long durationMillis) {}

  private final ComparisonOptions options;
  private final BaselineReadings readings;
  private final ExpectedAnswers expected;
  private final LocalCluster cluster;
  private final List<Node> workers;

  RidethroughRun(
      ComparisonOptions options,
      BaselineReadings readings,
      ExpectedAnswers expected,
      VersusFlinkCommand.Comparison comparison) {
    this.options = options;
    this.readings = readings;
    this.expected = expected;
    // Four processes with two threads each fill 8 CPUs, as Flink's four TaskManagers with two slots
    // do. They are stopped during the fill, which must not count as a failure.
    cluster =
        comparison == VersusFlinkCommand.Comparison.WORKER_CPU
            ? options.startCluster(
                4,
                List.of(
                    "--worker-threads=2",
                    "--worker-java-options=-Dridethrough.min-failure-timeout=10m"))
            : options.startCluster(4, List.of());
    workers = cluster.listNodes(Role.WORKER);
  }

  /**
   * Measures the last drain. The others are the warm-up at saturation that Flink's job has before
   * it is measured, and the first two are reported as details.
   */
  @Override
  public Measurement measureDrain() {
    long windowMillis = GRIDWELL_SHAPE.longWindowMillis();
    long endMillis = BACKFILL_START_MILLIS + (WARM_UP_DRAIN_COUNT + 1) * windowMillis;
    long readingCount = readings.countReadings(windowMillis);
    try (ResultRecorder results = submitJob(GRIDWELL_SHAPE)) {
      runWarmUp(results, BatchFormat.ARROW);
      List<Drain> warmUpDrains = new ArrayList<>();
      for (int index = 0; index < WARM_UP_DRAIN_COUNT; index++) {
        warmUpDrains.add(drainWindow(results, BACKFILL_START_MILLIS + index * windowMillis));
      }
      long firstBackupBytes = sumWorkerMetric("backup_bytes");
      Drain drain = drainWindow(results, endMillis - windowMillis);
      Map<String, Long> details =
          Map.of(
              "first_drain_readings_per_cpu_second",
              Math.round(readingCount / warmUpDrains.get(0).cpuSeconds()),
              "second_drain_readings_per_cpu_second",
              Math.round(readingCount / warmUpDrains.get(1).cpuSeconds()),
              "readings_per_second",
              1000 * readingCount / drain.durationMillis(),
              "backup_bytes",
              sumWorkerMetric("backup_bytes") - firstBackupBytes,
              "recovery_count",
              (long) cluster.getGateway(0).getJobStatus(JOB_NAME).required("recoveries").size(),
              "replayed_row_count",
              sumWorkerMetric("replay_rows"));
      checkResults(results, GRIDWELL_SHAPE, WARM_UP_START_MILLIS, endMillis);
      return createMeasurement(
          Math.round(readingCount / drain.cpuSeconds()), results, endMillis, details);
    }
  }

  @Override
  public Measurement measureJson() {
    long endMillis = BACKFILL_START_MILLIS + BaselineReadings.PERIOD_MILLIS;
    List<Node> gateways = cluster.listNodes(Role.GATEWAY);
    try (ResultRecorder results = submitJob(GRIDWELL_SHAPE)) {
      options.confineHarness();
      runWarmUp(results, BatchFormat.NDJSON);
      double firstWorkerSeconds = ProcessUsage.sumCpuSeconds(workers);
      double firstGatewaySeconds = ProcessUsage.sumCpuSeconds(gateways);
      long startedAtMillis = System.currentTimeMillis();
      sendBackfill(BatchFormat.NDJSON, BACKFILL_START_MILLIS, endMillis, _ -> 0);
      results.waitForExactResults(BACKFILL_START_MILLIS, endMillis);
      double workerSeconds = ProcessUsage.sumCpuSeconds(workers) - firstWorkerSeconds;
      double gatewaySeconds = ProcessUsage.sumCpuSeconds(gateways) - firstGatewaySeconds;
      long readingCount = readings.countReadings(endMillis - BACKFILL_START_MILLIS);
      Map<String, Long> details =
          Map.of(
              "readings_per_second",
                  1000 * readingCount / (System.currentTimeMillis() - startedAtMillis),
              "gateway_ns_per_reading", Math.round(1e9 * gatewaySeconds / readingCount),
              "worker_ns_per_reading", Math.round(1e9 * workerSeconds / readingCount));
      checkResults(results, GRIDWELL_SHAPE, WARM_UP_START_MILLIS, endMillis);
      return createMeasurement(
          Math.round(readingCount / (workerSeconds + gatewaySeconds)), results, endMillis, details);
    }
  }

  /** A window counts as served once none of its groups is unavailable. */
  @Override
  public Measurement measureRecovery() {
    JobShape shape = options.getLiveShape();
    try (ResultRecorder results = submitJob(shape)) {
      options.confineHarness();
      LossSchedule schedule = LossSchedule.chooseSchedule(options);
      CompletableFuture<Void> load =
          Tasks.startTask(
              () ->
                  sendReadings(
                      BatchFormat.ARROW,
                      schedule.startMillis(),
                      schedule.getLoadEndMillis(),
                      LIVE_BATCH_MILLIS,
                      LongUnaryOperator.identity()));
      Waits.sleepUntil(schedule.getKillMillis());
      ProcessHandle.of(workers.getFirst().pid()).orElseThrow().destroyForcibly();
      load.join();
      long endMillis = schedule.getLastWindowEndMillis();
      results.waitForExactResults(schedule.startMillis(), endMillis);
      checkResults(results, shape, schedule.startMillis(), endMillis);
      List<WindowTiming> timings = results.getHistory().listTimings();
      List<WindowTiming> afterLoss =
          timings.stream()
              .filter(timing -> timing.endMillis() >= schedule.lossWindowEndMillis())
              .toList();
      List<WindowTiming> beforeLoss =
          timings.stream()
              .filter(timing -> timing.endMillis() == schedule.getNormalWindowEndMillis())
              .toList();
      List<WindowTiming> shortAfterLoss =
          afterLoss.stream()
              .filter(timing -> timing.query().windowMillis() == shape.shortWindowMillis())
              .toList();
      Map<String, Long> details =
          Map.of(
              "normal_delay_ms", findMaxDelayMillis(beforeLoss, WindowTiming::usableAtMillis),
              "short_window_delay_max_ms",
                  findMaxDelayMillis(shortAfterLoss, WindowTiming::usableAtMillis),
              "exact_delay_max_ms", findMaxDelayMillis(afterLoss, WindowTiming::exactAtMillis),
              "approximate_window_count",
                  afterLoss.stream().filter(WindowTiming::hadApproximateVersion).count());
      return createMeasurement(
          findMaxDelayMillis(afterLoss, WindowTiming::usableAtMillis), results, endMillis, details);
    }
  }

  @Override
  public void close() {
    cluster.close();
  }

  /** The log has one Kafka partition for each worker, as Flink's topic has one for each subtask. */
  private ResultRecorder submitJob(JobShape shape) {
    JobOptions job = new JobOptions();
    job.longWindow = Duration.ofMillis(shape.longWindowMillis());
    job.settings.put(
        "source.log_partitions",
        Integer.toString(workers.stream().mapToInt(Node::threadCount).sum()));
    job.settings.put("source.watermark_delay", ComparisonOptions.WATERMARK_DELAY_MILLIS + "ms");
    ApiClient gateway = cluster.getGateway(0);
    gateway.submitJob(job.formatYaml(JOB_NAME, ReadingSchema.INTEGER_IDS)).requireStatus(201);
    Waits.waitUntil(
        "placement of job=" + JOB_NAME,
        Testbed.RECOVERY_TIMEOUT,
        () -> new JobStatus(gateway.getJobStatus(JOB_NAME)).isSettled(workers));
    return new ResultRecorder(gateway, JOB_NAME, shape.listQueries());
  }

  /** Stops the workers while the log is filled with one long window, and then resumes them. */
  private Drain drainWindow(ResultRecorder results, long startMillis) {
    long endMillis = startMillis + GRIDWELL_SHAPE.longWindowMillis();
    options.releaseHarness();
    cluster.pauseNodes(workers);
    sendBackfill(BatchFormat.ARROW, startMillis, endMillis, _ -> 0);
    options.confineHarness();
    double firstCpuSeconds = ProcessUsage.sumCpuSeconds(workers);
    long resumedAtMillis = System.currentTimeMillis();
    cluster.resumeNodes(workers);
    results.waitForExactResults(startMillis, endMillis);
    return new Drain(
        ProcessUsage.sumCpuSeconds(workers) - firstCpuSeconds,
        System.currentTimeMillis() - resumedAtMillis);
  }

  /** Spreads one period of the readings over the warm-up time. */
  private void runWarmUp(ResultRecorder results, BatchFormat format) {
    long nowMillis = System.currentTimeMillis();
    sendBackfill(
        format,
        WARM_UP_START_MILLIS,
        BACKFILL_START_MILLIS,
        eventMillis ->
            nowMillis
                + (eventMillis - WARM_UP_START_MILLIS)
                    * options.warmUp.toMillis()
                    / BaselineReadings.PERIOD_MILLIS);
    results.waitForExactResults(WARM_UP_START_MILLIS, BACKFILL_START_MILLIS);
    Progress.printLine("the warm-up has ended");
  }

  private void sendBackfill(
      BatchFormat format, long startMillis, long endMillis, LongUnaryOperator dueMillis) {
    sendReadings(format, startMillis, endMillis, BACKFILL_BATCH_MILLIS, dueMillis);
    cluster.getGateway(0).postWatermark(JOB_NAME, endMillis).requireStatus(200);
  }

  /** {@code dueMillis} maps an event time to the clock time at which it may be sent. */
  private void sendReadings(
      BatchFormat format,
      long startMillis,
      long endMillis,
      int batchMillis,
      LongUnaryOperator dueMillis) {
    ThreadLocal<ReadingBatch> batches = ThreadLocal.withInitial(ReadingBatch::new);
    new BatchSender(cluster, JOB_NAME, format, IN_FLIGHT_COUNT)
        .sendBatches(
            (int) ((endMillis - startMillis) / batchMillis * PARTITION_COUNT),
            sequence -> {
              long batchStartMillis =
                  startMillis + (long) (sequence / PARTITION_COUNT) * batchMillis;
              readings.fillBatch(
                  sequence % PARTITION_COUNT, batchStartMillis, batchMillis, batches.get());
              byte[] body = format.encodeBatch(batches.get(), ReadingSchema.INTEGER_IDS);
              Waits.sleepUntil(dueMillis.applyAsLong(batchStartMillis + batchMillis));
              return body;
            });
  }

  private long sumWorkerMetric(String name) {
    return Math.round(
        workers.stream()
            .mapToDouble(
                worker ->
                    cluster.getClient(worker).sumMetric("ridethrough_worker_" + name + "_total"))
            .sum());
  }

  private void checkResults(
      ResultRecorder results, JobShape shape, long startMillis, long endMillis) {
    options.releaseHarness();
    for (Query query : shape.listQueries()) {
      long sizeMillis = query.windowMillis();
      for (long index = startMillis / sizeMillis + 1; index <= endMillis / sizeMillis; index++) {
        Map<Long, List<ExpectedRow>> rows =
            expected.computeRows(
                query.kind(), Math.max(startMillis, (index - 1) * sizeMillis), index * sizeMillis);
        results
            .getHistory()
            .setExpectedResult(
                query, index * sizeMillis, new ExpectedResult(rows, rows, true, Set.of()));
      }
    }
  }

  private static Measurement createMeasurement(
      long value, ResultRecorder results, long endMillis, Map<String, Long> details) {
    Map<String, Long> allDetails = new HashMap<>(details);
    allDetails.put("checked_version_count", results.getHistory().countCheckedVersions());
    return new Measurement(value, results.countViolations(endMillis), allDetails);
  }

  private static long findMaxDelayMillis(
      List<WindowTiming> timings, Function<WindowTiming, OptionalLong> arrivalMillis) {
    return timings.stream()
        .mapToLong(timing -> arrivalMillis.apply(timing).orElseThrow() - timing.endMillis())
        .max()
        .orElseThrow();
  }
}
