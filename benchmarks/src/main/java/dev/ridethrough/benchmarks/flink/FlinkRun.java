package dev.ridethrough.benchmarks.flink;

import static dev.ridethrough.benchmarks.flink.ComparisonOptions.BACKFILL_START_MILLIS;
import static dev.ridethrough.benchmarks.flink.ComparisonOptions.GRIDWELL_SHAPE;
import static dev.ridethrough.benchmarks.flink.ComparisonOptions.PANE_MILLIS;

import dev.ridethrough.benchmarks.flink.FlinkOutput.Answer;
import dev.ridethrough.benchmarks.support.KafkaTopic;
import dev.ridethrough.benchmarks.support.Tasks;
import dev.ridethrough.verification.Waits;
import dev.ridethrough.verification.cluster.LocalCluster;
import dev.ridethrough.verification.cluster.Role;
import dev.ridethrough.verification.job.JobShape;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;

/** One run of Flink, on a new broker and a new cluster. */
final class FlinkRun implements EngineRun {
  /** The hand-written job is measured over whole long windows, for at least this long. */
  private static final long MIN_MEASURED_MILLIS = 15_000;

  /** With one window, a full collection would weigh more than it does in the long run. */
  private static final long SQL_MEASURED_EVENT_MILLIS = 2 * PANE_MILLIS;

  /** The SQL job's sources read up to 10 s ahead of the watermark. */
  private static final long SQL_TOPIC_EVENT_MILLIS = 45_000;

  private final ComparisonOptions options;
  private final BaselineReadings readings;
  private final ExpectedAnswers expected;
  private final LocalCluster broker;
  private final FlinkInput input;
  private final KafkaTopic outputTopic;

  FlinkRun(ComparisonOptions options, BaselineReadings readings, ExpectedAnswers expected) {
    this.options = options;
    this.readings = readings;
    this.expected = expected;
    broker = options.startKafkaCluster();
    broker.killNodes(
        broker.listNodes().stream().filter(node -> node.role() != Role.KAFKA).toList());
    input =
        new FlinkInput(
            KafkaTopic.createTopic(broker, "readings", BaselineReadings.PARTITION_COUNT), readings);
    outputTopic = KafkaTopic.createTopic(broker, "results", 1);
  }

  @Override
  public Measurement measureDrain() throws IOException, InterruptedException {
    input.writeBinary(
        BACKFILL_START_MILLIS, BACKFILL_START_MILLIS + BaselineReadings.PERIOD_MILLIS, 200);
    try (FlinkCluster cluster =
            createCluster(
                FlinkJob.HAND_WRITTEN,
                Map.of("loopSeconds", BaselineReadings.PERIOD_MILLIS / 1000));
        FlinkOutput output = new FlinkOutput(outputTopic, cluster::readCpuSeconds)) {
      cluster.startJob("throughput");
      long warmAtMillis = System.currentTimeMillis() + options.warmUp.toMillis();
      long sizeMillis = GRIDWELL_SHAPE.longWindowMillis();
      Answer first =
          output.waitForAnswer(sizeMillis, answer -> answer.arrivalMillis() >= warmAtMillis);
      Answer last =
          output.waitForAnswer(
              sizeMillis,
              answer -> answer.arrivalMillis() >= first.arrivalMillis() + MIN_MEASURED_MILLIS);
      // The long window may overtake the last short ones.
      output.waitForAnswer(
          PANE_MILLIS, answer -> answer.endMillis() > last.endMillis() + 10 * PANE_MILLIS);
      return finishThroughputRun(cluster, output, first, last);
    }
  }

  @Override
  public Measurement measureJson() throws IOException, InterruptedException {
    input.writeJson(BACKFILL_START_MILLIS, BACKFILL_START_MILLIS + SQL_TOPIC_EVENT_MILLIS);
    try (FlinkCluster cluster = createCluster(FlinkJob.SQL, Map.of());
        FlinkOutput output = new FlinkOutput(outputTopic, cluster::readCpuSeconds)) {
      cluster.startJob("throughput");
      // The first window is the warm-up. At full size it takes longer than --warm-up.
      Answer first = output.waitForAnswer(PANE_MILLIS, _ -> true);
      Answer last =
          output.waitForAnswer(
              PANE_MILLIS,
              answer -> answer.endMillis() >= first.endMillis() + SQL_MEASURED_EVENT_MILLIS);
      return finishThroughputRun(cluster, output, first, last);
    }
  }

  @Override
  public Measurement measureRecovery() throws IOException, InterruptedException {
    JobShape shape = options.getLiveShape();
    Map<String, Object> properties =
        Map.of(
            "longWindowMillis",
            shape.longWindowMillis(),
            "watermarkDelayMillis",
            ComparisonOptions.WATERMARK_DELAY_MILLIS);
    try (FlinkCluster cluster = createCluster(FlinkJob.HAND_WRITTEN, properties);
        FlinkOutput output = new FlinkOutput(outputTopic, cluster::readCpuSeconds)) {
      cluster.startJob("recovery");
      // An idle spare, without which the job could not restart.
      cluster.startTaskManagers(1);
      LossSchedule schedule = LossSchedule.chooseSchedule(options);
      CompletableFuture<Void> load =
          Tasks.startTask(
              () -> input.writeBinary(schedule.startMillis(), schedule.getLoadEndMillis(), 0));
      Waits.sleepUntil(schedule.getKillMillis());
      cluster.killTaskManager();
      load.join();
      long worstDelayMillis =
          LongStream.of(
                  waitForDelayMillis(output, PANE_MILLIS, schedule.lossWindowEndMillis()),
                  waitForDelayMillis(
                      output, shape.longWindowMillis(), schedule.lossWindowEndMillis()),
                  waitForDelayMillis(output, PANE_MILLIS, schedule.getLastWindowEndMillis()))
              .max()
              .orElseThrow();
      Map<String, Long> details =
          Map.of(
              "normal_delay_ms",
                  waitForDelayMillis(output, PANE_MILLIS, schedule.getNormalWindowEndMillis()),
              "restore_count", (long) cluster.countCheckpoints("restored"),
              "checked_window_count", (long) output.countAnswers());
      stopCluster(cluster);
      return new Measurement(
          worstDelayMillis,
          output.countViolations(
              expected, shape, schedule.startMillis(), schedule.getLastWindowEndMillis()),
          details);
    }
  }

  @Override
  public void close() {
    broker.close();
  }

  private FlinkCluster createCluster(FlinkJob job, Map<String, Object> jobProperties) {
    Map<String, Object> properties = new HashMap<>(jobProperties);
    properties.put("bootstrapServers", broker.getKafkaServers());
    properties.put("inputTopic", input.topic().name());
    properties.put("outputTopic", outputTopic.name());
    options.confineHarness();
    return new FlinkCluster(job, options, broker.getDataDirectory().resolve("flink"), properties);
  }

  private void stopCluster(FlinkCluster cluster) {
    cluster.close();
    options.releaseHarness();
  }

  /** Measures between the arrivals of two windows, so that buffered input is not counted. */
  private Measurement finishThroughputRun(
      FlinkCluster cluster, FlinkOutput output, Answer first, Answer last) {
    long readingCount = readings.countReadings(last.endMillis() - first.endMillis());
    Map<String, Long> details =
        Map.of(
            "readings_per_second",
                1000 * readingCount / (last.arrivalMillis() - first.arrivalMillis()),
            "checkpoint_count", (long) cluster.countCheckpoints("completed"),
            "checked_window_count", (long) output.countAnswers());
    stopCluster(cluster);
    return new Measurement(
        Math.round(readingCount / (last.cpuSeconds() - first.cpuSeconds())),
        output.countViolations(expected, GRIDWELL_SHAPE, BACKFILL_START_MILLIS, last.endMillis()),
        details);
  }

  private static long waitForDelayMillis(FlinkOutput output, long sizeMillis, long endMillis) {
    return output
            .waitForAnswer(sizeMillis, answer -> answer.endMillis() == endMillis)
            .arrivalMillis()
        - endMillis;
  }
}
