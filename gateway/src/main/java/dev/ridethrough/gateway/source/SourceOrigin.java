package dev.ridethrough.gateway.source;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * Where a Kafka source last read rows, and the bounds of all its committed messages. See {@code
 * journal/rebuilt-kafka-stalls-source.md}.
 *
 * @param rowsEndMillis follows the event times of the rows
 * @param timestampsEndMillis follows the Kafka timestamps of the messages
 * @param historyEndMillis follows each partition's watermark and the event time of its first row
 */
public record SourceOrigin(
    String clusterId,
    String topicId,
    long rowsEndMillis,
    long timestampsEndMillis,
    long historyEndMillis) {
  /** Returns whether the given topic may hold copies of the rows at other offsets. */
  public boolean mayHaveCopiesIn(@Nullable String otherClusterId, String otherTopicId) {
    return !clusterId.equals(otherClusterId)
        && (!topicId.equals(otherTopicId) || topicId.equals(SourceState.UNKNOWN_TOPIC_ID));
  }

  /**
   * Returns whether a partition that starts with the given message follows all committed messages.
   * A mirror keeps the Kafka timestamps, or at least starts with an old event time.
   */
  public boolean precedesMessage(long eventTimeMillis, long timestampMillis) {
    return timestampMillis >= timestampsEndMillis && eventTimeMillis >= historyEndMillis;
  }

  /** Keeps this cluster and topic. */
  SourceOrigin mergeBounds(SourceOrigin earlier) {
    return new SourceOrigin(
        clusterId,
        topicId,
        Math.max(rowsEndMillis, earlier.rowsEndMillis),
        Math.max(timestampsEndMillis, earlier.timestampsEndMillis),
        Math.max(historyEndMillis, earlier.historyEndMillis));
  }

  static SourceOrigin readFrom(ByteReader reader) {
    return new SourceOrigin(
        reader.readString(),
        reader.readString(),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readVarLong());
  }

  void writeTo(ByteWriter writer) {
    writer.writeString(clusterId).writeString(topicId).writeVarLong(rowsEndMillis);
    writer.writeVarLong(timestampsEndMillis).writeVarLong(historyEndMillis);
  }
}
