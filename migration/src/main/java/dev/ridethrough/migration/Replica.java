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
 * @param corruptTail where the corruption starts that no intact batch follows, if there is any
 */
record Replica(
    String brokerAddress,
    LogPartition partition,
    NavigableMap<Long, Integer> leaderEpochs,
    long firstSegmentOffset,
    List<Extent> extents,
    @Nullable String corruptTail) {

  /** Returns whether the checkpoint, which has no checksum, agrees with the batches. */
  boolean hasValidEpochs() {
    return !leaderEpochs.isEmpty()
        && extents.stream()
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
