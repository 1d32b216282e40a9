package dev.ridethrough.core.gateway.ingest;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * The answers to recently committed batches, in generations that expire whole. No other part of the
 * ledger's state depends on it, so a snapshot omits it and a restarted gateway rebuilds it from the
 * retained entries.
 */
final class BatchTable {
  /** The active time for which an answer is kept, at least. */
  static final long RETENTION_MILLIS = 600_000;

  /** The size at which gateways refuse further deduplicated batches. */
  static final int MAX_BATCH_COUNT = 6_000_000;

  private static final long GENERATION_MILLIS = 60_000;

  private record Generation(long endMillis, Long2ObjectMap<AcceptedRange> answers) {}

  /** Newest first. */
  private final Deque<Generation> generations = new ArrayDeque<>();

  @Nullable AcceptedRange findAnswer(long batchId) {
    for (Generation generation : generations) {
      AcceptedRange answer = generation.answers.get(batchId);
      if (answer != null) {
        return answer;
      }
    }
    return null;
  }

  void addAttempt(long batchId, AcceptedRange range, long activeMillis) {
    AcceptedRange previous = findAnswer(batchId);
    AcceptedRange answer = previous == null ? range : previous.mergeAttempt(range);
    if (generations.isEmpty() || generations.getFirst().endMillis <= activeMillis) {
      generations.addFirst(
          new Generation(activeMillis + GENERATION_MILLIS, new Long2ObjectOpenHashMap<>()));
    }
    AcceptedRange sharedAnswer = answer.equals(AcceptedRange.ALL) ? AcceptedRange.ALL : answer;
    generations.getFirst().answers.put(batchId, sharedAnswer);
  }

  void removeExpired(long activeMillis) {
    while (!generations.isEmpty()
        && generations.getLast().endMillis + RETENTION_MILLIS <= activeMillis) {
      generations.removeLast();
    }
  }

  boolean isFull() {
    int batchCount = 0;
    for (Generation generation : generations) {
      batchCount += generation.answers.size();
    }
    return batchCount >= MAX_BATCH_COUNT;
  }
}
