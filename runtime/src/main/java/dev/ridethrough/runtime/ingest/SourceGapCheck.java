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

  void acceptGaps() {
    replicaIndex = 0;
    nextCheckNanos = System.nanoTime() + COMPACTION_PERIOD.toNanos();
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
    }
    // A follower learns of the end late.
    data.setHighWatermark(Math.max(data.highWatermark(), leaderEndOffset));
    replicaIndex = hasBatches ? 0 : replicaIndex + 1;
    return hasBatches;
  }
}
