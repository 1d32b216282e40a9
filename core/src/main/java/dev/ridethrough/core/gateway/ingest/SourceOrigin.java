package dev.ridethrough.core.gateway.ingest;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * Where a Kafka source read committed rows. See {@code journal/source-mirror-counts-twice.md}.
 *
 * @param rowsEndMillis follows the event times of the rows
 */
public record SourceOrigin(String clusterId, String topicId, long rowsEndMillis) {
  /** Returns whether the given topic may hold copies of the rows at other offsets. */
  public boolean mayHaveCopiesIn(@Nullable String otherClusterId, String otherTopicId) {
    return !clusterId.equals(otherClusterId)
        && (!topicId.equals(otherTopicId) || topicId.equals(SourceState.UNKNOWN_TOPIC_ID));
  }

  static SourceOrigin readFrom(ByteReader reader) {
    return new SourceOrigin(reader.readString(), reader.readString(), reader.readVarLong());
  }

  void writeTo(ByteWriter writer) {
    writer.writeString(clusterId).writeString(topicId).writeVarLong(rowsEndMillis);
  }
}
