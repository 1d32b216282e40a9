package dev.ridethrough.generator;

import dev.ridethrough.client.BatchReply;
import dev.ridethrough.client.ClientOptions;
import dev.ridethrough.client.EncodedBatch;
import dev.ridethrough.client.RidethroughClient;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.BitSet;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;

/** One producer: its requests, their headers and its watermark. Thread-safe. */
final class Producer {
  /** One acknowledged batch in this many is sent again, as if the reply had been lost. */
  private static final int REPEAT_PERIOD = 200;

  private static final Duration ANONYMOUS_REQUEST_TIMEOUT = Duration.ofSeconds(30);

  /** No attempt lasts this long, so none is hedged. */
  private static final Duration DISABLED_HEDGE_DELAY = Duration.ofDays(1);

  private final Workload workload;
  private final int index;
  private final boolean anonymous;
  private final String producerId;
  private final String job;
  private final BatchFormat format;
  private final RidethroughClient client;
  private final NavigableSet<Long> unansweredSequences = new TreeSet<>();
  private long nextSequence;

  Producer(Workload workload, Delivery delivery, int index) {
    this.workload = workload;
    this.index = index;
    anonymous = index >= delivery.countNamedProducers(workload);
    producerId = "generator-" + workload.population().seed() + "-" + index;
    job = delivery.job();
    format = delivery.formats().get(index % delivery.formats().size());
    // Waiting for Retry-After would leave a saturated cluster idle, and understate its throughput.
    ClientOptions options =
        delivery
            .credentials()
            .createClientOptions(delivery.gatewayUrls())
            .setRetryTimeout(ChronoUnit.FOREVER.getDuration())
            .setMaxRetryAfter(Duration.ZERO);
    if (anonymous) {
      options.setRequestTimeout(ANONYMOUS_REQUEST_TIMEOUT);
    } else if (index < delivery.unhedgedCount()) {
      options.setHedgeDelay(DISABLED_HEDGE_DELAY);
    }
    client = new RidethroughClient(options).withPreferredGateway(index);
  }

  int getIndex() {
    return index;
  }

  /** Returns how long after its interval a live batch is sent. Windows close after about 500 ms. */
  long getDelayMillis(long sequence) {
    return anonymous ? 300 + Math.floorMod(Population.mixBits(sequence), 350) : 0;
  }

  byte[] encodeBatch(ReadingBatch batch) {
    return format.encodeBatch(batch, workload.population().schema());
  }

  synchronized long getNextSequence() {
    return nextSequence;
  }

  /** Marks the next sequence as in flight; {@link #sendBatch} must follow. */
  synchronized void openNextSequence() {
    unansweredSequences.add(nextSequence++);
  }

  /** Registers the producer, or advances its watermark without records. */
  void sendHeartbeat(long watermarkMillis) {
    if (!anonymous) {
      client.sendHeartbeat(job, producerId, Instant.ofEpochMilli(watermarkMillis));
    }
  }

  /** Stops holding windows open. */
  void unregisterProducer() {
    if (!anonymous) {
      client.deleteProducer(job, producerId);
    }
  }

  /** Returns once the batch, and its repetition if it has one, has been answered. */
  void sendBatch(long sequence, byte[] body, int rowCount, Consumer<BatchOutcome> listener) {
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

  private BatchOutcome exchangeBatch(long sequence, byte[] body, int rowCount, boolean repeated) {
    long sentAtMillis = System.currentTimeMillis();

    BatchReply answer =
        (repeated ? client.withPreferredGateway(index + 1) : client)
            .sendBatch(
                job,
                new EncodedBatch(producerId, sequence, null, format.getContentType(), body),
                () -> Instant.ofEpochMilli(computeWatermarkMillis(sequence)));
    return createOutcome(answer, sequence, rowCount, repeated, sentAtMillis);
  }

  private BatchOutcome exchangeAnonymousBatch(long sequence, byte[] body, int rowCount) {
    long sentAtMillis = System.currentTimeMillis();
    Optional<BatchReply> answer =
        client
            .withPreferredGateway((int) Population.mixBits(sequence) + index)
            .sendAnonymousBatch(job, format.getContentType(), body);
    if (answer.isPresent()) {
      return createOutcome(answer.get(), sequence, rowCount, false, sentAtMillis);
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

  private BatchOutcome createOutcome(
      BatchReply answer, long sequence, int rowCount, boolean repeated, long sentAtMillis) {
    BitSet rejectedRows = new BitSet();
    Set<String> reasons = new TreeSet<>();
    for (BatchReply.Rejection rejection : answer.rejections()) {
      rejectedRows.set(rejection.index());
      reasons.add(rejection.reason());
    }
    return new BatchOutcome(
        index,
        sequence,
        repeated,
        rowCount,
        Math.toIntExact(answer.acceptedCount()),
        rejectedRows,
        reasons,
        answer.followsUnknownAttempt(),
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
}
