package dev.ridethrough.migration;

import dev.ridethrough.core.log.LogPartition;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import org.jspecify.annotations.Nullable;

/**
 * What one broker's disk holds of a Kafka partition.
 *
 * @param leaderEpochs Kafka's leader epoch checkpoint, by start offset; empty if it is unreadable
 * @param firstSegmentOffset all records before it have been trimmed
 * @param corruptTail where an unreadable file starts, or corrupt or missing records that no intact
 *     batch follows
 * @param topicId Kafka's random ID of the topic, if it is readable
 */
record Replica(
    String brokerAddress,
    LogPartition partition,
    NavigableMap<Long, Integer> leaderEpochs,
    long firstSegmentOffset,
    List<Extent> extents,
    @Nullable String corruptTail,
    @Nullable String topicId) {

  /** Returns whether the checkpoint, which has no checksum, agrees with the batches. */
  boolean hasValidEpochs() {
    return !leaderEpochs.isEmpty()
        && leaderEpochs.firstKey() <= getEndOffset()
        && matchesEpochs(extents);
  }

  /**
   * Returns whether this replica continues or precedes the batches of {@code other}, without a
   * conflict.
   */
  boolean extendsReplica(Replica other) {
    long earlierCount =
        other.extents.isEmpty() ? 0 : other.leaderEpochs.firstKey() - leaderEpochs.firstKey();
    long laterCount = getEndOffset() - other.getEndOffset();
    return earlierCount >= 0
        && laterCount >= 0
        && earlierCount + laterCount > 0
        && matchesEpochs(other.extents);
  }

  private long getEndOffset() {
    return extents.isEmpty() ? firstSegmentOffset : extents.getLast().endOffset();
  }

  private boolean matchesEpochs(List<Extent> checkedExtents) {
    return checkedExtents.stream()
        .allMatch(
            extent -> {
              Map.Entry<Long, Integer> epoch = leaderEpochs.floorEntry(extent.endOffset() - 1);
              return epoch == null
                  || (epoch.getValue() == extent.leaderEpoch()
                      && (epoch.getKey() <= extent.startOffset()
                          || leaderEpochs.lowerKey(epoch.getKey()) == null));
            });
  }

  int getLatestEpoch() {
    return leaderEpochs.lastEntry().getValue();
  }
}
