package dev.ridethrough.benchmarks.interfaces;

import static dev.ridethrough.benchmarks.interfaces.Purchases.BATCHES_PER_PANE;
import static dev.ridethrough.benchmarks.interfaces.Purchases.PANE_COUNT;
import static dev.ridethrough.benchmarks.interfaces.Purchases.PANE_MILLIS;
import static dev.ridethrough.benchmarks.interfaces.Purchases.RANKING_LIMIT;
import static dev.ridethrough.benchmarks.interfaces.Purchases.START_MILLIS;

import dev.ridethrough.benchmarks.interfaces.Purchases.RegionResult;
import dev.ridethrough.benchmarks.support.BatchSender;
import dev.ridethrough.generator.BatchFormat;
import dev.ridethrough.verification.cluster.LocalCluster;
import dev.ridethrough.verification.http.ApiClient;
import dev.ridethrough.verification.run.Testbed;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;

/**
 * Runs a ranking and a distinct count over {@link Purchases} as CSV. Each case differs from the
 * base in one respect.
 */
record ShapeCases(LocalCluster cluster, CaseReport report) {
  private static final int IN_FLIGHT_COUNT = 16;
  private static final List<String> QUERIES = List.of("ranking", "customers");
  private static final String JOB_TEMPLATE =
      """
      name: %1$s
      source:
        name: purchases
        columns: {customer_id: %2$s, session_id: INT, region_id: INT, ts: TIMESTAMP, amount: BIGINT}
        partition_key: %3$s
        event_time: ts
      queries:
        ranking:
          sql: >
            SELECT window_start, window_end, region_id, customer_id, SUM(amount) AS amount
            FROM TABLE(%4$s) GROUP BY window_start, window_end, region_id, customer_id
            QUALIFY ROW_NUMBER() OVER (PARTITION BY window_start, window_end, region_id
                                       ORDER BY SUM(amount) DESC) <= %5$d
        customers:
          sql: >
            SELECT window_start, window_end, region_id, COUNT(DISTINCT customer_id) AS customer_count
            FROM TABLE(%4$s) GROUP BY window_start, window_end, region_id
      """;

  private record Shape(String name, Purchases purchases, String partitionKey, int windowPaneCount) {
    String formatYaml() {
      String window =
          windowPaneCount == 1
              ? "TUMBLE(TABLE purchases, DESCRIPTOR(ts), INTERVAL '10' SECOND)"
              : "HOP(TABLE purchases, DESCRIPTOR(ts), INTERVAL '10' SECOND, INTERVAL '%d' SECOND)"
                  .formatted(10 * windowPaneCount);
      String idType = purchases.hasTextIds() ? "VARCHAR" : "BIGINT";
      return JOB_TEMPLATE.formatted(name, idType, partitionKey, window, RANKING_LIMIT);
    }

    /** Returns the start of the window that ends with the pane before {@code endPane}. */
    long getWindowStartMillis(int endPane) {
      return START_MILLIS + (endPane - windowPaneCount) * PANE_MILLIS;
    }
  }

  /** The first case of each key type runs twice, because it also compiles that type's code. */
  void measureShapes() {
    Purchases base = new Purchases(false, 0);
    List.of(
            new Shape("shape_warm_up", base, "customer_id", 1),
            new Shape("shape_base", base, "customer_id", 1),
            new Shape("shape_string_warm_up", new Purchases(true, 0), "customer_id", 1),
            new Shape("shape_string_keys", new Purchases(true, 0), "customer_id", 1),
            new Shape("shape_hot_key", new Purchases(false, 0.5), "customer_id", 1),
            new Shape("shape_hopping", base, "customer_id", PANE_COUNT),
            new Shape("shape_other_partition_key", base, "session_id", 1))
        .forEach(this::measureShape);
  }

  private void measureShape(Shape shape) {
    ApiClient gateway = cluster.getGateway(0).withTimeout(Testbed.RECOVERY_TIMEOUT);
    gateway.submitJob(shape.formatYaml()).requireStatus(201);
    int batchCount = PANE_COUNT * BATCHES_PER_PANE;
    Stopwatch stopwatch = new Stopwatch(cluster);
    new BatchSender(cluster, shape.name(), BatchFormat.CSV, IN_FLIGHT_COUNT)
        .sendBatches(batchCount, shape.purchases()::encodeCsv);
    long sentMillis = stopwatch.getElapsedMillis();
    gateway.postWatermark(shape.name(), START_MILLIS + PANE_COUNT * PANE_MILLIS).requireStatus(200);
    for (int endPane = PANE_COUNT; endPane > 0; endPane--) {
      for (String query : QUERIES) {
        gateway.waitForExactResult(shape.name(), query, shape.getWindowStartMillis(endPane));
      }
    }
    Map<String, Long> figures = stopwatch.listTimes();
    figures.put("last_result_delay_ms", stopwatch.getElapsedMillis() - sentMillis);
    figures.put("reading_count", (long) batchCount * Purchases.ROWS_PER_BATCH);
    report.addViolations(
        IntStream.rangeClosed(1, PANE_COUNT)
            .parallel()
            .filter(endPane -> !isCorrect(gateway, shape, endPane))
            .count());
    report.addCase(shape.name(), figures);
    gateway.deleteJob(shape.name());
  }

  private static boolean isCorrect(ApiClient gateway, Shape shape, int endPane) {
    long startMillis = shape.getWindowStartMillis(endPane);
    JsonNode rankings =
        gateway.waitForExactResult(shape.name(), "ranking", startMillis).required("groups");
    JsonNode counts =
        gateway.waitForExactResult(shape.name(), "customers", startMillis).required("groups");
    Map<Long, RegionResult> results = new TreeMap<>();
    for (int index = 0; index < rankings.size(); index++) {
      JsonNode group = rankings.required(index);
      results.put(
          group.at("/key/region_id").asLong(),
          new RegionResult(
              counts.path(index).at("/rows/0/customer_count").asLong(-1),
              group
                  .required("rows")
                  .valueStream()
                  .map(row -> row.required("customer_id").asString() + "=" + row.required("amount"))
                  .toList()));
    }
    int firstPane = Math.max(0, endPane - shape.windowPaneCount());
    return counts.size() == rankings.size()
        && results.equals(shape.purchases().computeResults(firstPane, endPane));
  }
}
