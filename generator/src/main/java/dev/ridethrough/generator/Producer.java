package dev.ridethrough.generator;

import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.util.BitSet;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** One named producer: its requests, their headers and its watermark. Thread-safe. */
final class Producer implements AutoCloseable {
  /** One acknowledged batch in this many is sent again, as if the reply had been lost. */
  private static final int REPEAT_PERIOD = 200;

  private final Workload workload;
  private final int index;
  private final String producerId;
  private final String jobPath;
  private final BatchFormat format;
  private final GatewayPool gateways;
  private final NavigableSet<Long> unansweredSequences = new TreeSet<>();
  private long nextSequence;

  Producer(Workload workload, Delivery delivery, int index) {
    this.workload = workload;
    this.index = index;
    producerId = "generator-" + workload.population().seed() + "-" + index;
    jobPath = "/v1/jobs/" + delivery.job();
    format = delivery.formats().get(index % delivery.formats().size());
    gateways = new GatewayPool(delivery.gatewayUrls(), delivery.credentials(), index);
  }

  int getIndex() {
    return index;
  }

  byte[] encodeBatch(ReadingBatch batch) {
    return format.encodeBatch(batch, workload.population().stringIds());
  }

  synchronized long getNextSequence() {
    return nextSequence;
  }

  /** Marks the next sequence as in flight; {@link #sendBatch} must follow. */
  synchronized void openNextSequence() {
    unansweredSequences.add(nextSequence++);
  }

  /** Registers the producer, or advances its watermark without records. */
  void sendHeartbeat(long watermarkMillis) throws InterruptedException {
    requireStatus(
        Set.of(200),
        gateways.sendRequest(
            jobPath + "/records",
            0,
            request -> addHeaders(request, watermarkMillis).POST(BodyPublishers.noBody())));
  }

  /** Stops holding windows open. */
  void unregisterProducer() throws InterruptedException {
    gateways.sendRequest(jobPath + "/producers/" + producerId, 0, HttpRequest.Builder::DELETE);
  }

  /** Returns once the batch, and its repetition if it has one, has been answered. */
  void sendBatch(long sequence, byte[] body, int rowCount, Consumer<BatchOutcome> listener)
      throws InterruptedException {
    BatchOutcome outcome = exchangeBatch(sequence, body, rowCount, false);
    listener.accept(outcome);
    synchronized (this) {
      unansweredSequences.remove(sequence);
    }
    if (outcome.rejectedRows().isEmpty()
        && (sequence + 37L * index) % REPEAT_PERIOD == REPEAT_PERIOD / 10) {
      listener.accept(exchangeBatch(sequence, body, rowCount, true));
    }
  }

  @Override
  public void close() {
    gateways.close();
  }

  private BatchOutcome exchangeBatch(long sequence, byte[] body, int rowCount, boolean repeated)
      throws InterruptedException {
    long sentAtMillis = System.currentTimeMillis();
    GatewayPool.Answer answer =
        gateways.sendRequest(
            jobPath + "/records",
            repeated ? 1 : 0,
            request ->
                addHeaders(request, computeWatermarkMillis(sequence))
                    .header("Producer-Sequence", Long.toString(sequence))
                    .POST(BodyPublishers.ofByteArray(body)));
    requireStatus(Set.of(200, 422), answer);
    JsonNode json = JsonMapper.shared().readTree(answer.body());
    BitSet rejectedRows = new BitSet();
    Set<String> reasons = new TreeSet<>();
    for (JsonNode rejection : json.path("rejected")) {
      rejectedRows.set(rejection.required("index").asInt());
      reasons.add(rejection.required("reason").asString());
    }
    return new BatchOutcome(
        index,
        sequence,
        repeated,
        rowCount,
        json.required("accepted").asInt(),
        rejectedRows,
        reasons,
        answer.hadUnknownAttempt(),
        sentAtMillis,
        System.currentTimeMillis());
  }

  /** Returns the earliest event time of any unanswered or unsent batch other than this one. */
  private synchronized long computeWatermarkMillis(long sequence) {
    return workload.getEarliestTimeMillis(
        unansweredSequences.stream()
            .filter(other -> other != sequence)
            .findFirst()
            .orElse(nextSequence));
  }

  private HttpRequest.Builder addHeaders(HttpRequest.Builder request, long watermarkMillis) {
    return request
        .header("Content-Type", format.getContentType())
        .header("Producer-Id", producerId)
        .header("Producer-Watermark", Long.toString(watermarkMillis));
  }

  private void requireStatus(Set<Integer> expectedStatuses, GatewayPool.Answer answer) {
    if (!expectedStatuses.contains(answer.status())) {
      throw new IllegalStateException(
          "POST %s/records of producer=%s failed with status=%d: %s"
              .formatted(jobPath, producerId, answer.status(), answer.body()));
    }
  }
}
