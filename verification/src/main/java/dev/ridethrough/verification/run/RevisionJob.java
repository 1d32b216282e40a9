package dev.ridethrough.verification.run;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ridethrough.client.BatchReply;
import dev.ridethrough.client.ClientOptions;
import dev.ridethrough.client.EncodedBatch;
import dev.ridethrough.client.RidethroughClient;
import dev.ridethrough.verification.Waits;
import dev.ridethrough.verification.cluster.LocalCluster;
import dev.ridethrough.verification.history.Promise;
import dev.ridethrough.verification.history.RevisionHistory;
import dev.ridethrough.verification.history.RevisionHistory.Revision;
import dev.ridethrough.verification.history.RevisionHistory.SentRecord;
import dev.ridethrough.verification.history.Violations;
import dev.ridethrough.verification.http.ApiClient;
import java.io.UncheckedIOException;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import tools.jackson.databind.JsonNode;

/**
 * A small job beside the checked one, with its producer and readers. Sums do not show which late
 * records a revision counts, so this job groups by record ID.
 */
public final class RevisionJob implements AutoCloseable {
  private static final String NAME = "revisions";
  private static final String QUERY = "records";
  private static final long WINDOW_MILLIS = 2_000;
  private static final long LATENESS_MILLIS = 10_000;
  private static final long REVISION_INTERVAL_MILLIS = 1_000;
  private static final Duration REQUEST_INTERVAL = Duration.ofMillis(200);

  /** A batch has one record of each age. The oldest races with the final version of its window. */
  private static final List<Long> AGES_MILLIS = List.of(0L, 1_000L, 3_000L, 5_000L, 11_500L);

  private final RevisionHistory history;
  private final Violations violations;
  private final RidethroughClient client;
  private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
  private final CompletableFuture<Void> producer;
  private volatile boolean isLoadFinished;

  /** Submits the job and starts its clients. */
  public RevisionJob(LocalCluster cluster, Violations violations) {
    this.violations = violations;
    history = new RevisionHistory(LATENESS_MILLIS, REVISION_INTERVAL_MILLIS, violations);
    client = new RidethroughClient(new ClientOptions(cluster.listGatewayUrls()));
    cluster.getGateway(0).submitJob(formatYaml()).requireStatus(201);
    producer = startTask(this::sendBatches);
    for (URI url : cluster.listGatewayUrls()) {
      ApiClient gateway = new ApiClient(url).withTimeout(Duration.ofSeconds(10));
      var _ = startTask(() -> pollRevisions(gateway));
    }
  }

  /** Stops the load, and returns the history once all windows are final or the timeout expires. */
  public RevisionHistory finishLoad() {
    isLoadFinished = true;
    producer.join();
    Waits.pollCondition(
        Testbed.RECOVERY_TIMEOUT.plusMillis(LATENESS_MILLIS),
        () -> history.findOldestUnfinishedEnd().isEmpty());
    close();
    return history;
  }

  @Override
  public void close() {
    executor.shutdownNow();
  }

  private static String formatYaml() {
    return """
    name: %s
    source:
      name: events
      columns: {id: BIGINT, ts: TIMESTAMP}
      partition_key: id
      event_time: ts
      watermark_delay: 500ms
      allowed_lateness: %dms
      revision_interval: %dms
      partitions: 6
    queries:
      %s:
        sql: >
          SELECT window_start, window_end, id, COUNT(*) AS record_count
          FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(ts), INTERVAL '%d' SECOND))
          GROUP BY window_start, window_end, id
    """
        .formatted(NAME, LATENESS_MILLIS, REVISION_INTERVAL_MILLIS, QUERY, WINDOW_MILLIS / 1_000);
  }

  private CompletableFuture<Void> startTask(Runnable task) {
    return CompletableFuture.runAsync(task, executor)
        .exceptionally(
            failure -> {
              if (!executor.isShutdown()) {
                violations.addViolation(
                    Promise.RESULT_IS_WELL_FORMED,
                    "a client of job=%s stopped: %s".formatted(NAME, failure));
              }
              return null;
            });
  }

  private void sendBatches() {
    for (long sequence = 0; !isLoadFinished; sequence++) {
      sendBatch(sequence);
      Waits.sleepFor(REQUEST_INTERVAL);
    }
    client.deleteProducer(NAME, NAME);
  }

  private void sendBatch(long sequence) {
    long sentAtMillis = System.currentTimeMillis();
    long firstId = sequence * AGES_MILLIS.size();
    StringBuilder body = new StringBuilder("id,ts\n");
    for (int index = 0; index < AGES_MILLIS.size(); index++) {
      body.append("%d,%d\n".formatted(firstId + index, sentAtMillis - AGES_MILLIS.get(index)));
    }
    Instant watermark = Instant.ofEpochMilli(sentAtMillis);
    BatchReply reply =
        client.sendBatch(
            NAME,
            new EncodedBatch(
                NAME, sequence, watermark, "text/csv", body.toString().getBytes(UTF_8)));
    long answeredAtMillis = System.currentTimeMillis();
    Map<Integer, String> reasonsByIndex = new HashMap<>();
    reply.rejections().forEach(each -> reasonsByIndex.put(each.index(), each.reason()));
    for (int index = 0; index < AGES_MILLIS.size(); index++) {
      long endMillis =
          ((sentAtMillis - AGES_MILLIS.get(index)) / WINDOW_MILLIS + 1) * WINDOW_MILLIS;
      String reason = reasonsByIndex.get(index);
      SentRecord record =
          new SentRecord(firstId + index, reason == null, sentAtMillis, answeredAtMillis);
      history.addRecord(endMillis, record);
      if (reason != null
          && !(reason.equals("late") && answeredAtMillis >= endMillis + LATENESS_MILLIS)) {
        violations.addViolation(
            Promise.VALID_RECORD_IS_ACCEPTED,
            "job=%s rejected %s with reason=%s".formatted(NAME, record, reason));
      }
    }
  }

  private void pollRevisions(ApiClient gateway) {
    while (true) {
      Waits.sleepFor(REQUEST_INTERVAL);
      long fromMillis = history.findOldestUnfinishedEnd().orElse(WINDOW_MILLIS) - WINDOW_MILLIS;
      try {
        gateway.listResults(NAME, QUERY, fromMillis).stream()
            .filter(result -> result.required("status").asString().equals("exact"))
            .forEach(this::recordRevision);
      } catch (UncheckedIOException _) {
        // The readers of the checked job hold each gateway to its availability.
      }
    }
  }

  private void recordRevision(JsonNode result) {
    Map<Long, Long> countsById = new HashMap<>();
    for (JsonNode group : result.path("groups")) {
      countsById.merge(
          group.requiredAt("/key/id").asLong(),
          group.requiredAt("/rows/0/record_count").asLong(),
          Long::sum);
    }
    history.addRevision(
        Instant.parse(result.required("window_end").asString()).toEpochMilli(),
        new Revision(
            result.required("version").asLong(),
            result.required("revision").asLong(),
            result.required("final").asBoolean(),
            countsById),
        System.currentTimeMillis());
  }
}
