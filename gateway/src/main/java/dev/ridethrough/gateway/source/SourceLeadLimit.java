package dev.ridethrough.gateway.source;

import dev.ridethrough.core.block.RowSlice;
import dev.ridethrough.gateway.batch.EventTimeSummary;
import dev.ridethrough.gateway.entry.SourceReport;
import java.util.Collections;
import java.util.List;
import java.util.Set;

/**
 * Keeps the partitions of a large backlog close in event time. The rows of a partition that is
 * ahead stay in the log until the others have caught up, and on Kafka so does every later record.
 */
final class SourceLeadLimit {
  /** The lead may cover one message for each of this many bytes of the log's limit. */
  private static final long LOG_BYTES_PER_MESSAGE = 1_024;

  private static final long MIN_LEAD_MILLIS = 10_000;

  /**
   * After a start or an outage, the reports get at most this long to show the size of the backlog.
   */
  private static final long DISCOVERY_MILLIS = 3_000;

  /** The rows beyond the limit that are read, because two must agree on a partition's time. */
  private static final int EXCESS_ROW_COUNT = 2;

  private final long maxMessageCount;
  private long readClockMillis;
  private long discoveryEndMillis;
  private Set<SourceReport> staleReports = Set.of();
  private long leadMillis = MIN_LEAD_MILLIS;
  private long limitMillis = Long.MAX_VALUE;

  // Where the current measurement of the messages per event time began.
  private long originMillis;
  private long originOffsetSum;

  SourceLeadLimit(long maxLogBytes) {
    maxMessageCount = maxLogBytes / LOG_BYTES_PER_MESSAGE;
  }

  /** Returns the event time beyond which a partition is not fetched. */
  long getLimitMillis() {
    return limitMillis;
  }

  void recordRead(long clockMillis) {
    readClockMillis = Math.max(clockMillis, discoveryEndMillis);
  }

  /** {@code slowestMillis} is the lowest event time of the partitions that are not idle. */
  void updateLimit(
      List<SourceReport> reports, int partitionCount, long slowestMillis, long clockMillis) {
    if (Math.abs(clockMillis - readClockMillis) > DISCOVERY_MILLIS
        && limitMillis == Long.MAX_VALUE) {
      discoveryEndMillis = clockMillis + DISCOVERY_MILLIS;
      readClockMillis = discoveryEndMillis;
      staleReports = Set.copyOf(reports);
    }
    if (clockMillis < discoveryEndMillis) {
      boolean isDiscovered =
          reports.size() == partitionCount && Collections.disjoint(staleReports, reports);
      discoveryEndMillis =
          isDiscovered ? 0 : Math.min(discoveryEndMillis, clockMillis + DISCOVERY_MILLIS);
    }
    long unreadCount =
        reports.stream().mapToLong(each -> each.endOffset() - each.nextOffset()).sum();
    long idleCount = reports.stream().filter(each -> each.idleTime() != null).count();
    if (partitionCount - idleCount < 2
        || (unreadCount <= maxMessageCount && clockMillis >= discoveryEndMillis)) {
      limitMillis = Long.MAX_VALUE;
      leadMillis = MIN_LEAD_MILLIS;
      originMillis = 0;
      return;
    }
    long offsetSum = reports.stream().mapToLong(SourceReport::nextOffset).sum();
    long readCount = offsetSum - originOffsetSum;
    if (originMillis > 0) {
      // Few messages are weak evidence, so the lead is at most four times the time that they cover.
      double factor = Math.min(4, (double) maxMessageCount / Math.max(1, readCount));
      leadMillis =
          Math.max(
              readCount < maxMessageCount ? leadMillis : MIN_LEAD_MILLIS,
              (long) ((slowestMillis - originMillis) * factor));
    }
    if (originMillis == 0 || readCount >= maxMessageCount) {
      originMillis = slowestMillis;
      originOffsetSum = offsetSum;
    }
    limitMillis = slowestMillis + leadMillis;
  }

  /** Returns the end of the rows that may be read now. Single wrong times stop nothing. */
  int findEndRow(RowSlice rows, long clockMillis) {
    if (limitMillis == Long.MAX_VALUE) {
      return rows.toRow();
    }
    // During a backlog, a partition's event time may be this far behind its rows.
    long untilMillis = limitMillis + EventTimeSummary.CLOCK_TOLERANCE_MILLIS;
    int endRow = rows.toRow();
    int excessCount = 0;
    for (int row = rows.fromRow(); row < rows.toRow(); row++) {
      if (rows.batch().isRejected(row) || rows.batch().getEventTimeMillis(row) > clockMillis) {
        continue;
      }
      if (rows.batch().getEventTimeMillis(row) <= untilMillis) {
        excessCount = 0;
        endRow = rows.toRow();
      } else if (excessCount++ == EXCESS_ROW_COUNT) {
        endRow = row;
      }
    }
    return endRow;
  }
}
