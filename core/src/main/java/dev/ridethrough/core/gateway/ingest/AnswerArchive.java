package dev.ridethrough.core.gateway.ingest;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import dev.ridethrough.core.gateway.ingest.LedgerCommand.Commit;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * What the ledger keeps of batches beyond the retention of the {@link BatchTable}: the answers to
 * the latest ones, and for each producer the bounds of all its batches. Snapshots include both. No
 * other part of the ledger's state depends on them.
 */
final class AnswerArchive {
  private static final int MAX_ANSWER_COUNT = 4_096;
  private static final int MAX_PRODUCER_COUNT = 2 * ProducerTable.MAX_PRODUCER_COUNT;
  private static final long PERIOD_MILLIS = 60_000;

  /**
   * The bounds of a producer's commits in one period.
   *
   * @param firstAnswerIndex the number of answers that the job had before the first of them
   */
  private record Period(
      long startActiveMillis,
      long firstAnswerIndex,
      long minSequence,
      long maxSequence,
      long rowsEndMillis) {
    static Period readFrom(ByteReader reader) {
      return new Period(
          reader.readVarLong(),
          reader.readVarLong(),
          reader.readVarLong(),
          reader.readVarLong(),
          reader.readVarLong());
    }

    void writeTo(ByteWriter writer) {
      writer.writeVarLong(startActiveMillis).writeVarLong(firstAnswerIndex);
      writer.writeVarLong(minSequence).writeVarLong(maxSequence).writeVarLong(rowsEndMillis);
    }

    Period mergePeriod(Period later) {
      return new Period(
          startActiveMillis,
          firstAnswerIndex,
          Math.min(minSequence, later.minSequence),
          Math.max(maxSequence, later.maxSequence),
          Math.max(rowsEndMillis, later.rowsEndMillis));
    }

    boolean coversBatch(long sequence, long maxTimeMillis) {
      return minSequence <= sequence && sequence <= maxSequence && maxTimeMillis < rowsEndMillis;
    }
  }

  private final LedgerTime time;
  private final SequencedMap<Long, BatchAnswer> answersByBatchId = new LinkedHashMap<>();
  private final SequencedMap<Long, List<Period>> periodsByIdHash = new LinkedHashMap<>();
  private long evictedCount;

  AnswerArchive(LedgerTime time) {
    this.time = time;
  }

  void readFrom(ByteReader reader) {
    evictedCount = reader.readVarLong();
    for (int count = reader.readVarInt(); count > 0; count--) {
      answersByBatchId.put(
          reader.readLong(),
          new BatchAnswer(AcceptedRange.readFrom(reader), RowValidity.readFrom(reader)));
    }
    for (int count = reader.readVarInt(); count > 0; count--) {
      periodsByIdHash.put(
          reader.readLong(), new ArrayList<>(reader.readList(() -> Period.readFrom(reader))));
    }
  }

  void writeTo(ByteWriter writer) {
    writer.writeVarLong(evictedCount).writeVarLong(answersByBatchId.size());
    answersByBatchId.forEach(
        (batchId, answer) -> {
          answer.range().writeTo(writer.writeLong(batchId));
          Objects.requireNonNull(answer.validity()).writeTo(writer);
        });
    writer.writeVarLong(periodsByIdHash.size());
    periodsByIdHash.forEach(
        (idHash, periods) ->
            writer.writeLong(idHash).writeList(periods, period -> period.writeTo(writer)));
  }

  @Nullable BatchAnswer findAnswer(long batchId) {
    return answersByBatchId.get(batchId);
  }

  /**
   * Returns whether a batch whose rows end at {@code maxTimeMillis} may have an answer that neither
   * this archive nor the {@link BatchTable} has kept.
   */
  boolean mayBeForgotten(String producerId, long sequence, long maxTimeMillis) {
    return periodsByIdHash.getOrDefault(hashId(producerId), List.of()).stream()
        .anyMatch(period -> isExpired(period) && period.coversBatch(sequence, maxTimeMillis));
  }

  /** {@code isRepeat} tells whether an earlier commit of the batch is known. */
  void addCommit(Commit commit, BatchAnswer attempt, boolean isRepeat) {
    ProducerHeaders producer = commit.producer();
    if (attempt.validity() == null || producer == null || producer.sequence() == null) {
      return;
    }
    long batchId = Objects.requireNonNull(commit.batchId());
    // A repeat adds no answer, since a concurrent attempt's range may be narrower than the first's.
    if (answersByBatchId.computeIfPresent(batchId, (_, first) -> first.mergeAttempt(attempt))
            != null
        || isRepeat) {
      return;
    }
    addPeriod(
        hashId(producer.id()),
        new Period(
            time.getActiveMillis(),
            evictedCount + answersByBatchId.size(),
            producer.sequence(),
            producer.sequence(),
            commit.rowsEndMillis()));
    answersByBatchId.put(batchId, attempt);
    if (answersByBatchId.size() > MAX_ANSWER_COUNT) {
      answersByBatchId.pollFirstEntry();
      evictedCount++;
    }
  }

  private void addPeriod(long idHash, Period added) {
    List<Period> periods =
        Objects.requireNonNullElseGet(periodsByIdHash.get(idHash), ArrayList::new);
    boolean extendsLast =
        !periods.isEmpty()
            && added.startActiveMillis - periods.getLast().startActiveMillis < PERIOD_MILLIS;
    periods.add(extendsLast ? periods.removeLast().mergePeriod(added) : added);
    while (periods.size() > 1 && isExpired(periods.get(1))) {
      Period oldest = periods.removeFirst();
      periods.set(0, oldest.mergePeriod(periods.getFirst()));
    }
    periodsByIdHash.putLast(idHash, periods);
    if (periodsByIdHash.size() > MAX_PRODUCER_COUNT) {
      periodsByIdHash.pollFirstEntry();
    }
  }

  private boolean isExpired(Period period) {
    return period.firstAnswerIndex < evictedCount
        && time.getActiveMillis() - period.startActiveMillis >= BatchTable.RETENTION_MILLIS;
  }

  private static long hashId(String producerId) {
    return Hashing.xxh3_64().hashCharsToLong(producerId);
  }
}
