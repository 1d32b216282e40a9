package dev.ridethrough.migration;

import dev.ridethrough.core.log.LogPartition;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;

/**
 * What one broker's disk holds of a Kafka partition.
 *
 * @param leaderEpochs Kafka's leader epoch checkpoint, by start offset; empty if it is unreadable
 * @param firstSegmentOffset all records before it have been trimmed
 */
record Replica(
    String brokerAddress,
    LogPartition partition,
    NavigableMap<Long, Integer> leaderEpochs,
    long firstSegmentOffset,
    List<Extent> extents) {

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
