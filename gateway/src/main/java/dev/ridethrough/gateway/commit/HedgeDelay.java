package dev.ridethrough.gateway.commit;

import dev.ridethrough.core.node.Clock;
import dev.ridethrough.gateway.batch.BatchRequest;
import dev.ridethrough.gateway.batch.ProducerHeaders;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.function.BooleanSupplier;

/**
 * Delays a likely hedge while the log is slow, until the batches that this gateway had in flight at
 * its arrival are committed. The first attempt has reached the same log before those, so it is
 * committed by then, and the hedge stores nothing. See {@code
 * journal/bugs/repair-delays-live-appends.md}.
 */
final class HedgeDelay {
  /**
   * A little below the Java client's hedge delay. On a faster log, a hedge bypasses a slow gateway.
   */
  private static final long SLOW_APPEND_MILLIS = 150;

  private static final int MAX_PRODUCER_COUNT = 4_096;

  private final Clock clock;

  /** The start of each batch whose blocks are in flight, by its number. */
  private final SequencedMap<Long, Long> appendStartsMillis = new LinkedHashMap<>();

  private final SequencedSet<Long> uncommittedNumbers = new LinkedHashSet<>();

  /** The producers whose latest batch here was not committed by another attempt, oldest first. */
  private final SequencedSet<String> localProducerIds = new LinkedHashSet<>();

  private long nextNumber;

  HedgeDelay(Clock clock) {
    this.clock = clock;
  }

  /** Returns the number for the two calls that must follow. */
  long startBatch() {
    appendStartsMillis.put(nextNumber, clock.getMonotonicMillis());
    uncommittedNumbers.add(nextNumber);
    return nextNumber++;
  }

  void finishAppends(long number) {
    appendStartsMillis.remove(number);
  }

  void finishBatch(long number) {
    finishAppends(number);
    uncommittedNumbers.remove(number);
  }

  void recordCommit(BatchRequest request, boolean isFirstCommit) {
    if (request.producer() instanceof ProducerHeaders producer) {
      if (!isFirstCommit) {
        localProducerIds.remove(producer.id());
        return;
      }
      localProducerIds.addLast(producer.id());
      if (localProducerIds.size() > MAX_PRODUCER_COUNT) {
        localProducerIds.removeFirst();
      }
    }
  }

  /** Returns the condition under which a request that arrives now may be stored. */
  BooleanSupplier createCondition(BatchRequest request) {
    boolean isDelayed =
        !appendStartsMillis.isEmpty()
            && clock.getMonotonicMillis() - appendStartsMillis.firstEntry().getValue()
                >= SLOW_APPEND_MILLIS
            && request.producer() instanceof ProducerHeaders producer
            && producer.sequence() != null
            && request.sourceAdvance() == null
            && !localProducerIds.contains(producer.id());
    long endNumber = isDelayed ? nextNumber : 0;
    return () -> uncommittedNumbers.isEmpty() || uncommittedNumbers.getFirst() >= endNumber;
  }
}
