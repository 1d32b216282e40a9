package dev.ridethrough.gateway.entry;

import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * The state of a job's Kafka source as of its last committed offset. The three hold components are
 * null while no partition holds the job's windows.
 *
 * @param holdingSince when {@code holdReason} began to apply to {@code holdingPartition}
 * @param lagMessages the unread offsets of all partitions; null until the topic has been read
 * @param lagSeconds the clock less the source's event time; null until it has one
 * @param lastGap describes the last loss of messages in the topic
 * @param clusterId of the Kafka that the job reads; null if unknown
 * @param topicId null until the job has found the topic
 * @param ended whether every message before {@code source.kafka.end} is committed
 */
public record SourceStatus(
    @Nullable Integer holdingPartition,
    @Nullable HoldReason holdReason,
    @Nullable Instant holdingSince,
    @Nullable Long lagMessages,
    @Nullable Double lagSeconds,
    @Nullable String lastGap,
    @Nullable String clusterId,
    @Nullable String topicId,
    int resetCount,
    boolean ended) {
  /** Why a partition holds the job's windows. The ledger stores the ordinal. */
  public enum HoldReason {
    /** It has unread committed messages. */
    BACKLOG,
    /** Its next message belongs to an open transaction. */
    OPEN_TRANSACTION,
    /** Its messages are arriving, with event times behind the clock. */
    BEHIND,
    /** It has no new message, and its idle timeout is running. */
    SILENT,
    /** It had the topic's last message, and the topic's idle timeout is running. */
    TOPIC_SILENT,
    /** It has unread committed messages, and a broker limits the fetches by a quota. */
    THROTTLED
  }

  public SourceStatus withoutLag() {
    return new SourceStatus(
        holdingPartition,
        holdReason,
        holdingSince,
        null,
        null,
        lastGap,
        clusterId,
        topicId,
        resetCount,
        ended);
  }
}
