package dev.ridethrough.gateway.deduplication;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import dev.ridethrough.core.time.TimeRanges;
import dev.ridethrough.gateway.batch.AcceptedRange;
import dev.ridethrough.gateway.batch.BatchResponse;
import dev.ridethrough.gateway.batch.ProducerHeaders;
import dev.ridethrough.gateway.batch.RowValidity;
import dev.ridethrough.gateway.entry.LedgerCommand.Commit;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * The answers to the latest batches, kept beyond the retention of the {@link BatchTable}. Snapshots
 * include them. No other part of the ledger's state depends on them.
 *
 * <p>An older answer with invalid rows stays until its batch's panes are final. A repeat may find
 * those rows valid, and workers would drop its larger blocks as copies of the first ones.
 */
public final class BatchResponseCache {
  static final int MAX_ANSWER_COUNT = 4_096;
  static final int MAX_OLDER_ANSWER_COUNT = 32_768;

  /** {@code requiredUntilMillis} is the end of the batch's panes, or 0 without invalid rows. */
  private record CachedResponse(BatchResponse answer, long requiredUntilMillis) {}

  private final SequencedMap<Long, CachedResponse> answersByBatchId = new LinkedHashMap<>();
  private final SequencedMap<Long, CachedResponse> olderAnswersByBatchId = new LinkedHashMap<>();

  /** No older answer is required only until this time or less. */
  private long checkedFinalMillis;

  public void readFrom(ByteReader reader) {
    for (int count = reader.readVarInt(); count > 0; count--) {
      long batchId = reader.readLong();
      BatchResponse answer =
          new BatchResponse(AcceptedRange.readFrom(reader), RowValidity.readFrom(reader));
      (count > MAX_ANSWER_COUNT ? olderAnswersByBatchId : answersByBatchId)
          .put(
              batchId,
              new CachedResponse(answer, hasInvalidRows(answer) ? reader.readVarLong() : 0));
    }
  }

  public void writeTo(ByteWriter writer) {
    writer.writeVarLong((long) olderAnswersByBatchId.size() + answersByBatchId.size());
    for (var answers : List.of(olderAnswersByBatchId, answersByBatchId)) {
      answers.forEach(
          (batchId, archived) -> {
            archived.answer.range().writeTo(writer.writeLong(batchId));
            Objects.requireNonNull(archived.answer.validity()).writeTo(writer);
            if (hasInvalidRows(archived.answer)) {
              writer.writeVarLong(archived.requiredUntilMillis);
            }
          });
    }
  }

  public @Nullable BatchResponse findAnswer(long batchId) {
    CachedResponse archived = selectMap(batchId).get(batchId);
    return archived == null ? null : archived.answer;
  }

  /** {@code isRepeat} tells whether an earlier commit of the batch is known. */
  public void addCommit(Commit commit, BatchResponse attempt, boolean isRepeat, long finalMillis) {
    ProducerHeaders producer = commit.producer();
    if (attempt.validity() == null || producer == null || producer.sequence() == null) {
      return;
    }
    long batchId = Objects.requireNonNull(commit.batchId());
    CachedResponse merged =
        selectMap(batchId)
            .computeIfPresent(
                batchId,
                (_, first) ->
                    createAnswer(
                        first.answer.mergeAttempt(attempt),
                        Math.max(first.requiredUntilMillis, getEndMillis(commit.storedPanes()))));
    // A repeat adds no answer, since a concurrent attempt's range may be narrower than the first's.
    if (merged == null && !isRepeat) {
      addAnswer(batchId, attempt, getEndMillis(commit.storedPanes()), finalMillis);
    }
  }

  /** Adds the first answer to a batch that has stored no row from {@code panesEndMillis} on. */
  void addAnswer(long batchId, BatchResponse answer, long panesEndMillis, long finalMillis) {
    answersByBatchId.put(batchId, createAnswer(answer, panesEndMillis));
    if (finalMillis > checkedFinalMillis) {
      checkedFinalMillis = finalMillis;
      olderAnswersByBatchId.values().removeIf(each -> each.requiredUntilMillis <= finalMillis);
    }
    if (answersByBatchId.size() > MAX_ANSWER_COUNT) {
      var oldest = answersByBatchId.pollFirstEntry();
      if (oldest.getValue().requiredUntilMillis > finalMillis) {
        olderAnswersByBatchId.put(oldest.getKey(), oldest.getValue());
      }
    }
    if (olderAnswersByBatchId.size() > MAX_OLDER_ANSWER_COUNT) {
      olderAnswersByBatchId.pollFirstEntry();
    }
  }

  private SequencedMap<Long, CachedResponse> selectMap(long batchId) {
    return olderAnswersByBatchId.containsKey(batchId) ? olderAnswersByBatchId : answersByBatchId;
  }

  private static CachedResponse createAnswer(BatchResponse answer, long panesEndMillis) {
    return new CachedResponse(answer, hasInvalidRows(answer) ? panesEndMillis : 0);
  }

  private static boolean hasInvalidRows(BatchResponse answer) {
    return Objects.requireNonNull(answer.validity()).invalidRowsHash() != 0;
  }

  private static long getEndMillis(TimeRanges panes) {
    return panes.hasAny() ? panes.ranges().getLast().endMillis() : 0;
  }
}
