package dev.ridethrough.gateway.deduplication;

import dev.ridethrough.gateway.batch.AcceptedRange;
import dev.ridethrough.gateway.batch.BatchResponse;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The answers to recently committed batches, in generations that expire whole. No other part of the
 * ledger's state depends on it, so a snapshot omits it and a restarted gateway rebuilds it from the
 * retained entries.
 */
public final class BatchTable {
  /** The active time for which an answer is kept, at least. */
  public static final long RETENTION_MILLIS = 600_000;

  /** The size at which gateways refuse further deduplicated batches. */
  public static final int MAX_BATCH_COUNT = 6_000_000;

  private static final long GENERATION_MILLIS = 60_000;

  /** Generations that outlast the retention are merged up to this size, to keep lookups fast. */
  private static final int MAX_MERGED_BATCH_COUNT = 65_536;

  /** A key and a reference, in a hash table that has just doubled. */
  private static final int BATCH_BYTES = 32;

  private static final int ANSWER_BYTES = 128;

  private static final class Generation {
    final long endMillis;
    final Long2ObjectMap<BatchResponse> answers = new Long2ObjectOpenHashMap<>();

    /** The answers are kept until the rows before this time can no longer be accepted. */
    long requiredUntilMillis;

    int distinctAnswerCount;

    Generation(long endMillis) {
      this.endMillis = endMillis;
    }
  }

  /** Newest first. */
  private final List<Generation> generations = new ArrayList<>();

  /** The newest generation's distinct answers, so that equal ones share an object. */
  private final Map<BatchResponse, BatchResponse> sharedAnswers = new HashMap<>();

  public @Nullable BatchResponse findAnswer(long batchId) {
    for (Generation generation : generations) {
      BatchResponse answer = generation.answers.get(batchId);
      if (answer != null) {
        return answer;
      }
    }
    return null;
  }

  public void addAttempt(long batchId, AcceptedRange range, long activeMillis) {
    addAttempt(batchId, new BatchResponse(range, null), activeMillis, 0);
  }

  /**
   * Also keeps the answer until the final time reaches {@code requiredUntilMillis}. Before that, a
   * repeat could be stored as late rows, whose block IDs differ from those of the first attempt.
   */
  public void addAttempt(
      long batchId, BatchResponse attempt, long activeMillis, long requiredUntilMillis) {
    BatchResponse previous = findAnswer(batchId);
    BatchResponse answer = previous == null ? attempt : previous.mergeAttempt(attempt);
    if (generations.isEmpty() || generations.getFirst().endMillis <= activeMillis) {
      generations.addFirst(new Generation(activeMillis + GENERATION_MILLIS));
      sharedAnswers.clear();
    }
    BatchResponse sharedAnswer = sharedAnswers.computeIfAbsent(answer, _ -> answer);
    Generation newest = generations.getFirst();
    newest.answers.put(batchId, sharedAnswer);
    newest.distinctAnswerCount = sharedAnswers.size();
    newest.requiredUntilMillis = Math.max(newest.requiredUntilMillis, requiredUntilMillis);
  }

  public void removeExpired(long activeMillis, long finalMillis) {
    Generation older = null;
    for (int index = generations.size() - 1;
        index >= 0 && generations.get(index).endMillis + RETENTION_MILLIS <= activeMillis;
        index--) {
      Generation generation = generations.get(index);
      if (generation.requiredUntilMillis <= finalMillis) {
        generations.remove(index);
      } else if (older != null
          && older.answers.size() + generation.answers.size() <= MAX_MERGED_BATCH_COUNT) {
        older.answers.putAll(generation.answers);
        older.distinctAnswerCount += generation.distinctAnswerCount;
        older.requiredUntilMillis =
            Math.max(older.requiredUntilMillis, generation.requiredUntilMillis);
        generations.remove(index);
      } else {
        older = generation;
      }
    }
  }

  public long estimateHeapBytes() {
    return generations.stream()
        .mapToLong(
            each ->
                (long) BATCH_BYTES * each.answers.size()
                    + (long) ANSWER_BYTES * each.distinctAnswerCount)
        .sum();
  }

  public boolean isFull() {
    int batchCount = 0;
    for (Generation generation : generations) {
      batchCount += generation.answers.size();
    }
    return batchCount >= MAX_BATCH_COUNT;
  }
}
