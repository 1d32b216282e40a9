package dev.ridethrough.core.gateway.ingest;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import dev.ridethrough.core.gateway.ingest.LedgerCommand.Commit;
import java.util.LinkedHashMap;
import java.util.Objects;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * The answers to the latest batches, kept beyond the retention of the {@link BatchTable}. Snapshots
 * include them. No other part of the ledger's state depends on them.
 */
final class AnswerArchive {
  private static final int MAX_ANSWER_COUNT = 4_096;

  private final SequencedMap<Long, BatchAnswer> answersByBatchId = new LinkedHashMap<>();

  void readFrom(ByteReader reader) {
    for (int count = reader.readVarInt(); count > 0; count--) {
      answersByBatchId.put(
          reader.readLong(),
          new BatchAnswer(AcceptedRange.readFrom(reader), RowValidity.readFrom(reader)));
    }
  }

  void writeTo(ByteWriter writer) {
    writer.writeVarLong(answersByBatchId.size());
    answersByBatchId.forEach(
        (batchId, answer) -> {
          answer.range().writeTo(writer.writeLong(batchId));
          Objects.requireNonNull(answer.validity()).writeTo(writer);
        });
  }

  @Nullable BatchAnswer findAnswer(long batchId) {
    return answersByBatchId.get(batchId);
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
    answersByBatchId.put(batchId, attempt);
    if (answersByBatchId.size() > MAX_ANSWER_COUNT) {
      answersByBatchId.pollFirstEntry();
    }
  }
}
