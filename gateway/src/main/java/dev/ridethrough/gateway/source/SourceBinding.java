package dev.ridethrough.gateway.source;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import dev.ridethrough.gateway.batch.SourceAdvance;
import dev.ridethrough.gateway.entry.TopicIdentity;
import java.util.HashMap;
import java.util.Map;

/**
 * What the ledger binds a source to. A reader that finds anything else pauses, until that
 * disappears or a {@link SourceReset} replaces the binding.
 *
 * @param topic missing until a reader has opened the topic
 * @param wasTopicMissing whether a reader found no topic before that
 * @param lastResetId 0 before the first reset
 * @param schemaFingerprints of each schema that a committed row depends on, by its ID
 */
public record SourceBinding(
    TopicIdentity topic,
    boolean wasTopicMissing,
    int resetCount,
    long lastResetId,
    Map<String, Long> schemaFingerprints) {
  static final SourceBinding INITIAL =
      new SourceBinding(TopicIdentity.MISSING, false, 0, 0, Map.of());

  SourceBinding withTopic(TopicIdentity newTopic) {
    return new SourceBinding(
        newTopic,
        wasTopicMissing || newTopic.isMissing(),
        resetCount,
        lastResetId,
        schemaFingerprints);
  }

  boolean allowsFingerprints(Map<String, Long> fingerprints) {
    return fingerprints.entrySet().stream()
        .allMatch(
            entry ->
                schemaFingerprints
                    .getOrDefault(entry.getKey(), entry.getValue())
                    .equals(entry.getValue()));
  }

  SourceBinding addFingerprints(Map<String, Long> fingerprints) {
    if (fingerprints.isEmpty()) {
      return this;
    }
    Map<String, Long> merged = new HashMap<>(schemaFingerprints);
    merged.putAll(fingerprints);
    return new SourceBinding(topic, wasTopicMissing, resetCount, lastResetId, Map.copyOf(merged));
  }

  static SourceBinding readFrom(ByteReader reader) {
    return new SourceBinding(
        TopicIdentity.readFrom(reader),
        reader.readBoolean(),
        reader.readVarInt(),
        reader.readLong(),
        SourceAdvance.readFingerprints(reader));
  }

  void writeTo(ByteWriter writer) {
    topic.writeTo(writer);
    SourceAdvance.writeFingerprints(
        writer.writeBoolean(wasTopicMissing).writeVarLong(resetCount).writeLong(lastResetId),
        schemaFingerprints);
  }
}
