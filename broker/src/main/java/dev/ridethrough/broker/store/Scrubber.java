package dev.ridethrough.broker.store;

import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.node.DiskQueue;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Verifies the segments of earlier runs at full speed, and then all segments in the background,
 * each at intervals that double. It also restores the entries of a segment that was unreadable for
 * a time.
 */
final class Scrubber {
  private static final Logger LOGGER = LoggerFactory.getLogger(Scrubber.class);
  private static final long BYTES_PER_MILLI = 8_000;
  private static final long MIN_INTERVAL_MILLIS = 5_000;
  private static final long MAX_INTERVAL_MILLIS = 600_000;
  private static final long IDLE_MILLIS = 250;

  private final DiskQueue queue;
  private final SegmentTable segments;
  private final SegmentWriter writer;
  private final EntryIndex index;
  private long nextScanMillis = Long.MIN_VALUE;
  private boolean hasVerifiedDisk;

  Scrubber(DiskQueue queue, SegmentTable segments, SegmentWriter writer, EntryIndex index) {
    this.queue = queue;
    this.segments = segments;
    this.writer = writer;
    this.index = index;
  }

  /** Keeps {@code segment} until a scan has returned its intact entries to the index. */
  static void requestScan(StoreSegment segment) {
    if (!segment.needsScan) {
      segment.needsScan = true;
      segment.scrubTimeMillis = Long.MIN_VALUE;
      segment.scrubIntervalMillis = 0;
    }
  }

  /** Returns whether every entry of an earlier run has been verified or has left the index. */
  boolean hasVerifiedDisk() {
    return hasVerifiedDisk;
  }

  void doWork(long nowMillis) {
    if (nowMillis < nextScanMillis || (!hasVerifiedDisk && verifyNextSegment(nowMillis))) {
      return;
    }
    nextScanMillis = nowMillis + IDLE_MILLIS;
    for (StoreSegment segment : segments.listSegments()) {
      if (segment.scrubTimeMillis == Long.MIN_VALUE && !segment.needsScan) {
        scheduleScan(segment, nowMillis);
      }
      if (segment.needsScan) {
        writer.closeSegment(segment);
      }
    }
    segments.listSegments().stream()
        .filter(
            segment ->
                segment.needsScan
                    ? segment.isSealed
                    : segment.liveBytes > 0 && segment.syncedBytes > 0)
        .min(Comparator.comparingLong(segment -> segment.scrubTimeMillis))
        .filter(segment -> segment.scrubTimeMillis <= nowMillis)
        .ifPresent(segment -> scanSegment(segment, nowMillis));
  }

  /** Returns false if none remains. */
  private boolean verifyNextSegment(long nowMillis) {
    for (StoreSegment segment : segments.listSegments()) {
      if (segment.needsVerification && segment.liveBytes > 0) {
        segment.needsVerification = false;
        scanSegment(segment, nowMillis);
        return true;
      }
    }
    hasVerifiedDisk = true;
    return false;
  }

  private static void scheduleScan(StoreSegment segment, long nowMillis) {
    segment.scrubIntervalMillis =
        Math.clamp(2 * segment.scrubIntervalMillis, MIN_INTERVAL_MILLIS, MAX_INTERVAL_MILLIS);
    segment.scrubTimeMillis = nowMillis + segment.scrubIntervalMillis;
  }

  private void scanSegment(StoreSegment segment, long nowMillis) {
    scheduleScan(segment, nowMillis);
    nextScanMillis = Long.MAX_VALUE;
    int byteCount = segment.syncedBytes;
    boolean isRecovery = segment.needsScan;
    int confirmedBytes = segment.confirmedBytes;
    queue.submitOperation(
        disk ->
            isRecovery
                ? SegmentTable.removeUnconfirmedRows(
                    disk, segment, segment.file.recoverContent(disk), confirmedBytes)
                : segment.file.scanContent(disk, byteCount),
        Callback.of(
            content -> {
              nextScanMillis = nowMillis + (hasVerifiedDisk ? byteCount / BYTES_PER_MILLI : 0);
              if (isRecovery || content.countDamagedBytes() != segment.damagedBytes) {
                segment.damagedBytes = content.countDamagedBytes();
                removeOtherEntries(segment, byteCount, content.rows());
              }
              if (isRecovery) {
                segments.addContent(segment, content);
              }
            },
            cause -> {
              nextScanMillis = nowMillis + IDLE_MILLIS;
              LOGGER.warn("Cannot verify file={}: {}", segment.file.getName(), cause.toString());
              requestScan(segment);
              removeOtherEntries(segment, byteCount, List.of());
            }));
  }

  private void removeOtherEntries(
      StoreSegment segment, int byteCount, List<SegmentFile.Row> intactRows) {
    Set<Integer> positions =
        intactRows.stream().map(SegmentFile.Row::position).collect(Collectors.toSet());
    index.removeCorruptEntries(
        index.listEntries(segment).stream()
            .filter(entry -> entry.position() < byteCount && !positions.contains(entry.position()))
            .toList());
  }
}
