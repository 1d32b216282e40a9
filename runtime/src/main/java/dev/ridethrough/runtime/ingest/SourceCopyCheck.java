package dev.ridethrough.runtime.ingest;

import dev.ridethrough.core.block.RowSlice;
import dev.ridethrough.gateway.batch.CommittedSourceOffset;
import dev.ridethrough.gateway.source.SourceOrigin;
import dev.ridethrough.runtime.kafka.MessageCursor;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * Finds a message of one partition that may be a copy of a committed message of another Kafka
 * cluster. A mirror keeps the order of a partition, so the check ends at the first message that is
 * known to follow all committed ones. See {@code journal/rebuilt-kafka-stalls-source.md}.
 */
final class SourceCopyCheck {
  private final SourceOrigin origin;
  private final long watermarkMillis;
  private boolean isFinished;

  /** A late row may be a mirror's history, whose successors also have new Kafka timestamps. */
  private boolean mayFollowLateRow;

  /** {@code watermarkMillis} is that of the partition's committed messages. */
  SourceCopyCheck(SourceOrigin origin, long watermarkMillis) {
    this.origin = origin;
    this.watermarkMillis = watermarkMillis;
  }

  /** Creates the check for the messages after {@code committedOffset}. */
  static SourceCopyCheck fromCommittedOffset(
      SourceOrigin origin,
      CommittedSourceOffset committedOffset,
      long delayMillis,
      long finalMillis) {
    SourceCopyCheck check =
        new SourceCopyCheck(origin, committedOffset.reachedMillis() - delayMillis);
    check.mayFollowLateRow =
        committedOffset.offset() > 0 && committedOffset.reachedMillis() < finalMillis;
    return check;
  }

  static String describeMirror(SourceOrigin origin, @Nullable String clusterId) {
    return ("the topic on cluster_id=%s may be a mirror of the one that the job read from"
            + " cluster_id=%s, so its messages could count twice; restore that cluster, submit the"
            + " job again, or use POST /watermark once the windows up to time=%s have ended and"
            + " allowed_lateness has passed, which makes all their unread messages late")
        .formatted(clusterId, origin.clusterId(), Instant.ofEpochMilli(origin.rowsEndMillis() - 1));
  }

  /**
   * Returns the first row of {@code part} that may be a copy, or else the end of its rows. Rows
   * before {@code finalMillis} are late.
   */
  int findEndRow(SourceBatch.Part part, long finalMillis, long clockMillis) {
    RowSlice rows = part.rows();
    try (MessageCursor messages = new MessageCursor()) {
      messages.openRecords(part.records());
      for (int row = rows.fromRow(); row < rows.toRow() && !isFinished; row++) {
        messages.advanceMessage();
        if (rows.batch().isRejected(row)) {
          continue;
        }
        long timeMillis = rows.batch().getEventTimeMillis(row);
        long timestampMillis = messages.getTimestampMillis();
        boolean followsAllRows = timeMillis >= origin.rowsEndMillis();
        if ((followsAllRows || !mayFollowLateRow)
            && origin.precedesMessage(Math.max(timeMillis, watermarkMillis), timestampMillis)) {
          // A future event time is no evidence of the message's position in the former topic.
          isFinished = timeMillis <= clockMillis;
        } else if (!followsAllRows) {
          if (timeMillis >= finalMillis || timestampMillis < origin.timestampsEndMillis()) {
            // A late copy cannot count, but a mirror's history would fill the rejected records.
            return row;
          }
          mayFollowLateRow = true;
        }
      }
    }
    return rows.toRow();
  }
}
