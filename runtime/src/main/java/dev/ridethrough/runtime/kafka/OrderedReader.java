package dev.ridethrough.runtime.kafka;

import dev.ridethrough.core.log.LogRecord;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Delivers each record once, in order and with its true offset, or nothing. The only gap is a
 * trimmed start. See {@code journal/corrupt-replicas.md}.
 */
final class OrderedReader implements PartitionReader {
  private record BatchKey(long baseOffset, FetchedBatch.Identity identity) {
    BatchKey(FetchedBatch batch) {
      this(batch.getBaseOffset(), batch.getIdentity());
    }
  }

  private long nextOffset;

  /** The batch that ends at {@link #nextOffset}, if this reader has accepted it. */
  private @Nullable BatchKey previousBatch;

  /** Whether {@link #previousBatch} is fetched again, to detect a truncation. */
  private boolean verifiesPreviousBatch;

  /** A batch whose offset only {@link #unconfirmedBrokerId} has reported. */
  private @Nullable BatchKey unconfirmedBatch;

  private int unconfirmedBrokerId;

  OrderedReader(long offset) {
    nextOffset = offset;
  }

  @Override
  public long getFetchOffset() {
    return verifiesPreviousBatch ? nextOffset - 1 : nextOffset;
  }

  /** The first fetch includes the header after the largest batch, which confirms its offset. */
  @Override
  public int getMinFetchBytes() {
    return previousBatch == null ? LogAppender.MAX_BATCH_BYTES : 0;
  }

  @Override
  public Step handleResponse(Response response) {
    FetchedBatch first = response.batches().getFirst();
    Step rejection = checkFirstBatch(first, response);
    if (rejection != null) {
      return rejection;
    }
    verifiesPreviousBatch = false;
    List<LogRecord> records = new ArrayList<>();
    long expectedBaseOffset = first.getBaseOffset();
    for (FetchedBatch batch : response.batches()) {
      if (batch.followsInvalidBytes() || batch.getBaseOffset() != expectedBaseOffset) {
        break;
      }
      batch.addRecords(expectedBaseOffset, nextOffset, records);
      previousBatch = new BatchKey(batch);
      expectedBaseOffset = batch.getNextOffset();
    }
    nextOffset = expectedBaseOffset;
    return new Step(records, Route.LEADER, null);
  }

  @Override
  public Step handleUnreadableOffset() {
    return rejectReplica("the batch is invalid or missing");
  }

  @Override
  public Step handleOffsetOutOfRange(long startOffset) {
    if (startOffset > getFetchOffset()) {
      nextOffset = startOffset;
      previousBatch = null;
      verifiesPreviousBatch = false;
      return new Step(Route.LEADER);
    }
    if (previousBatch == null) {
      return new Step(Route.RETRY);
    }
    verifiesPreviousBatch = true;
    return rejectReplica("the log has lost records that this node has read");
  }

  @Override
  public void handleDiscontinuity() {
    verifiesPreviousBatch = previousBatch != null;
  }

  /** Returns null if {@code first} is the batch at the fetch offset. */
  private @Nullable Step checkFirstBatch(FetchedBatch first, Response response) {
    if (first.followsInvalidBytes()) {
      return handleUnreadableOffset();
    }
    BatchKey key = new BatchKey(first);
    if (verifiesPreviousBatch) {
      return key.equals(previousBatch)
          ? null
          : rejectReplica("the batch differs from the one that this node has read");
    }
    if (!first.containsOffset(nextOffset)
        || (previousBatch != null && key.baseOffset != nextOffset)) {
      return rejectReplica("the batch has baseOffset=" + key.baseOffset);
    }
    if (first.isConfirmedBySuccessor()
        || (key.equals(unconfirmedBatch) && response.brokerId() != unconfirmedBrokerId)) {
      return null;
    }
    unconfirmedBatch = key;
    unconfirmedBrokerId = response.brokerId();
    if (first.successorOffset().isPresent()) {
      return rejectReplica(
          "the next batch has baseOffset=%d, expected %d"
              .formatted(first.successorOffset().getAsLong(), first.getNextOffset()));
    }
    if (previousBatch != null) {
      return key.identity.equals(previousBatch.identity)
          ? rejectReplica("the batch repeats its predecessor")
          : null;
    }
    return first.getNextOffset() == response.highWatermark() || response.replicaCount() == 1
        ? null
        : new Step(Route.NEXT_REPLICA);
  }

  private static Step rejectReplica(String corruption) {
    return new Step(List.of(), Route.NEXT_REPLICA, corruption);
  }
}
