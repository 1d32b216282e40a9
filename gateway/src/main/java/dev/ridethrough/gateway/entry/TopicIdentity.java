package dev.ridethrough.gateway.entry;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The Kafka cluster and the topic in which a source's offsets are valid.
 *
 * @param clusterId null if Kafka or the job's earlier release has not supplied one
 * @param topicId empty for a missing topic
 */
public record TopicIdentity(@Nullable String clusterId, String topicId) {
  /** What a Kafka without topic IDs reports for every topic: its encoding of the zero UUID. */
  public static final String UNKNOWN_TOPIC_ID = "AAAAAAAAAAAAAAAAAAAAAA";

  public static final TopicIdentity MISSING = new TopicIdentity(null, "");

  public boolean isMissing() {
    return topicId.isEmpty();
  }

  /** Returns whether both topics exist, and every ID that both have is equal. */
  public boolean matchesTopic(TopicIdentity other) {
    return !isMissing()
        && !other.isMissing()
        && fillUnknownIds(other).equals(other.fillUnknownIds(this));
  }

  /** An upgrade of Kafka gives an existing topic its first ID. */
  public TopicIdentity fillUnknownIds(TopicIdentity other) {
    return new TopicIdentity(
        clusterId == null ? other.clusterId : clusterId,
        topicId.equals(UNKNOWN_TOPIC_ID) ? other.topicId : topicId);
  }

  public String formatIds() {
    return "topic_id=%s on cluster_id=%s"
        .formatted(topicId, Objects.requireNonNullElse(clusterId, "unknown"));
  }

  public static TopicIdentity readFrom(ByteReader reader) {
    return new TopicIdentity(reader.readOptional(reader::readString), reader.readString());
  }

  public void writeTo(ByteWriter writer) {
    writer.writeOptional(clusterId, writer::writeString).writeString(topicId);
  }
}
