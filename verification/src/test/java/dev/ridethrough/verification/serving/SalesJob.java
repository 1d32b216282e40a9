package dev.ridethrough.verification.serving;

import dev.ridethrough.verification.http.ApiClient;
import java.time.Instant;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;

/** A submitted job that sums amounts by shop and item in 1-second windows. Closing deletes it. */
record SalesJob(ApiClient gateway, String name) implements AutoCloseable {
  static final long HISTORY_MILLIS = 1_700_000_000_000L;
  static final String QUERY = "totals";

  private static final String TEMPLATE =
      """
      name: %s
      source:
        name: sales
        columns: {shop: VARCHAR, item_id: BIGINT, ts: TIMESTAMP, amount: BIGINT}
        partition_key: item_id
        event_time: ts
        watermark_delay: 500ms
      error_budget: 1%%
      queries:
        totals:
          sql: >
            SELECT window_start, window_end, shop, item_id, SUM(amount) AS total
            FROM TABLE(TUMBLE(TABLE sales, DESCRIPTOR(ts), INTERVAL '1' SECOND))
            GROUP BY window_start, window_end, shop, item_id
      %s
      """;

  static SalesJob submitJob(ApiClient gateway, String name, String extraSettings) {
    gateway.submitJob(formatYaml(name, extraSettings)).requireStatus(201);
    return new SalesJob(gateway, name);
  }

  static String formatYaml(String name, String extraSettings) {
    return TEMPLATE.formatted(name, extraSettings);
  }

  static long getStartMillis(int windowIndex) {
    return HISTORY_MILLIS + windowIndex * 1_000L;
  }

  static long parseStartMillis(JsonNode result) {
    return Instant.parse(result.get("window_start").asString()).toEpochMilli();
  }

  /** Returns CSV lines that give each of {@code groupCount} items the amount 1. */
  static String formatItems(long timeMillis, int groupCount) {
    return IntStream.range(0, groupCount)
        .mapToObj(itemId -> "main," + itemId + "," + timeMillis + ",1\n")
        .collect(Collectors.joining());
  }

  SalesJob selectGateway(ApiClient otherGateway) {
    return new SalesJob(otherGateway, name);
  }

  String getResultsPath(String suffix) {
    return ApiClient.getResultsPath(name, QUERY) + suffix;
  }

  void postLines(String csvLines) {
    gateway.postRecords(name, "text/csv", "shop,item_id,ts,amount\n" + csvLines).requireStatus(200);
  }

  /** Closes the window and waits for its exact result. */
  JsonNode finishWindow(int windowIndex) {
    gateway.postWatermark(name, getStartMillis(windowIndex + 1)).requireStatus(200);
    return gateway.waitForExactResult(name, QUERY, getStartMillis(windowIndex));
  }

  JsonNode publishWindow(int windowIndex, int groupCount) {
    postLines(formatItems(getStartMillis(windowIndex), groupCount));
    return finishWindow(windowIndex);
  }

  @Override
  public void close() {
    gateway.deleteJob(name);
  }
}
