package dev.ridethrough.benchmarks.interfaces;

import dev.ridethrough.benchmarks.support.KafkaTopic;
import dev.ridethrough.generator.ReadingBatch;
import dev.ridethrough.verification.cluster.LocalCluster;
import dev.ridethrough.verification.cluster.MockRegistry;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.IntStream;

/** Times a job that reads a full topic, from its submission to the last exact result. */
record KafkaFormatCases(LocalCluster cluster, CaseReport report) {
  private static final int PARTITION_COUNT = 4;
  private static final int RUN_COUNT = 3;
  private static final InputSize LARGE = InputSize.ofBatches(InputSize.FULL_POPULATION, 25_000, 1);

  void measureFormats() throws IOException {
    try (MockRegistry registry = new MockRegistry()) {
      for (MessageFormat format : MessageFormat.values()) {
        measureFormat(registry, format, LARGE, "large");
        measureFormat(registry, format, InputSize.SMALL, "small");
      }
    }
  }

  /** Reports the run with the median time. An untimed run comes first, for the JIT compilers. */
  private void measureFormat(
      MockRegistry registry, MessageFormat format, InputSize size, String sizeName) {
    String name = "kafka_%s_%s".formatted(format.name().toLowerCase(Locale.ROOT), sizeName);
    KafkaTopic topic = KafkaTopic.createTopic(cluster, name, PARTITION_COUNT);
    writeReadings(topic, format, format.registerSchema(registry), size);
    Map<String, String> settings =
        Map.of(
            "source.columns", format.formatColumns(),
            "source.kafka",
                "{topic: %s, schema_registry: '%s'}".formatted(name, registry.getUrl()));
    measureRun(size, settings);
    List<Map<String, Long>> runs =
        IntStream.range(0, RUN_COUNT)
            .mapToObj(_ -> measureRun(size, settings))
            .sorted(Comparator.comparingLong(run -> run.getOrDefault("elapsed_ms", 0L)))
            .toList();
    report.addCase(name, runs.get(RUN_COUNT / 2));
  }

  private Map<String, Long> measureRun(InputSize size, Map<String, String> settings) {
    Stopwatch stopwatch = new Stopwatch(cluster);
    try (CheckedJob job = CheckedJob.submitBackfill(cluster, size, settings)) {
      job.waitForExactResults();
      Map<String, Long> figures = stopwatch.listTimes();
      figures.put("reading_count", job.countReadings());
      report.addViolations(job.countViolations());
      return figures;
    }
  }

  /** A job without a source supplies the readings. */
  private void writeReadings(
      KafkaTopic topic, MessageFormat format, byte[] prefix, InputSize size) {
    Map<String, Object> settings =
        Map.of("batch.size", 256_000, "linger.ms", 20, "compression.type", "lz4");
    try (CheckedJob job = CheckedJob.submitBackfill(cluster, size, Map.of())) {
      IntStream.range(0, PARTITION_COUNT)
          .parallel()
          .forEach(
              partition ->
                  topic.writeMessages(
                      partition,
                      settings,
                      output -> {
                        ReadingBatch batch = new ReadingBatch();
                        for (int index = partition;
                            index < job.countBatches();
                            index += PARTITION_COUNT) {
                          job.fillBatch(index, batch);
                          for (int row = 0; row < batch.rowCount; row++) {
                            output.accept(format.encodeMessage(prefix, batch, row));
                          }
                        }
                      }));
    }
  }
}
