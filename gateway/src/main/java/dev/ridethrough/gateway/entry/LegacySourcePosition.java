package dev.ridethrough.gateway.entry;

import dev.ridethrough.gateway.batch.CommittedSourceOffset;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A job's Kafka source after the last ledger entry of version 1, 2 or 5.
 *
 * @param topicId empty if no topic was opened
 * @param wasTopicMissing whether a reader had found that the topic does not exist
 * @param clusterId of the Kafka with the last committed rows; null if none was stored
 * @param rowsEndMillis follows the event times of the commits with a cluster ID; 0 without any
 * @param format1Position not null if a batch of version 1 may be stored without its offsets
 */
public record LegacySourcePosition(
    String topicId,
    boolean wasTopicMissing,
    @Nullable String clusterId,
    long rowsEndMillis,
    @Nullable String lastGap,
    @Nullable Format1SourceOffset format1Position,
    List<Partition> partitions) {
  /** One partition, with its last report and the active time of that report. */
  public record Partition(
      CommittedSourceOffset committed,
      LegacyCommand.@Nullable Report report,
      long reportActiveMillis) {}
}
