package dev.ridethrough.runtime.kafka;

import dev.ridethrough.core.log.LogRecord;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/**
 * Delivers every valid batch that one replica returns, and advances past any corruption. It may
 * repeat records. See {@code journal/corrupt-replicas.md}.
 */
final class InputReader implements PartitionReader {
  /** The retries outlast stale metadata, which can name a deposed leader with a shorter log. */
  private static final int MAX_RETRIES_BEYOND_END = 20;

  /** A long unreadable range takes logarithmically many fetches, and is overshot by 1/16. */
  private static final int SKIP_DIVISOR = 16;

  private static final int MAX_MISPLACED_BATCHES = 16;

  /** The offset after the last batch whose offset was credible. */
  private long nextOffset;

  /** The number of offsets from {@link #nextOffset} on at which fetches have failed. */
  private long skippedCount;

  private long lastSkipCount;
  private boolean hasFailedFetch;
  private int retryCountBeyondEnd;

  /** Delivered batches whose offsets are not credible. The broker returns them for many offsets. */
  private final Deque<FetchedBatch.Identity> misplacedBatches = new ArrayDeque<>();

  InputReader(long offset) {
    nextOffset = Math.max(0, offset);
  }

  @Override
  public long getFetchOffset() {
    return nextOffset + skippedCount;
  }

  /** The broker may reach the batch after a corrupt base offset only by returning both. */
  @Override
  public int getMinFetchBytes() {
    return hasFailedFetch && skippedCount == 0 ? 2 * LogAppender.MAX_BATCH_BYTES : 0;
  }

  @Override
  public Step handleResponse(Response response) {
    long fetchOffset = getFetchOffset();
    List<FetchedBatch> batches = response.batches();
    FetchedBatch first = batches.getFirst();
    if (first.getBaseOffset() > fetchOffset
        && !first.followsInvalidBytes()
        && isOffsetConfirmed(batches, 0)) {
      // After a corrupt length the broker skips to its next segment, but its index finds the rest.
      return handleUnreadableOffset();
    }
    List<LogRecord> records = new ArrayList<>();
    long endOffset = nextOffset;
    long unconfirmedEndOffset = Long.MAX_VALUE;
    String corruption = null;
    for (int index = 0; index < batches.size(); index++) {
      FetchedBatch batch = batches.get(index);
      if (batch.followsInvalidBytes()) {
        corruption = "an invalid batch precedes baseOffset=" + batch.getBaseOffset();
      }
      if (isOffsetConfirmed(batches, index)) {
        batch.addRecords(batch.getBaseOffset(), nextOffset, records);
        endOffset = Math.max(endOffset, batch.getNextOffset());
      } else if (misplacedBatches.contains(batch.getIdentity())) {
        continue;
      } else if (batch.containsOffset(fetchOffset)) {
        batch.addRecords(batch.getBaseOffset(), 0, records);
        if (batch.successorOffset().isEmpty() || hasFailedFetch) {
          unconfirmedEndOffset = Math.min(unconfirmedEndOffset, batch.getNextOffset());
        }
      } else {
        addMisplacedBatch(batch);
        batch.addRecords(endOffset, 0, records);
        corruption =
            "a batch has baseOffset=%d, expected %d".formatted(batch.getBaseOffset(), endOffset);
      }
    }
    if (endOffset > fetchOffset) {
      seekToOffset(endOffset);
    } else if (unconfirmedEndOffset != Long.MAX_VALUE) {
      seekToOffset(unconfirmedEndOffset);
    } else {
      skipOffsets();
    }
    // A follower learns the high watermark late, so the tail is read from the leader.
    boolean isAtEnd = getFetchOffset() >= response.highWatermark();
    return new Step(records, isAtEnd ? Route.LEADER : Route.SAME_REPLICA, corruption);
  }

  @Override
  public Step handleUnreadableOffset() {
    skipOffsets();
    return new Step(List.of(), Route.SAME_REPLICA, "the batch is invalid or missing");
  }

  @Override
  public Step handleOffsetOutOfRange(long startOffset) {
    if (startOffset > getFetchOffset()) {
      seekToOffset(startOffset);
      return new Step(Route.SAME_REPLICA);
    }
    if (lastSkipCount > 1) {
      skippedCount -= lastSkipCount / 2;
      lastSkipCount -= lastSkipCount / 2;
      return new Step(Route.SAME_REPLICA);
    }
    if (retryCountBeyondEnd++ < MAX_RETRIES_BEYOND_END) {
      return new Step(Route.RETRY);
    }
    // New records follow the truncation point, which is unknown.
    seekToOffset(startOffset);
    return new Step(List.of(), Route.SAME_REPLICA, "the log ends before that offset");
  }

  /** Returns whether an adjacent batch agrees with the offsets of a batch. */
  private static boolean isOffsetConfirmed(List<FetchedBatch> batches, int index) {
    FetchedBatch batch = batches.get(index);
    return batch.isConfirmedBySuccessor()
        || (index > 0 && batches.get(index - 1).getNextOffset() == batch.getBaseOffset());
  }

  private void addMisplacedBatch(FetchedBatch batch) {
    if (misplacedBatches.size() == MAX_MISPLACED_BATCHES) {
      misplacedBatches.removeFirst();
    }
    misplacedBatches.addLast(batch.getIdentity());
  }

  /** The first failure only repeats the fetch with a larger size. */
  private void skipOffsets() {
    lastSkipCount = hasFailedFetch ? 1 + skippedCount / SKIP_DIVISOR : 0;
    hasFailedFetch = true;
    skippedCount += lastSkipCount;
  }

  private void seekToOffset(long offset) {
    nextOffset = offset;
    skippedCount = 0;
    lastSkipCount = 0;
    hasFailedFetch = false;
    retryCountBeyondEnd = 0;
  }
}
