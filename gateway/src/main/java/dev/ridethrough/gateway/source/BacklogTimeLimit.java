package dev.ridethrough.gateway.source;

import static dev.ridethrough.gateway.batch.EventTimeSummary.CLOCK_TOLERANCE_MILLIS;

import dev.ridethrough.core.block.RowSlice;
import dev.ridethrough.gateway.source.SourceWatermark.Observation;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.OptionalLong;

/**
 * Limits the event time of one partition, so that wrong or unordered times close no window over
 * messages that Kafka already has. Messages that reach Kafka later are left to {@code
 * allowed_lateness}.
 *
 * <p>A time that the reader has reached is <em>verified</em> once every message up to the
 * partition's end at that moment is known. A short backlog is simply read. The log could not hold a
 * long one, so the reader first <em>scans</em> it: it parses the messages only for their times. See
 * {@code journal/backlog-scan.md}.
 */
final class BacklogTimeLimit {
  private static final int MAX_UNREAD_END_COUNT = 1_024;

  /** The partition ended at {@code offset} when the clock and the reader had these times. */
  private record EndOffset(long offset, long clockMillis, long reachedMillis) {}

  private final Deque<EndOffset> unknownEnds = new ArrayDeque<>();
  private UnreadTimes unreadTimes = new UnreadTimes();
  private long readOffset;
  private long lastReadCount;

  /** Every message before this offset has been read or scanned. */
  private long knownOffset;

  /** Every message that was written before this clock time is known. */
  private long completeMillis;

  private long verifiedMillis;

  /** {@code reachedMillis} includes {@code read}. */
  void addRead(SourceRead read, long reachedMillis, Observation observation) {
    readOffset = read.nextOffset();
    lastReadCount = read.toRow() - read.fromRow();
    unreadTimes.removeBefore(readOffset);
    if (unreadTimes.getMinTimeMillis() < observation.floorMillis()) {
      // A forced watermark has passed that message, and the scan has not kept the next lowest time.
      unreadTimes = new UnreadTimes();
      knownOffset = 0;
      completeMillis = 0;
      verifiedMillis = 0;
    }
    while (unknownEnds.size() == MAX_UNREAD_END_COUNT
        || (!unknownEnds.isEmpty() && unknownEnds.getLast().offset >= read.endOffset())) {
      unknownEnds.removeLast();
    }
    unknownEnds.addLast(new EndOffset(read.endOffset(), observation.clockMillis(), reachedMillis));
    advanceKnownOffset(readOffset);
  }

  /** Ignores a scan that leaves out messages after the known ones. */
  void addScan(RowSlice rows, long startOffset, long nextOffset, Observation observation) {
    if (startOffset <= knownOffset && nextOffset > knownOffset) {
      unreadTimes.addRows(rows, nextOffset, observation.floorMillis());
      advanceKnownOffset(nextOffset);
    }
  }

  /** Returns the time that no unread message is expected to precede. */
  long getLimitMillis(boolean isLive) {
    // The clock limits a live job, whose results would otherwise wait for its backlog twice.
    long limitMillis = verifiedMillis + (isLive ? CLOCK_TOLERANCE_MILLIS : 0);
    return Math.min(Math.min(limitMillis, completeMillis), unreadTimes.getMinTimeMillis());
  }

  /**
   * Returns the offset to scan from, if a scan should precede the next read. The reader has reached
   * {@code reachedMillis}, and the partition's time is {@code limitedMillis}.
   */
  OptionalLong findScanOffset(long reachedMillis, long limitedMillis, Observation observation) {
    if (unknownEnds.isEmpty() || unknownEnds.getFirst().offset - readOffset <= lastReadCount) {
      return OptionalLong.empty();
    }
    // A live job that is merely slow must not parse its messages twice.
    long passedMillis =
        Math.max(limitedMillis, observation.isLive() ? completeMillis : verifiedMillis);
    return observation.isNearCapacity() || reachedMillis - passedMillis > CLOCK_TOLERANCE_MILLIS
        ? OptionalLong.of(knownOffset)
        : OptionalLong.empty();
  }

  private void advanceKnownOffset(long offset) {
    knownOffset = Math.max(knownOffset, offset);
    while (!unknownEnds.isEmpty() && unknownEnds.getFirst().offset <= knownOffset) {
      EndOffset end = unknownEnds.removeFirst();
      completeMillis = end.clockMillis;
      verifiedMillis = end.reachedMillis;
    }
  }
}
