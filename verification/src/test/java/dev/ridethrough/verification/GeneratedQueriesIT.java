package dev.ridethrough.verification;

import static dev.ridethrough.sqloracle.GeneratedJob.END_MILLIS;
import static dev.ridethrough.sqloracle.GeneratedJob.START_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.sqloracle.ExpectedWindow;
import dev.ridethrough.sqloracle.GeneratedJob;
import dev.ridethrough.sqloracle.GeneratedQuery;
import dev.ridethrough.sqloracle.ReferenceEngine;
import dev.ridethrough.verification.cluster.ClusterOptions;
import dev.ridethrough.verification.cluster.LocalCluster;
import dev.ridethrough.verification.cluster.Role;
import dev.ridethrough.verification.http.ApiClient;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Checks generated queries against H2 on real processes. {@code -Dsql.seed=N} picks the job. */
class GeneratedQueriesIT {
  private record WindowId(String query, long startMillis) {}

  private static final long SEED = Long.getLong("sql.seed", 1);
  private static final int QUERY_COUNT = 24;
  private static final int RECORD_COUNT = 6000;
  private static final int PARTITION_COUNT = 6;
  private static final long FAILURE_MILLIS = START_MILLIS + 6000;
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  /** The replay is slow, so the controller backs up every pane. */
  private static final String SLOW_REPLAY_SETTINGS =
      """
      replay: {max_records_per_second: 100}
      """;

  private final Map<WindowId, ExpectedWindow> expectedWindows = new HashMap<>();
  private final Set<WindowId> approximateWindows = new HashSet<>();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void servesExactResultsOfReferenceEngine(boolean isComposite) throws SQLException {
    GeneratedJob job = generateJob(SEED, isComposite);
    ApiClient gateway = SharedCluster.getCluster().getGateway(0);
    String name = SharedCluster.createJobName("generated");
    gateway.submitJob(job.formatJobFile(name, PARTITION_COUNT, "")).requireStatus(201);

    postRecords(gateway, name, job.formatCsv(START_MILLIS, END_MILLIS), END_MILLIS + 60_000);

    waitForExactResults(gateway, name, job, Long.MAX_VALUE);
    gateway.deleteJob(name);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void servesBoundedAndThenExactResultsAfterWorkerFailure(boolean isComposite) throws SQLException {
    GeneratedJob job = generateJob(SEED + 1, isComposite);
    String name = "generated";
    try (LocalCluster cluster = LocalCluster.startCluster(ClusterOptions.ofSize(3, 3, 1, 1))) {
      ApiClient gateway = cluster.getGateway(0);
      gateway
          .submitJob(job.formatJobFile(name, PARTITION_COUNT, SLOW_REPLAY_SETTINGS))
          .requireStatus(201);
      postRecords(gateway, name, job.formatCsv(START_MILLIS, FAILURE_MILLIS), FAILURE_MILLIS);
      waitForExactResults(gateway, name, job, FAILURE_MILLIS);
      waitForBackups(cluster.getClient(cluster.listNodes(Role.WORKER).getLast()));

      cluster.killNode(cluster.listNodes(Role.WORKER).getLast().id());
      postRecords(gateway, name, job.formatCsv(FAILURE_MILLIS, END_MILLIS), END_MILLIS + 60_000);

      waitForExactResults(gateway, name, job, Long.MAX_VALUE);
      System.out.println("approximateWindowCount=" + approximateWindows.size());
      assertThat(approximateWindows).as("windows that were served as approximate").isNotEmpty();
    }
  }

  private GeneratedJob generateJob(long seed, boolean isComposite) throws SQLException {
    GeneratedJob job = GeneratedJob.generateJob(seed, QUERY_COUNT, RECORD_COUNT, isComposite);
    try (ReferenceEngine reference = new ReferenceEngine(job)) {
      for (GeneratedQuery query : job.queries()) {
        for (long startMillis : GeneratedJob.listWindowStarts(query)) {
          expectedWindows.put(
              new WindowId(query.name(), startMillis), reference.computeWindow(query, startMillis));
        }
      }
    }
    return job;
  }

  private static void postRecords(ApiClient gateway, String name, String csv, long closeMillis) {
    gateway.postRecords(name, "text/csv", csv).requireStatus(200);
    assertThat(gateway.postWatermark(name, closeMillis).status()).isBetween(200, 204);
  }

  /** Waits until the worker has sent backups, and has sent no more for a second. */
  private static void waitForBackups(ApiClient worker) {
    String metric = "ridethrough_worker_backup_bytes_total";
    Waits.waitUntil(
        "backups to be sent",
        TIMEOUT,
        () -> {
          double byteCount = worker.sumMetric(metric);
          Waits.sleepFor(Duration.ofSeconds(1));
          return byteCount > 0 && worker.sumMetric(metric) == byteCount;
        });
  }

  /** Checks every version that it sees while it waits. */
  private void waitForExactResults(
      ApiClient gateway, String name, GeneratedJob job, long closedMillis) {
    Waits.waitUntil(
        "exact results of all closed windows",
        TIMEOUT,
        () ->
            job.queries().stream()
                    .filter(query -> checkResults(gateway, name, query, closedMillis))
                    .count()
                == QUERY_COUNT);
  }

  /** Returns whether every closed window is exact. One without groups may have no result. */
  private boolean checkResults(
      ApiClient gateway, String name, GeneratedQuery query, long closedMillis) {
    Map<WindowId, String> statuses = new HashMap<>();
    for (JsonNode result : gateway.listResults(name, query.name())) {
      long startMillis = Instant.parse(result.get("window_start").asString()).toEpochMilli();
      WindowId window = new WindowId(query.name(), startMillis);
      assertThat(expectedWindows).containsKey(window);
      expectedWindows.get(window).checkResult(result);
      statuses.put(window, result.get("status").asString());
      if (statuses.get(window).equals("approximate")) {
        approximateWindows.add(window);
      }
    }
    return GeneratedJob.listWindowStarts(query).stream()
        .filter(startMillis -> startMillis + query.sizeMillis() <= closedMillis)
        .map(startMillis -> new WindowId(query.name(), startMillis))
        .allMatch(
            window ->
                statuses.containsKey(window)
                    ? statuses.get(window).equals("exact")
                    : expectedWindows.get(window).isEmpty());
  }
}
