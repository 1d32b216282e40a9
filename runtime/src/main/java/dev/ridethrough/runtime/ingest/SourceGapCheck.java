package dev.ridethrough.runtime.ingest;

import dev.ridethrough.runtime.kafka.CommittedRecords;
import java.time.Duration;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FetchResponse;

/**
 * Asks a partition's followers for the offsets that its leader skips. Compaction leaves such gaps,
 * but so does a corrupt batch header.
 */
final class SourceGapCheck {
  /** After a gap that no follower can fill, the partition counts as compacted for this long. */
  private static final Duration COMPACTION_PERIOD = Duration.ofMinutes(1);

  /** A follower serves a message only some time after the leader does. */
  private static final Duration FOLLOWER_TIMEOUT = Duration.ofSeconds(5);

  private long gapOffset = -1;
  private long deadlineNanos;
  private int replicaIndex;
  private long leaderEndOffset;
  private long nextCheckNanos = System.nanoTime();

  /** Returns the replica for the next fetch. The leader has index 0. */
  int getReplicaIndex() {
    return replicaIndex;
  }

  void skipFollower() {
    replicaIndex += replicaIndex > 0 ? 1 : 0;
  }

  /**
   * Follows the last follower. Returns whether the gap is accepted, or else must be checked again.
   */
  boolean finishRound(int followerCount) {
    replicaIndex = 0;
    boolean isAccepted = followerCount == 0 || System.nanoTime() - deadlineNanos >= 0;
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
    boolean hasGap =
        System.nanoTime() - nextCheckNanos >= 0
            && CommittedRecords.truncateAtDiscontinuity(data, fetchOffset);
    boolean hasBatches = FetchResponse.recordsOrFail(data).batches().iterator().hasNext();
    if (replicaIndex == 0 && (hasBatches || !hasGap)) {
      return true;
    }
    if (replicaIndex == 0) {
      leaderEndOffset = data.highWatermark();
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
}
