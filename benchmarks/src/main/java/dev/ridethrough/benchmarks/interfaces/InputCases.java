package dev.ridethrough.benchmarks.interfaces;

import dev.ridethrough.benchmarks.support.KafkaTopic;
import dev.ridethrough.client.ClientOptions;
import dev.ridethrough.client.Producer;
import dev.ridethrough.client.ProducerOptions;
import dev.ridethrough.client.RidethroughClient;
import dev.ridethrough.generator.BatchFormat;
import dev.ridethrough.generator.Population;
import dev.ridethrough.generator.ReadingBatch;
import dev.ridethrough.generator.ReadingSchema;
import dev.ridethrough.verification.cluster.Commands;
import dev.ridethrough.verification.cluster.Directories;
import dev.ridethrough.verification.cluster.LocalCluster;
import dev.ridethrough.verification.history.Distribution;
import dev.ridethrough.verification.run.Progress;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.annotation.JsonNaming;

/** Times each way in, from the first reading sent to the last exact result. */
record InputCases(LocalCluster cluster, CaseReport report) {
  /** The Java client writes this as one JSON object. */
  @JsonNaming(PropertyNamingStrategies.SnakeCaseStrategy.class)
  record Reading(long meterId, int feederId, int districtId, long ts, long energyWh) {}

  private static final int IN_FLIGHT_COUNT = 16;
  private static final int KEY_TYPE_RUN_COUNT = 3;
  private static final InputSize LARGE = InputSize.ofBatches(InputSize.FULL_POPULATION, 25_000, 4);

  /** For the interfaces that one thread feeds. */
  private static final InputSize MEDIUM = InputSize.ofBatches(InputSize.FULL_POPULATION, 25_000, 1);

  /** Runs each format once for the JIT compilers. Its results are checked, but not timed. */
  void runWarmUp() {
    for (BatchFormat format : BatchFormat.values()) {
      measureHttp(MEDIUM, format, IN_FLIGHT_COUNT);
    }
    measureHttp(withStringIds(MEDIUM), BatchFormat.ARROW, IN_FLIGHT_COUNT);
    measureHttp(LARGE, BatchFormat.ARROW, IN_FLIGHT_COUNT);
  }

  void measureFormats() {
    for (BatchFormat format : BatchFormat.values()) {
      String name = "http_" + format.name().toLowerCase(Locale.ROOT);
      report.addCase(name + "_small", measureHttp(InputSize.SMALL, format, 1));
      report.addCase(name + "_large", measureHttp(LARGE, format, IN_FLIGHT_COUNT));
    }
    for (int run = 1; run <= KEY_TYPE_RUN_COUNT; run++) {
      report.addCase("bigint_ids_" + run, measureHttp(LARGE, BatchFormat.ARROW, IN_FLIGHT_COUNT));
      report.addCase(
          "string_ids_" + run,
          measureHttp(withStringIds(LARGE), BatchFormat.ARROW, IN_FLIGHT_COUNT));
    }
  }

  void measureSingleRecords() {
    report.addCase(
        "one_record_sequential",
        measureHttp(InputSize.ofBatches(InputSize.SMALL_POPULATION, 1, 2), BatchFormat.NDJSON, 1));
    report.addCase(
        "one_record_concurrent",
        measureHttp(
            InputSize.ofBatches(InputSize.SMALL_POPULATION, 1, 200), BatchFormat.NDJSON, 256));
    report.addCase(
        "one_record_2048_in_flight",
        measureHttp(
            InputSize.ofBatches(InputSize.SMALL_POPULATION, 1, 400), BatchFormat.NDJSON, 2_048));
  }

  void measureClients() throws IOException {
    report.addCase("ingest_command_small", measureIngestCommand(InputSize.SMALL, CsvLayout.PLAIN));
    report.addCase("ingest_command_large", measureIngestCommand(MEDIUM, CsvLayout.PLAIN));
    report.addCase("ingest_command_exported", measureIngestCommand(MEDIUM, CsvLayout.EXPORTED));
    report.addCase("java_producer_small", measureJavaProducer(InputSize.SMALL));
    report.addCase("java_producer_large", measureJavaProducer(MEDIUM));
    report.addCase("kafka_source_small", measureKafkaSource(InputSize.SMALL));
    report.addCase("kafka_source_large", measureKafkaSource(MEDIUM));
  }

  /** Runs {@code load}, waits for the exact results, and checks them. */
  Map<String, Long> measureLoad(CheckedJob job, Runnable load) {
    Stopwatch stopwatch = new Stopwatch(cluster);
    load.run();
    job.waitForExactResults();
    Map<String, Long> figures = stopwatch.listTimes();
    figures.put("reading_count", job.countReadings());
    report.addViolations(job.countViolations());
    return figures;
  }

  private Map<String, Long> measureHttp(InputSize size, BatchFormat format, int inFlightCount) {
    try (CheckedJob job = CheckedJob.submitBackfill(cluster, size, Map.of())) {
      CompletableFuture<Distribution> latenciesMicros = new CompletableFuture<>();
      Map<String, Long> figures =
          measureLoad(job, () -> latenciesMicros.complete(job.postBatches(format, inFlightCount)));
      figures.put(
          "acknowledgement_p50_us", Objects.requireNonNull(latenciesMicros.join().median()));
      figures.put("acknowledgement_p99_us", Objects.requireNonNull(latenciesMicros.join().p99()));
      return figures;
    }
  }

  private Map<String, Long> measureIngestCommand(InputSize size, CsvLayout layout)
      throws IOException {
    Path directory = Directories.createTemporaryDirectory(cluster.getDataDirectory());
    try (CheckedJob job = CheckedJob.submitBackfill(cluster, size, Map.of())) {
      Path file = layout.writeFile(job, directory);
      return measureLoad(
          job,
          () ->
              Commands.runCli(
                      "ingest",
                      "--url=" + cluster.formatGatewayUrls(),
                      "--state-dir=" + directory,
                      "--temp-dir=" + directory,
                      job.getName(),
                      file.toString())
                  .requireSuccess());
    } finally {
      Directories.deleteTree(directory);
    }
  }

  private Map<String, Long> measureJavaProducer(InputSize size) {
    RidethroughClient client = new RidethroughClient(new ClientOptions(cluster.listGatewayUrls()));
    try (CheckedJob job = CheckedJob.submitBackfill(cluster, size, Map.of())) {
      ProducerOptions options =
          new ProducerOptions(
              job.getName(), rejected -> Progress.printLine("rejected " + rejected));
      return measureLoad(
          job,
          () -> {
            ReadingBatch batch = new ReadingBatch();
            try (Producer producer = client.createProducer(options)) {
              for (int index = 0; index < job.countBatches(); index++) {
                job.fillBatch(index, batch);
                for (int row = 0; row < batch.rowCount; row++) {
                  producer.sendRecord(
                      new Reading(
                          batch.meterIds[row],
                          batch.feederIds[row],
                          batch.districtIds[row],
                          batch.timesMillis[row],
                          batch.energiesWh[row]));
                }
              }
            }
          });
    }
  }

  /** The time includes writing the topic, which the gateway reads meanwhile. */
  private Map<String, Long> measureKafkaSource(InputSize size) {
    KafkaTopic topic = KafkaTopic.createTopic(cluster, "readings-" + UUID.randomUUID(), 1);
    try (CheckedJob job =
        CheckedJob.submitBackfill(
            cluster, size, Map.of("source.kafka", "{topic: " + topic.name() + "}"))) {
      return measureLoad(
          job,
          () ->
              topic.writeMessages(
                  0,
                  Map.of("batch.size", 512_000, "linger.ms", 20),
                  output -> {
                    ReadingBatch batch = new ReadingBatch();
                    for (int index = 0; index < job.countBatches(); index++) {
                      KafkaTopic.encodeJsonMessages(job.fillBatch(index, batch), output);
                    }
                  }));
    }
  }

  private static InputSize withStringIds(InputSize size) {
    Population meters = size.population();
    return InputSize.ofBatches(
        new Population(
            meters.seed(),
            meters.meterCount(),
            meters.feederCount(),
            meters.districtCount(),
            ReadingSchema.STRING_METER_ID,
            meters.solarPercent()),
        size.rowsPerBatch(),
        size.batchesPerInterval());
  }
}
