package dev.ridethrough.verification.ingest;

import dev.ridethrough.verification.Waits;
import dev.ridethrough.verification.http.ApiClient;
import dev.ridethrough.verification.http.ApiResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import tools.jackson.databind.JsonNode;

/** A submitted job that counts and sums records in 2-second windows. Closing it deletes it. */
record CountingJob(ApiClient gateway, String name) implements AutoCloseable {
  /** A window boundary, long before any test runs. */
  static final long HISTORY_MILLIS = 1_700_000_000_000L;

  static final long WINDOW_MILLIS = 2_000;
  static final String QUERY = "totals";
  static final String CSV_HEADER = "id,ts,amount\n";

  private static final Duration SOURCE_TIMEOUT = Duration.ofSeconds(60);
  private static final String TEMPLATE =
      """
      name: %s
      source:
        name: events
        columns: {id: BIGINT, ts: TIMESTAMP, amount: BIGINT}
        partition_key: id
        event_time: ts
        watermark_delay: 500ms
        %s
      error_budget: 0
      queries:
        totals:
          sql: >
            SELECT window_start, window_end, COUNT(*) AS row_count, SUM(amount) AS total
            FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(ts), INTERVAL '2' SECOND))
            GROUP BY window_start, window_end
      """;

  /** Each of {@code sourceSettings} is a line of the job file's source section. */
  static CountingJob submitJob(ApiClient gateway, String name, String... sourceSettings) {
    gateway.submitJob(formatJobFile(name, sourceSettings)).requireStatus(201);
    return new CountingJob(gateway, name);
  }

  static String formatJobFile(String name, String... sourceSettings) {
    return TEMPLATE.formatted(name, String.join("\n  ", sourceSettings));
  }

  /** Updates the job. {@code sourceSettings} are those of its submission. */
  void addColumn(String declaration, String... sourceSettings) {
    String optionalColumns = "optional_columns: [%s]".formatted(declaration.split(":", 2)[0]);
    String yaml =
        TEMPLATE.formatted(name, String.join("\n  ", sourceSettings) + "\n  " + optionalColumns);
    gateway
        .updateJob(name, "", yaml.replace("amount: BIGINT", "amount: BIGINT, " + declaration))
        .requireStatus(200);
  }

  /** Returns a CSV body with one record of amount 1 for each event time. */
  static String formatCsv(long... timesMillis) {
    StringBuilder csv = new StringBuilder(CSV_HEADER);
    for (int row = 0; row < timesMillis.length; row++) {
      csv.append(row).append(',').append(timesMillis[row]).append(",1\n");
    }
    return csv.toString();
  }

  /** Like {@link #formatCsv}, for offsets from {@link #HISTORY_MILLIS}. */
  static String formatHistory(long... offsetsMillis) {
    return formatCsv(LongStream.of(offsetsMillis).map(offset -> HISTORY_MILLIS + offset).toArray());
  }

  static String[] createHeaders(String producerId, long sequence) {
    return new String[] {"Producer-Id", producerId, "Producer-Sequence", Long.toString(sequence)};
  }

  CountingJob selectGateway(ApiClient otherGateway) {
    return new CountingJob(otherGateway, name);
  }

  String getPath(String suffix) {
    return "/v1/jobs/" + name + suffix;
  }

  ApiResponse postCsv(String body, String... headers) {
    return gateway.postRecords(name, "text/csv", body, headers);
  }

  void closeWindows(long timeMillis) {
    gateway.postWatermark(name, timeMillis).requireStatus(200);
  }

  ApiResponse resetSource(String body) {
    return gateway.sendPost(getPath("/source/reset"), "application/json", body);
  }

  /** Waits for the pause at another topic, and confirms the ID that its error names. */
  void resetToCurrentTopic(String positionField) {
    String topicId = waitForSourcePause().replaceAll(".*--topic-id=(\\S+).*", "$1");
    resetSource("{\"topic_id\": \"%s\", %s}".formatted(topicId, positionField)).requireStatus(200);
    waitUntilSourceIsRead();
  }

  /** Returns the job's {@code source_error}. */
  String waitForSourcePause() {
    Waits.waitUntil(
        "code=source_paused",
        SOURCE_TIMEOUT,
        () -> getStatus().at("/problems/0/code").asString("").equals("source_paused"));
    return getStatus().path("source_error").asString();
  }

  /** Waits for the messages that the topic had at the job's submission or at its pause. */
  void waitUntilSourceIsRead() {
    Waits.waitUntil(
        "lag_messages=0",
        SOURCE_TIMEOUT,
        () -> getStatus().at("/kafka_source/lag_messages").toString().equals("0"));
  }

  JsonNode getStatus() {
    return gateway.getJobStatus(name);
  }

  /** Returns the only row of the exact result of the window that holds {@code timeMillis}. */
  JsonNode waitForTotals(long timeMillis) {
    long startMillis = timeMillis - timeMillis % WINDOW_MILLIS;
    return gateway.waitForExactResult(name, QUERY, startMillis).at("/groups/0/rows/0");
  }

  long waitForRowCount(long timeMillis) {
    return waitForTotals(timeMillis).get("row_count").asLong();
  }

  /** Returns the sum of the row counts of all exact results. */
  long sumRowCounts() {
    return gateway.listResults(name, QUERY).stream()
        .filter(result -> result.get("status").asString().equals("exact"))
        .mapToLong(result -> result.at("/groups/0/rows/0/row_count").asLong(0))
        .sum();
  }

  List<JsonNode> listRejected() {
    List<JsonNode> records = new ArrayList<>();
    String cursor = "";
    do {
      JsonNode page =
          gateway.sendGet(getPath("/rejected?cursor=" + cursor)).requireStatus(200).parseJson();
      page.get("rejected").forEach(records::add);
      cursor = page.hasNonNull("next") ? page.get("next").asString() : "";
    } while (!cursor.isEmpty());
    return records;
  }

  @Override
  public void close() {
    gateway.deleteJob(name);
  }
}
