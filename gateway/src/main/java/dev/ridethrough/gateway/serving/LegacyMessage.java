package dev.ridethrough.gateway.serving;

import dev.ridethrough.core.result.ResultStatus;
import dev.ridethrough.core.result.codec.SinkPosition;
import dev.ridethrough.gateway.batch.EventTimeSummary;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One of the last messages that 0.1.0 or 37541fa wrote to a sink's topic. Their stored positions
 * have no time, so only these messages show a restore once the log has reused its version.
 *
 * @param timestampMillis the message's timestamp in Kafka
 */
public record LegacyMessage(
    SinkPosition position,
    ResultStatus status,
    boolean isFinal,
    long closedAtMillis,
    long timestampMillis) {
  /**
   * Returns whether the log of {@code index} cannot have had a version at {@code position}. This
   * also works once Kafka has deleted the message.
   */
  static boolean isPositionUnknown(ResultIndex index, SinkPosition position) {
    QueryIndex query = index.getQuery(position.queryIndex());
    if (findCurrentVersion(query, position) instanceof ResultVersion current) {
      return current.status() == ResultStatus.EXACT && current.version() < position.version();
    }
    // Final versions expire in the order of their publication.
    return !query.getFinishedEnds().containsTime(position.windowEndMillis())
        || query.selectChangesDescending(position.version() - 1).stream()
            .anyMatch(version -> version.revision().isFinal());
  }

  /**
   * Returns whether the sink may continue after {@code position}, whose query's last messages are
   * {@code tail}. The first must be an exact one that this log still has, because an expired window
   * may have been written again after a restore. The later ones may be from another history, if the
   * log has their windows and has yet to send exact versions after them.
   */
  static boolean confirmsPosition(
      ResultIndex index, List<LegacyMessage> tail, SinkPosition position) {
    if (tail.isEmpty()
        || tail.getFirst().status != ResultStatus.EXACT
        || findCurrentVersion(index.getQuery(position.queryIndex()), tail.getFirst().position)
            == null
        || tail.stream()
            .anyMatch(
                each -> isPositionUnknown(index, each.position) || each.contradictsIndex(index))) {
      return false;
    }
    return index
        .getQuery(position.queryIndex())
        .selectChangesDescending(position.version())
        .stream()
        .takeWhile(version -> version.version() > tail.getFirst().position.version())
        .noneMatch(version -> version.status() == ResultStatus.EXACT);
  }

  /** Returns whether the log's version of this message's window is from another history. */
  boolean contradictsIndex(ResultIndex index) {
    QueryIndex query = index.getQuery(position.queryIndex());
    ResultVersion current = findCurrentVersion(query, position);
    if (current == null) {
      return false;
    }
    if (status != ResultStatus.EXACT) {
      // A later version may have another closing time, so this compares two machines' clocks.
      long maxPublishedAtMillis = timestampMillis + EventTimeSummary.CLOCK_TOLERANCE_MILLIS;
      return (current.status() == ResultStatus.EXACT && current.version() <= position.version())
          || (current.publishedAtMillis() > maxPublishedAtMillis
              && query.selectChangesDescending(position.version()).stream()
                  .anyMatch(version -> version.publishedAtMillis() > maxPublishedAtMillis));
    }
    return current.status() != ResultStatus.EXACT
        || current.closedAtMillis() != closedAtMillis
        || (isFinal && current.version() != position.version());
  }

  private static @Nullable ResultVersion findCurrentVersion(
      QueryIndex query, SinkPosition position) {
    long endMillis = position.windowEndMillis();
    return query.selectWindows(endMillis, endMillis + 1).get(endMillis);
  }
}
