package dev.ridethrough.gateway.serving;

import dev.ridethrough.core.plan.KafkaEndpoint;
import dev.ridethrough.core.result.codec.SinkPosition;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A sink session's state. The feed has served the versions up to {@code position}.
 *
 * @param queryTopics see {@link KafkaEndpoint#queryTopics}; if it is null, there is one target
 */
public record SinkSubscription(
    SortedMap<String, Target> targetsByTopic,
    @Nullable SortedMap<String, String> queryTopics,
    SinkPosition position) {
  /**
   * One topic as the session has found it. It has the versions of each query up to its entry in
   * {@code queryPositions}, or else {@code startPosition}, and up to its entry in {@code
   * legacyPositions}.
   *
   * @param hasLostTransaction whether the topic lacks versions that Kafka had committed
   */
  public record Target(
      UUID topicKey,
      UUID topicId,
      SinkPosition startPosition,
      Map<Integer, StreamPosition> legacyPositions,
      Map<Integer, SinkPosition> queryPositions,
      boolean hasLostTransaction) {
    public Target withQueryPositions(Map<Integer, SinkPosition> positions) {
      return new Target(
          topicKey, topicId, startPosition, legacyPositions, positions, hasLostTransaction);
    }

    Stream<SinkPosition> streamPositions() {
      return Stream.concat(Stream.of(startPosition), queryPositions.values().stream());
    }

    boolean hasVersion(SinkPosition change) {
      StreamPosition legacy = legacyPositions.get(change.queryIndex());
      return !change.isAfter(queryPositions.getOrDefault(change.queryIndex(), startPosition))
          || (legacy != null
              && !change.isAfter(
                  new SinkPosition(
                      legacy.version(), change.queryIndex(), legacy.windowEndMillis())));
    }
  }

  /**
   * One version to write.
   *
   * @param supersededVersions for a row sink, the earlier versions whose rows the topic may have
   */
  public record Write(String topic, ServedResult result, List<ResultVersion> supersededVersions) {}

  /** The versions of one transaction, which may be none, and the state once it has committed. */
  public record Batch(List<Write> writes, SinkSubscription next) {
    public static Batch createEmpty(SinkSubscription subscription) {
      return new Batch(List.of(), subscription);
    }
  }

  /** Starts at the position of the topic or query that lags most. */
  public static SinkSubscription fromTargets(
      Map<String, Target> targetsByTopic, @Nullable SortedMap<String, String> queryTopics) {
    return new SinkSubscription(
        new TreeMap<>(targetsByTopic),
        queryTopics,
        Collections.min(
            targetsByTopic.values().stream().flatMap(Target::streamPositions).toList()));
  }

  public SinkSubscription moveTo(SinkPosition newPosition) {
    return new SinkSubscription(targetsByTopic, queryTopics, newPosition);
  }

  /** Returns the topic that lacks the version at {@code change}, or null. */
  @Nullable String findTopic(String queryName, SinkPosition change) {
    String topic = queryTopics == null ? targetsByTopic.firstKey() : queryTopics.get(queryName);
    Target target = topic == null ? null : targetsByTopic.get(topic);
    return target == null || target.hasVersion(change) ? null : topic;
  }
}
