package dev.ridethrough.gateway.serving;

import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.result.codec.SinkPosition;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * What Kafka says about a sink's topic, once all earlier sessions are fenced.
 *
 * @param groupPosition the position of the last committed transaction; null if Kafka has none
 * @param messagePosition without {@code groupPosition}, that of the job's last committed message,
 *     or else the start
 * @param reservedPosition no later version was sent, in a committed or an aborted transaction
 * @param legacyPositions by query index, the positions that earlier releases stored
 * @param mayLackMessages whether Kafka has neither a position nor, of some partition, the messages
 *     that would show the job's last one
 * @param isReset whether an operator has reset the position, and so accepted such a lack
 * @param legacyMessages if they are needed, each query's messages from its last exact one up to its
 *     position in {@code legacyPositions}
 */
public record SinkTopicState(
    UUID topicId,
    @Nullable SinkPosition groupPosition,
    SinkPosition messagePosition,
    SinkPosition reservedPosition,
    Map<Integer, StreamPosition> legacyPositions,
    boolean mayLackMessages,
    boolean isReset,
    List<LegacyMessage> legacyMessages) {
  /**
   * Lists the positions of 0.1.0 and 37541fa, latest first, each of which is that of its query's
   * last message.
   */
  public List<SinkPosition> listUntimedPositions(JobPlan plan) {
    return legacyPositions.entrySet().stream()
        .filter(
            entry -> !entry.getValue().hasPublicationTime() && !plan.isDiscarded(entry.getKey()))
        .map(
            entry ->
                new SinkPosition(
                    entry.getValue().version(), entry.getKey(), entry.getValue().windowEndMillis()))
        .sorted(Comparator.reverseOrder())
        .toList();
  }

  public SinkTopicState withLegacyMessages(List<LegacyMessage> messages) {
    return new SinkTopicState(
        topicId,
        groupPosition,
        messagePosition,
        reservedPosition,
        legacyPositions,
        mayLackMessages,
        isReset,
        messages);
  }
}
