package dev.ridethrough.generator;

import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.util.BitSet;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** One producer: its requests, their headers and its watermark. Thread-safe. */
final class Producer implements AutoCloseable {
  /** One acknowledged batch in this many is sent again, as if the reply had been lost. */
  private static final int REPEAT_PERIOD = 200;

  private final Workload workload;
  private final int index;
  private final boolean anonymous;
  private final String producerId;
  private final String jobPath;
  private final BatchFormat format;
  private final GatewayPool gateways;
  private final NavigableSet<Long> unansweredSequences = new TreeSet<>();
  private long nextSequence;

  Producer(Workload workload, Delivery delivery, int index) {
    this.workload = workload;
    this.index = index;
    anonymous = index >= delivery.countNamedProducers(workload);
    producerId = "generator-" + workload.population().seed() + "-" + index;
    jobPath = "/v1/jobs/" + delivery.job();
    format = delivery.formats().get(index % delivery.formats().size());
    gateways = new GatewayPool(delivery.gatewayUrls(), delivery.credentials(), index);
  }

  int getIndex() {
    return index;
  }

  /** Returns how long after its interval a live batch is sent. Windows close after about 500 ms. */
  long getDelayMillis(long sequence) {
    return anonymous ? 300 + Math.floorMod(Population.mixBits(sequence), 350) : 0;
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
    if (anonymous) {
      return;
    }
    requireStatus(
        Set.of(200),
        gateways.sendRequest(
            jobPath + "/records",
            0,
            request -> addHeaders(request, watermarkMillis).POST(BodyPublishers.noBody())));
  }

  /** Stops holding windows open. */
  void unregisterProducer() throws InterruptedException {
    if (!anonymous) {
      gateways.sendRequest(jobPath + "/producers/" + producerId, 0, HttpRequest.Builder::DELETE);
    }
  }

  /** Returns once the batch, and its repetition if it has one, has been answered. */
  void sendBatch(long sequence, byte[] body, int rowCount, Consumer<BatchOutcome> listener)
      throws InterruptedException {
    BatchOutcome outcome =
        anonymous
            ? exchangeAnonymousBatch(sequence, body, rowCount)
            : exchangeBatch(sequence, body, rowCount, false);
    listener.accept(outcome);
    synchronized (this) {
      unansweredSequences.remove(sequence);
    }
    if (!anonymous
        && outcome.rejectedRows().isEmpty()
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
    return parseOutcome(answer, sequence, rowCount, repeated, sentAtMillis);
  }

  private BatchOutcome exchangeAnonymousBatch(long sequence, byte[] body, int rowCount)
      throws InterruptedException {
    long sentAtMillis = System.currentTimeMillis();
    Optional<GatewayPool.Answer> answer =
        gateways.sendRequestOnce(
            jobPath + "/records",
            Population.mixBits(sequence) >>> 48,
            request ->
                request
                    .header("Content-Type", format.getContentType())
                    .POST(BodyPublishers.ofByteArray(body)));
    if (answer.isPresent()) {
      return parseOutcome(answer.get(), sequence, rowCount, false, sentAtMillis);
    }
    BitSet allRows = new BitSet();
    allRows.set(0, rowCount);
    return new BatchOutcome(
        index,
        sequence,
        false,
        rowCount,
        0,
        allRows,
        Set.of(BatchOutcome.UNKNOWN_REASON),
        true,
        sentAtMillis,
        System.currentTimeMillis());
  }

  private BatchOutcome parseOutcome(
      GatewayPool.Answer answer, long sequence, int rowCount, boolean repeated, long sentAtMillis) {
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
