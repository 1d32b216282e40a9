package dev.ridethrough.verification.memory;

import static dev.ridethrough.verification.memory.LargeJob.START_MILLIS;
import static dev.ridethrough.verification.memory.LargeJob.WINDOW_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.verification.Waits;
import dev.ridethrough.verification.cluster.ClusterOptions;
import dev.ridethrough.verification.cluster.LocalCluster;
import dev.ridethrough.verification.cluster.Node;
import dev.ridethrough.verification.http.ApiClient;
import dev.ridethrough.verification.http.ApiResponse;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import tools.jackson.databind.JsonNode;

/** Three workers with small heaps, and a small job that no other job may stop. */
final class SmallHeapCluster implements AutoCloseable {
  static final Duration TIMEOUT = Duration.ofMinutes(2);

  private static final String SMALL_JOB_FILE =
      """
      name: small
      source:
        name: events
        columns: {id: BIGINT, ts: TIMESTAMP}
        partition_key: id
        event_time: ts
        mode: backfill
        partitions: 3
      queries:
        total:
          sql: >
            SELECT window_start, window_end, COUNT(*) AS n
            FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(ts), INTERVAL '1' MINUTE))
            GROUP BY window_start, window_end
      """;

  private final LocalCluster cluster;
  private final ApiClient gateway;
  private final Map<String, Long> batchCountsByJob = new HashMap<>();
  private long smallJobTimeMillis = START_MILLIS;

  SmallHeapCluster(String workerJavaOptions) {
    cluster =
        LocalCluster.startCluster(
            new ClusterOptions(
                3,
                3,
                1,
                1,
                Integer.getInteger("memory.basePort"),
                ClusterOptions.DEFAULT.parentDirectory(),
                List.of(
                    "--skip-warm-up",
                    "--worker-java-options=" + workerJavaOptions,
                    "--gateway-java-options=-Xmx512m")));
    gateway = cluster.getGateway(0);
    gateway.submitJob(SMALL_JOB_FILE).requireStatus(201);
  }

  LocalCluster getCluster() {
    return cluster;
  }

  ApiClient getGateway() {
    return gateway;
  }

  /** Returns the count of accepted records. */
  long postRecords(String job, String csv) {
    String sequence = Long.toString(batchCountsByJob.merge(job, 1L, Long::sum) - 1);
    String[] headers = {"Producer-Id", job, "Producer-Sequence", sequence};
    ApiResponse response = retryRequest(() -> gateway.postRecords(job, "text/csv", csv, headers));
    // A slow request to a live job can be late.
    assertThat(response.status()).as(response::body).isIn(200, 422);
    return response.parseJson().get("accepted").asLong();
  }

  void closeWindows(String job, long timeMillis) {
    assertThat(retryRequest(() -> gateway.postWatermark(job, timeMillis)).status())
        .isBetween(200, 204);
  }

  /** Asserts that all nodes run, before and after the small job's next exact result. */
  void assertSmallJobProgresses() {
    long startMillis = smallJobTimeMillis;
    smallJobTimeMillis += WINDOW_MILLIS;
    postRecords("small", "id,ts\n1,%d\n2,%1$d\n3,%1$d\n4,%1$d\n".formatted(startMillis));
    closeWindows("small", smallJobTimeMillis);
    JsonNode result =
        waitForValue(
            "the small job's result",
            () ->
                gateway.listResults("small", "total", startMillis).stream()
                    .filter(each -> each.get("status").asString().equals("exact"))
                    .findFirst());
    assertThat(result.at("/groups/0/rows/0/n").asLong()).isEqualTo(4);
    assertNoNodeExited();
  }

  /** Fails at once if a node exits. */
  <T> T waitForValue(String description, Supplier<Optional<T>> supplier) {
    return Waits.waitForValue(
        description,
        TIMEOUT,
        () -> {
          assertNoNodeExited();
          return supplier.get();
        });
  }

  @Override
  public void close() {
    cluster.close();
  }

  private ApiResponse retryRequest(Supplier<ApiResponse> request) {
    return waitForValue(
        "a status other than 429 and 503",
        () ->
            Optional.of(request.get())
                .filter(response -> response.status() != 429 && response.status() != 503));
  }

  private void assertNoNodeExited() {
    assertThat(cluster.listNodes().stream().filter(node -> !node.isAlive()).map(Node::id))
        .as(() -> "exited nodes, with log lines " + cluster.findLogLines("OutOfMemoryError"))
        .isEmpty();
  }
}
