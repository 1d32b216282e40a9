package dev.ridethrough.gateway.serving;

import dev.ridethrough.core.result.codec.SinkPosition;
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
 */
public record SinkTopicState(
    UUID topicId,
    @Nullable SinkPosition groupPosition,
    SinkPosition messagePosition,
    SinkPosition reservedPosition,
    Map<Integer, StreamPosition> legacyPositions,
    boolean mayLackMessages) {}
