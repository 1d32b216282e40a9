package dev.ridethrough.runtime.ingest;

import dev.ridethrough.runtime.kafka.CommittedRecords;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.FetchResponse;
import org.jspecify.annotations.Nullable;

/**
 * Asks a partition's followers for the offsets that its leader skips. Compaction leaves such gaps,
 * but so does a corrupt batch header. So it first probes the leader for the adjacent batches, which
 * contradict a corrupt one.
 */
final class SourceGapCheck {
  /** After a gap that no follower can fill, the partition counts as compacted for this long. */
  private static final Duration COMPACTION_PERIOD = Duration.ofMinutes(1);

  /** A follower serves a message only some time after the leader does. */
  private static final Duration FOLLOWER_TIMEOUT = Duration.ofSeconds(5);

  /** The first batch of a response, if it does not start at {@code fetchOffset}. */
  private record Suspect(long fetchOffset, long baseOffset, long checksum) {}

  private final Queue<Long> probeOffsets = new ArrayDeque<>();
  private @Nullable Suspect suspect;
  private boolean isLeaderCorrupt;

  // The offsets of the last accepted response, within which a fetch needs no probe.
  private long acceptedStartOffset;
  private long acceptedEndOffset;

  private long gapOffset = -1;
  private long deadlineNanos;
  private int replicaIndex;
  private long leaderEndOffset;
  private long nextCheckNanos = System.nanoTime();

  /** Returns the replica for the next fetch. The leader has index 0. */
  int getReplicaIndex() {
    return replicaIndex;
  }

  /** Returns the offset that the next fetch must ask for instead of the reader's, if any. */
  @Nullable Long findProbeOffset() {
    return probeOffsets.peek();
  }

  boolean isLeaderCorrupt() {
    return isLeaderCorrupt;
  }

  void skipFollower() {
    replicaIndex += replicaIndex > 0 ? 1 : 0;
  }

  /**
   * Follows the last follower. Returns whether the gap is accepted, or else must be checked again.
   */
  boolean finishRound(int followerCount) {
    replicaIndex = 0;
    boolean isAccepted =
        !isLeaderCorrupt && (followerCount == 0 || System.nanoTime() - deadlineNanos >= 0);
    if (isAccepted) {
      nextCheckNanos = System.nanoTime() + COMPACTION_PERIOD.toNanos();
    }
    return isAccepted;
  }

  /**
   * Returns whether to use {@code data}, after removing its batches that follow an unconfirmed gap.
   */
  boolean filterResponse(PartitionData data, long fetchOffset) {
    if (data.errorCode() != Errors.NONE.code() || FetchResponse.isDivergingEpoch(data)) {
      boolean isLeader = replicaIndex == 0;
      skipFollower();
      return isLeader;
    }
    boolean isCorrupt = BatchOrder.removeSuspectBatches(data, fetchOffset);
    List<RecordBatch> batches = BatchOrder.listBatches(data);
    isCorrupt &= batches.isEmpty();
    if (replicaIndex == 0) {
      leaderEndOffset = data.highWatermark();
      isLeaderCorrupt = isCorrupt;
      if (!batches.isEmpty() && needsProbe(batches.getFirst(), fetchOffset)) {
        return false;
      }
    }
    // A follower that replaces a corrupt leader may be compacted.
    boolean hasGap =
        isCorrupt
            || (!isLeaderCorrupt
                && System.nanoTime() - nextCheckNanos >= 0
                && CommittedRecords.truncateAtDiscontinuity(data, fetchOffset));
    batches = BatchOrder.listBatches(data);
    boolean hasBatches = !batches.isEmpty();
    if (hasBatches) {
      acceptedStartOffset = fetchOffset;
      acceptedEndOffset = batches.getLast().nextOffset();
    }
    if (replicaIndex == 0 && (hasBatches || !hasGap)) {
      return true;
    }
    if (replicaIndex == 0) {
      deadlineNanos =
          gapOffset == fetchOffset ? deadlineNanos : System.nanoTime() + FOLLOWER_TIMEOUT.toNanos();
      gapOffset = fetchOffset;
    } else if (hasGap) {
      deadlineNanos = System.nanoTime();
    }
    // A follower learns of the end late.
    data.setHighWatermark(Math.max(data.highWatermark(), leaderEndOffset));
    replicaIndex = hasBatches ? 0 : replicaIndex + 1;
    return hasBatches;
  }

  /**
   * {@code data} answers a fetch of {@link #findProbeOffset}. Returns false if it shows nothing.
   */
  boolean handleProbe(PartitionData data, long probeOffset) {
    if (suspect == null || !probeOffsets.remove(probeOffset)) {
      return true;
    }
    boolean isPredecessor = probeOffset < suspect.fetchOffset;
    if (isPredecessor && data.errorCode() == Errors.OFFSET_OUT_OF_RANGE.code()) {
      return true;
    }
    List<RecordBatch> batches = BatchOrder.listBatches(data);
    if (!batches.isEmpty()) {
      RecordBatch first = batches.getFirst();
      int overlapIndex = BatchOrder.findOverlapIndex(batches);
      boolean hasOverlap =
          overlapIndex < batches.size()
              && batches.get(overlapIndex - 1).baseOffset()
                  <= Math.max(suspect.fetchOffset, suspect.baseOffset);
      boolean isSameBatch =
          BatchOrder.hasBaseOffset(first)
              && first.baseOffset() == suspect.baseOffset
              && first.checksum() == suspect.checksum;
      isLeaderCorrupt = hasOverlap || !(isPredecessor || isSameBatch);
      replicaIndex = isLeaderCorrupt ? 1 : 0;
    }
    if (batches.isEmpty() || isLeaderCorrupt) {
      // The next response is probed again, since a compaction may have come between the fetches.
      suspect = null;
      probeOffsets.clear();
    }
    return !batches.isEmpty();
  }

  /**
   * A base offset that is too low overlaps its predecessor. If it is too high, the leader's index
   * has another batch at that offset.
   */
  private boolean needsProbe(RecordBatch first, long fetchOffset) {
    if (!BatchOrder.hasBaseOffset(first)
        || first.baseOffset() == fetchOffset
        || (fetchOffset >= acceptedStartOffset
            && fetchOffset < acceptedEndOffset
            && first.nextOffset() <= acceptedEndOffset)) {
      return false;
    }
    Suspect current = new Suspect(fetchOffset, first.baseOffset(), first.checksum());
    if (!current.equals(suspect)) {
      suspect = current;
      probeOffsets.clear();
      if (fetchOffset > 0) {
        probeOffsets.add(Math.max(0, Math.min(fetchOffset, first.baseOffset()) - 1));
      }
      if (first.baseOffset() > fetchOffset) {
        probeOffsets.add(first.lastOffset());
      }
    }
    return !probeOffsets.isEmpty();
  }
}
