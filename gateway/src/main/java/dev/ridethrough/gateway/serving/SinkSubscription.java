package dev.ridethrough.gateway.serving;

import dev.ridethrough.core.result.codec.SinkPosition;
import java.util.List;
import java.util.Map;
import java.util.UUID;

/**
 * A sink session's state. The feed has served the versions up to {@code position}, and the topic
 * has those of each query up to its entry in {@code legacyPositions}.
 */
public record SinkSubscription(
    UUID topicKey,
    UUID topicId,
    SinkPosition position,
    Map<Integer, StreamPosition> legacyPositions) {

  /** The versions of one transaction, which may be none, and the state once it has committed. */
  public record Batch(List<ServedResult> results, SinkSubscription next) {
    public static Batch createEmpty(SinkSubscription subscription) {
      return new Batch(List.of(), subscription);
    }
  }

  SinkSubscription moveTo(SinkPosition newPosition) {
    return new SinkSubscription(topicKey, topicId, newPosition, legacyPositions);
  }

  boolean isWrittenByEarlierRelease(SinkPosition change) {
    StreamPosition legacy = legacyPositions.get(change.queryIndex());
    return legacy != null
        && !change.isAfter(
            new SinkPosition(legacy.version(), change.queryIndex(), legacy.windowEndMillis()));
  }
}
