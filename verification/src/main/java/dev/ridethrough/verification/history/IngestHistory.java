package dev.ridethrough.verification.history;

import dev.ridethrough.generator.BatchOutcome;
import dev.ridethrough.verification.oracle.Oracle;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.LongUnaryOperator;

/** Records the answers that producers receive, and checks them. Thread-safe. */
public final class IngestHistory implements Oracle.RejectionLookup {
  private record BatchId(int producerIndex, long sequence) {}

  /** The job's source.producer_timeout of 10 s, less one second for this class's resolution. */
  private static final int PRODUCER_TIMEOUT_SECONDS = 9;

  /** The job's source.watermark_delay of 500 ms, less one batch that the producer may lag by. */
  private static final long CURRENT_WATERMARK_AGE_MILLIS = 400;

  /** The longest time that a producer gets to send its backlog after a timeout. */
  private static final long CATCH_UP_TIMEOUT_MILLIS = 60_000;

  private static final class ProducerProgress {
    private final BitSet answeredSequences = new BitSet();
    private final BitSet unheldSequences = new BitSet();

    /** The first unanswered sequence by time, while the producer may have lost its hold. */
    private final NavigableMap<Long, Integer> runLengthsByTime = new TreeMap<>();

    /** The second at which the run of answered sequences, and so the watermark, last advanced. */
    private int advancedSecond;

    /** Batches sent before this time may be late, because the producer may have lost its hold. */
    private long timedOutUntilMillis;
  }

  private final Violations violations;
  private final RequestHistory requests;
  private final LongUnaryOperator watermarkBySequence;
  private final long originMillis;
  private final int namedProducerCount;
  private final Map<Integer, ProducerProgress> producers = new HashMap<>();
  private final Map<BatchId, BatchOutcome> rejections = new HashMap<>();
  private final BitSet secondsWithAcknowledgement = new BitSet();
  private final List<Long> latenciesMillis = new ArrayList<>();
  private long acceptedCount;
  private long rejectedCount;
  private boolean clockFaultInjected;

  /**
   * {@code originMillis} precedes the first request. Producers after the named ones are anonymous.
   * {@code watermarkBySequence} gives a producer's watermark from its first unanswered sequence.
   */
  public IngestHistory(
      Violations violations,
      RequestHistory requests,
      long originMillis,
      int namedProducerCount,
      LongUnaryOperator watermarkBySequence) {
    this.requests = requests;
    this.watermarkBySequence = watermarkBySequence;
    this.namedProducerCount = namedProducerCount;
    this.violations = violations;
    this.originMillis = originMillis;
  }

  public synchronized void recordOutcome(BatchOutcome outcome) {
    int rejectedRowCount = outcome.rejectedRows().cardinality();
    if (outcome.acceptedCount() + rejectedRowCount != outcome.rowCount()
        || outcome.rejectedRows().length() > outcome.rowCount()) {
      reportViolation(Promise.ANSWER_ACCOUNTS_FOR_EVERY_RECORD, outcome);
    }
    if (outcome.repeated()) {
      if (rejectedRowCount > 0) {
        reportViolation(Promise.RETRY_GETS_SAME_ANSWER, outcome);
      }
      return;
    }
    acceptedCount += outcome.acceptedCount();
    rejectedCount += rejectedRowCount;
    if (outcome.producerIndex() < namedProducerCount) {
      latenciesMillis.add(outcome.answeredAtMillis() - outcome.sentAtMillis());
    } else {
      requests.recordRequest(
          "anonymous batches",
          outcome.sentAtMillis(),
          outcome.answeredAtMillis(),
          isUnanswered(outcome) ? "5xx or no reply" : null);
    }
    ProducerProgress producer = advanceProducer(outcome);
    if (outcome.producerIndex() >= namedProducerCount
        || outcome.sentAtMillis() < producer.timedOutUntilMillis) {
      producer.unheldSequences.set(Math.toIntExact(outcome.sequence()));
    }
    trackCatchUp(producer, outcome);
    if (rejectedRowCount > 0) {
      rejections.put(new BatchId(outcome.producerIndex(), outcome.sequence()), outcome);
      checkReasons(outcome);
    }
  }

  /** While set, "future" is a valid answer, since it refers to the cluster's clock. */
  public synchronized void setClockFaultInjected(boolean injected) {
    clockFaultInjected = injected;
  }

  @Override
  public synchronized boolean isUnheld(int producerIndex, long sequence) {
    return getProducer(producerIndex).unheldSequences.get(Math.toIntExact(sequence));
  }

  @Override
  public synchronized Optional<BatchOutcome> findRejection(int producerIndex, long sequence) {
    return Optional.ofNullable(rejections.get(new BatchId(producerIndex, sequence)));
  }

  /** Returns the length of the producer's unbroken run of answered sequences. */
  public synchronized long countAnsweredBatches(int producerIndex) {
    return getProducer(producerIndex).answeredSequences.nextClearBit(0);
  }

  public synchronized long getAcceptedCount() {
    return acceptedCount;
  }

  public synchronized long getRejectedCount() {
    return rejectedCount;
  }

  /** Returns each named batch's time from its first attempt to its answer. */
  public synchronized Distribution getLatencies() {
    return getLatencies(0);
  }

  /** Returns the latencies without the first {@code skippedCount}, in the order of the answers. */
  public synchronized Distribution getLatencies(int skippedCount) {
    return Distribution.ofValues(
        latenciesMillis.stream().skip(skippedCount).mapToLong(Long::longValue));
  }

  private ProducerProgress advanceProducer(BatchOutcome outcome) {
    ProducerProgress producer = getProducer(outcome.producerIndex());
    int second =
        Math.max(
            producer.advancedSecond, (int) ((outcome.answeredAtMillis() - originMillis) / 1000));
    if (secondsWithAcknowledgement.get(producer.advancedSecond, second).cardinality()
        >= PRODUCER_TIMEOUT_SECONDS) {
      // The producer then stays behind closed windows until it has sent its backlog.
      producer.timedOutUntilMillis = outcome.answeredAtMillis() + CATCH_UP_TIMEOUT_MILLIS;
    }
    if (producer.answeredSequences.nextClearBit(0) == outcome.sequence()) {
      producer.advancedSecond = second;
    }
    producer.answeredSequences.set(Math.toIntExact(outcome.sequence()));
    if (outcome.acceptedCount() > 0) {
      secondsWithAcknowledgement.set(second);
    }
    return producer;
  }

  /** A producer holds windows again once a watermark that no close can have passed is stored. */
  private void trackCatchUp(ProducerProgress producer, BatchOutcome outcome) {
    if (outcome.sentAtMillis() >= producer.timedOutUntilMillis) {
      return;
    }
    Map.Entry<Long, Integer> run = producer.runLengthsByTime.lowerEntry(outcome.sentAtMillis());
    if (run != null
        && outcome.acceptedCount() > 0
        && outcome.answeredAtMillis() - watermarkBySequence.applyAsLong(run.getValue())
            <= CURRENT_WATERMARK_AGE_MILLIS) {
      producer.timedOutUntilMillis = 0;
      producer.runLengthsByTime.clear();
    } else {
      producer.runLengthsByTime.put(
          outcome.answeredAtMillis(), producer.answeredSequences.nextClearBit(0));
    }
  }

  /** A named producer repeats a batch until it has an answer. */
  private boolean isUnanswered(BatchOutcome outcome) {
    return outcome.producerIndex() >= namedProducerCount && outcome.hadUnknownAttempt();
  }

  private void checkReasons(BatchOutcome outcome) {
    for (String reason : outcome.rejectionReasons()) {
      if (reason.equals("late")) {
        if (!isUnheld(outcome.producerIndex(), outcome.sequence())) {
          reportViolation(Promise.HELD_RECORD_IS_ON_TIME, outcome);
        }
      } else if (!(reason.equals(BatchOutcome.UNKNOWN_REASON) && isUnanswered(outcome))
          && !(reason.equals("future") && clockFaultInjected)) {
        reportViolation(Promise.VALID_RECORD_IS_ACCEPTED, outcome);
      }
    }
  }

  private ProducerProgress getProducer(int producerIndex) {
    return producers.computeIfAbsent(producerIndex, _ -> new ProducerProgress());
  }

  private void reportViolation(Promise promise, BatchOutcome outcome) {
    violations.addViolation(
        promise,
        "producer=%d sequence=%d rowCount=%d accepted=%d rejected=%d reasons=%s latency_ms=%d"
            .formatted(
                outcome.producerIndex(),
                outcome.sequence(),
                outcome.rowCount(),
                outcome.acceptedCount(),
                outcome.rejectedRows().cardinality(),
                outcome.rejectionReasons(),
                outcome.answeredAtMillis() - outcome.sentAtMillis()));
  }
}
