package dev.ridethrough.benchmarks.interfaces;

import dev.ridethrough.benchmarks.support.BatchSender;
import dev.ridethrough.benchmarks.support.ResultRecorder;
import dev.ridethrough.generator.BatchFormat;
import dev.ridethrough.generator.Credentials;
import dev.ridethrough.generator.Delivery;
import dev.ridethrough.generator.LoadGenerator;
import dev.ridethrough.generator.ReadingBatch;
import dev.ridethrough.generator.ReadingSource;
import dev.ridethrough.generator.Workload;
import dev.ridethrough.verification.Waits;
import dev.ridethrough.verification.cluster.LocalCluster;
import dev.ridethrough.verification.history.Distribution;
import dev.ridethrough.verification.history.ResultHistory;
import dev.ridethrough.verification.http.ApiClient;
import dev.ridethrough.verification.job.ErrorBudget;
import dev.ridethrough.verification.job.JobOptions;
import dev.ridethrough.verification.job.JobShape;
import dev.ridethrough.verification.job.Query;
import dev.ridethrough.verification.oracle.Oracle;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import tools.jackson.databind.JsonNode;

/** A Gridwell job whose readings may arrive by any interface, and whose results are all checked. */
final class CheckedJob implements AutoCloseable {
  static final long BACKFILL_START_MILLIS = 1_500_000_000_000L;
  static final long SHORT_WINDOW_MILLIS = 10_000;

  private static final AtomicInteger NEXT_JOB_INDEX = new AtomicInteger();

  private final String name = "interfaces_" + NEXT_JOB_INDEX.getAndIncrement();
  private final LocalCluster cluster;
  private final ReadingSource source;
  private final List<JobShape> shapes;
  private final long endMillis;
  private final long loadEndMillis;
  private final ResultRecorder results;

  /** Submits a backfill with one long window over the whole span. */
  static CheckedJob submitBackfill(
      LocalCluster cluster, InputSize size, Map<String, String> settings) {
    return new CheckedJob(
        cluster, size, BACKFILL_START_MILLIS, List.of(size.spanMillis()), settings);
  }

  /** Submits the three queries for the short window and for each of {@code longWindowsMillis}. */
  CheckedJob(
      LocalCluster cluster,
      InputSize size,
      long startMillis,
      List<Long> longWindowsMillis,
      Map<String, String> settings) {
    this.cluster = cluster;
    source = new ReadingSource(size.createWorkload(startMillis));
    shapes =
        longWindowsMillis.stream()
            .map(millis -> new JobShape(SHORT_WINDOW_MILLIS, millis, ErrorBudget.DEFAULT))
            .toList();
    endMillis = shapes.getFirst().findShortWindowEnd(startMillis + size.spanMillis());
    // The readings after the end move the watermark past it.
    loadEndMillis = endMillis + Math.max(1_000, size.intervalMillis());
    JobOptions job = new JobOptions();
    job.longWindow = Duration.ofMillis(longWindowsMillis.getFirst());
    List<Query> queries =
        shapes.stream().flatMap(shape -> shape.listQueries().stream()).distinct().toList();
    queries.forEach(job::addQuery);
    job.settings.putAll(settings);
    getGateway().submitJob(job.formatYaml(name, size.population().schema())).requireStatus(201);
    results = new ResultRecorder(getGateway(), name, queries);
  }

  String getName() {
    return name;
  }

  ApiClient getGateway() {
    return cluster.getGateway(0);
  }

  Workload getWorkload() {
    return source.getWorkload();
  }

  long getEndMillis() {
    return endMillis;
  }

  int countBatches() {
    return (int) getWorkload().countBatchesBefore(loadEndMillis) * getWorkload().producerCount();
  }

  /** Overwrites and returns {@code batch}. Batches are numbered in order of event time. */
  ReadingBatch fillBatch(int batchIndex, ReadingBatch batch) {
    int batchesPerInterval = getWorkload().producerCount();
    source.fillBatch(batchIndex % batchesPerInterval, batchIndex / batchesPerInterval, batch);
    return batch;
  }

  /** Posts each batch once the clock has passed its interval. Returns latencies in microseconds. */
  Distribution postBatches(BatchFormat format, int inFlightCount) {
    ThreadLocal<ReadingBatch> batches = ThreadLocal.withInitial(ReadingBatch::new);
    Workload workload = getWorkload();
    return new BatchSender(cluster, name, format, inFlightCount)
        .sendBatches(
            countBatches(),
            batchIndex -> {
              byte[] body =
                  format.encodeBatch(
                      fillBatch(batchIndex, batches.get()), workload.population().schema());
              Waits.sleepUntil(
                  workload.getIntervalStartMillis(batchIndex / workload.producerCount() + 1));
              return body;
            });
  }

  /** Sends the readings as the other scenarios do: from producers that declare their watermarks. */
  void runGenerator() {
    Delivery delivery =
        new Delivery(
            cluster.listGatewayUrls(), Credentials.NONE, name, List.of(BatchFormat.ARROW), 1, 0, 1);
    // A rejected reading shows as a wrong result, since the oracle counts every one.
    try (LoadGenerator generator = new LoadGenerator(source, delivery, _ -> {})) {
      generator.setEndTime(loadEndMillis);
      generator.startProducers().join();
    }
  }

  long countReadings() {
    return Math.round(
        getWorkload().rateProfile().baseRate()
            * (loadEndMillis - getWorkload().startMillis())
            / 1000);
  }

  void waitForExactResults() {
    results.waitForExactResults(getWorkload().startMillis(), endMillis);
  }

  /** Adds a result that another interface has returned to those that are checked. */
  void recordResult(Query query, JsonNode result) {
    // The read preceded this call, so no recorded version is known to precede the read.
    ResultHistory.Read read = new ResultHistory.Read("a timed read", query, 0);
    results.getHistory().recordResult(read, result, System.currentTimeMillis());
  }

  /** Computes the true results, and counts the violations in everything that was recorded. */
  long countViolations() {
    shapes.parallelStream()
        .forEach(
            shape -> {
              Oracle oracle =
                  new Oracle(
                      source,
                      shape,
                      (_, _) -> Optional.empty(),
                      results.getHistory()::setExpectedResult);
              while (oracle.getNextEndMillis() <= endMillis) {
                oracle.computeNextWindow(loadEndMillis);
              }
            });
    return results.countViolations(endMillis);
  }

  @Override
  public void close() {
    results.close();
    getGateway().deleteJob(name);
  }
}
