package dev.ridethrough.runtime.ingest;

import dev.ridethrough.runtime.kafka.BatchRange;
import dev.ridethrough.runtime.kafka.CommittedRecords;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FetchResponse;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a partition may be read across a gap in its offsets. Compaction leaves such gaps,
 * but so does a corrupt batch header. This first probes the leader for the adjacent batches, which
 * contradict a corrupt one, and then asks the followers for the missing offsets. A gap that remains
 * is legal only in a compacted topic, if a follower has it too or the job declares such gaps. See
 * {@code journal/proof-compacted-gap.md}.
 */
final class SourceGapCheck {
  /** Why no replica has served the next offset. Only {@code COMPACTED} lets the reader continue. */
  enum Outcome {
    COMPACTED,
    /** A follower may have the offset, but does not serve it yet. */
    UNDECIDED,
    CORRUPT,
    UNEXPLAINED,
    /** The topic is compacted, but no follower shows that the gap is not a corrupt offset. */
    UNCONFIRMED
  }

  /** A follower responds with these until it has the leader's high watermark or epoch. */
  private static final Set<Errors> TRANSIENT_ERRORS =
      Set.of(Errors.OFFSET_NOT_AVAILABLE, Errors.FENCED_LEADER_EPOCH, Errors.UNKNOWN_LEADER_EPOCH);

  /** The first batch of a response, if it does not start at {@code fetchOffset}. */
  private record Suspect(long fetchOffset, long baseOffset, long checksum) {}

  private final CompactionPolicy compaction;
  private final Queue<Long> probeOffsets = new ArrayDeque<>();
  private @Nullable Suspect suspect;
  private boolean isLeaderCorrupt;

  // The offsets of the last accepted response, within which a fetch needs no probe.
  private long acceptedStartOffset;
  private long acceptedEndOffset;

  private long acceptedGapOffset = -1;
  private int replicaIndex;
  private boolean keepsLeaderGaps;
  private long firstFollowerOffset = Long.MAX_VALUE;

  // The leader's last response, and what its followers have responded since.
  private long leaderFetchOffset;
  private long leaderBaseOffset;
  private long leaderChecksum;
  private long leaderEndOffset;
  private boolean hasContradictingFollower;
  private boolean hasUndecidedFollower;
  private boolean isGapConfirmed;

  SourceGapCheck(CompactionPolicy compaction) {
    this.compaction = compaction;
  }

  /** Returns the replica for the next fetch. The leader has index 0. */
  int getReplicaIndex() {
    return replicaIndex;
  }

  /** Returns the offset that the next fetch must ask for instead of the reader's, if any. */
  @Nullable Long findProbeOffset() {
    return probeOffsets.peek();
  }

  /** A follower then fills no gap that the leader's compaction may have left. */
  void keepLeaderGaps() {
    keepsLeaderGaps = true;
  }

  /** Returns the lowest offset from which a follower has been read, or {@link Long#MAX_VALUE}. */
  long getFirstFollowerOffset() {
    return firstFollowerOffset;
  }

  long getLeaderBaseOffset() {
    return leaderBaseOffset;
  }

  /** The last fetch has had no response. */
  void handleFetchFailure() {
    if (replicaIndex > 0) {
      hasUndecidedFollower = true;
      replicaIndex++;
    }
  }

  /** Follows the last follower. The next fetch goes to the leader again. */
  Outcome finishRound() {
    replicaIndex = 0;
    if (isLeaderCorrupt || hasContradictingFollower) {
      return Outcome.CORRUPT;
    }
    if (hasUndecidedFollower && !isGapConfirmed) {
      return Outcome.UNDECIDED;
    }
    if (!compaction.isCompacted()) {
      return Outcome.UNEXPLAINED;
    }
    if (!isGapConfirmed && !compaction.isDeclared()) {
      return Outcome.UNCONFIRMED;
    }
    acceptedGapOffset = leaderFetchOffset;
    return Outcome.COMPACTED;
  }

  /**
   * Returns whether to use {@code data}, after removing its batches that follow an unconfirmed gap.
   */
  boolean filterResponse(PartitionData data, long fetchOffset) {
    if (data.errorCode() != Errors.NONE.code() || FetchResponse.isDivergingEpoch(data)) {
      if (replicaIndex == 0) {
        return true;
      }
      hasUndecidedFollower |= TRANSIENT_ERRORS.contains(Errors.forCode(data.errorCode()));
      replicaIndex++;
      return false;
    }
    boolean isCorrupt = BatchOrder.removeSuspectBatches(data, fetchOffset);
    List<BatchRange> batches = BatchRange.listRanges(data);
    isCorrupt &= batches.isEmpty();
    long baseOffset =
        batches.isEmpty() || !batches.getFirst().hasBaseOffset()
            ? fetchOffset
            : batches.getFirst().baseOffset();
    long checksum = batches.isEmpty() ? -1 : batches.getFirst().checksum();
    if (replicaIndex == 0) {
      leaderFetchOffset = fetchOffset;
      leaderBaseOffset = baseOffset;
      leaderChecksum = checksum;
      hasContradictingFollower = false;
      leaderEndOffset = data.highWatermark();
      hasUndecidedFollower = false;
      isGapConfirmed = false;
      isLeaderCorrupt = isCorrupt;
      if (!batches.isEmpty() && needsProbe(batches.getFirst(), fetchOffset)) {
        return false;
      }
    } else if (!isLeaderCorrupt
        && baseOffset != fetchOffset
        && baseOffset != leaderBaseOffset
        && checksum == leaderChecksum) {
      // One batch has two offsets, and either replica may be the corrupt one.
      hasContradictingFollower = true;
      replicaIndex++;
      return false;
    } else if (keepsLeaderGaps
        && !isLeaderCorrupt
        && !batches.isEmpty()
        && checksum != leaderChecksum
        && compaction.isCompacted()) {
      isGapConfirmed = true;
      replicaIndex++;
      return false;
    }
    boolean hasGap =
        isCorrupt
            || (!allowsGaps(fetchOffset, baseOffset)
                && CommittedRecords.truncateAtDiscontinuity(data, fetchOffset));
    batches = BatchRange.listRanges(data);
    boolean hasBatches = !batches.isEmpty();
    if (hasBatches) {
      acceptedStartOffset = fetchOffset;
      acceptedEndOffset = batches.getLast().nextOffset();
    }
    if (replicaIndex == 0 && (hasBatches || !hasGap)) {
      return true;
    }
    if (replicaIndex > 0) {
      hasUndecidedFollower |= !hasGap;
      isGapConfirmed |= hasGap && !isCorrupt;
      if (hasBatches) {
        firstFollowerOffset = Math.min(firstFollowerOffset, fetchOffset);
      }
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
    List<BatchRange> batches = BatchRange.listRanges(data);
    if (!batches.isEmpty()) {
      BatchRange first = batches.getFirst();
      int overlapIndex = BatchOrder.findOverlapIndex(batches);
      boolean hasOverlap =
          overlapIndex < batches.size()
              && batches.get(overlapIndex - 1).baseOffset()
                  <= Math.max(suspect.fetchOffset, suspect.baseOffset);
      boolean isSameBatch =
          first.hasBaseOffset()
              && first.baseOffset() == suspect.baseOffset
              && first.checksum() == suspect.checksum;
      boolean precedesSuspect = isPredecessor && first.nextOffset() <= suspect.baseOffset;
      isLeaderCorrupt = hasOverlap || !(precedesSuspect || isSameBatch);
      replicaIndex = isLeaderCorrupt ? 1 : 0;
    }
    if (batches.isEmpty() || isLeaderCorrupt) {
      // The next response is probed again, since a compaction may have come between the fetches.
      suspect = null;
      probeOffsets.clear();
    }
    return !batches.isEmpty();
  }

  /** A response is a contiguous part of a segment, so only a gap before it can hide a batch. */
  private boolean allowsGaps(long fetchOffset, long baseOffset) {
    if (replicaIndex > 0) {
      return (isLeaderCorrupt || baseOffset < leaderBaseOffset) && compaction.isCompacted();
    }
    return baseOffset > fetchOffset ? fetchOffset == acceptedGapOffset : acceptedGapOffset >= 0;
  }

  /**
   * A base offset that is too low overlaps its predecessor. If it is too high, the leader's index
   * has another batch at that offset.
   */
  private boolean needsProbe(BatchRange first, long fetchOffset) {
    if (!first.hasBaseOffset()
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
        probeOffsets.add(first.nextOffset() - 1);
      }
    }
    return !probeOffsets.isEmpty();
  }
}
