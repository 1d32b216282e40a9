package dev.ridethrough.broker.store;

import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.node.Clock;
import dev.ridethrough.core.node.DiskQueue;
import dev.ridethrough.core.node.Log;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Queue;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Frees disk space. The file of a dead segment is reused, which halves the CPU of a write, or else
 * deleted, one at a time. From a segment that stays mostly dead, as when jobs with short and long
 * windows share it, it moves the rest.
 */
final class SegmentCleaner {
  private static final Logger LOGGER = LoggerFactory.getLogger(SegmentCleaner.class);

  /** The file system's journal thus commits few freed blocks together with any one sync. */
  private static final long MIN_PAUSE_MILLIS = 15;

  private static final long IDLE_MILLIS = 250;
  private static final long COMPACTION_DELAY_MILLIS = 30_000;
  private static final double MIN_LIVE_SHARE = 0.25;

  private static final long RATE_INTERVAL_MILLIS = 5_000;

  /** Covers the pause in trimming between the ends of two 5-minute windows. */
  private static final long SPARE_HORIZON_MILLIS = 180_000;

  private final Clock clock;
  private final DiskQueue queue;
  private final SegmentTable segments;
  private final SegmentWriter writer;
  private final EntryIndex index;
  private final EntryReader reader;
  private final RaftPositionMarkerWriter positionMarkers;
  private final Queue<SegmentFile> obsoleteFiles = new ArrayDeque<>();
  private long nextRateMillis = Long.MIN_VALUE;
  private long sampledNumber;
  private long recentSegmentCount;
  private long nextStepMillis = Long.MIN_VALUE;
  private long stepStartMillis;
  private boolean isPausing;

  SegmentCleaner(
      Clock clock,
      DiskQueue queue,
      SegmentTable segments,
      SegmentWriter writer,
      EntryIndex index,
      RaftPositionMarkerWriter positionMarkers,
      BufferPool pool) {
    this.positionMarkers = positionMarkers;
    this.clock = clock;
    this.queue = queue;
    this.segments = segments;
    this.writer = writer;
    this.index = index;
    reader = new EntryReader(queue, index, pool);
  }

  /** Returns when the pause after a deletion or a compaction ends. */
  long getDeadlineMillis() {
    return isPausing ? nextStepMillis : Long.MAX_VALUE;
  }

  void doWork(long nowMillis) {
    if (nowMillis < nextStepMillis) {
      return;
    }
    stepStartMillis = nowMillis;
    isPausing = false;
    nextStepMillis = nowMillis + IDLE_MILLIS;
    StoreSegment sparseSegment = null;
    boolean isAwaitingMarker = false;
    List<StoreSegment> deadSegments = new ArrayList<>();
    for (StoreSegment segment : segments.listSegments()) {
      if (segment.lastMovedEntry != null && !positionMarkers.isCovered(segment.lastMovedEntry)) {
        // A start would drop the moved manifests, so their originals must remain.
        isAwaitingMarker = true;
      } else if (segment.needsScan || segment.liveBytes > MIN_LIVE_SHARE * segment.syncedBytes) {
        segment.compactionTimeMillis = Long.MAX_VALUE;
      } else if (segment.isSealed && segment.liveBytes == 0) {
        deadSegments.add(segment);
      } else if (segment.liveBytes == 0 || nowMillis >= segment.compactionTimeMillis) {
        sparseSegment = segment.isSealed ? segment : sparseSegment;
        writer.closeSegment(segment);
      } else {
        segment.compactionTimeMillis =
            Math.min(segment.compactionTimeMillis, nowMillis + COMPACTION_DELAY_MILLIS);
      }
    }
    deadSegments.forEach(this::retireSegment);
    Deque<SegmentFile> spareFiles = segments.getSpareFiles();
    long spareLimit = index.listPartitions().isEmpty() ? 0 : computeSpareLimit(nowMillis);
    while (spareFiles.size() > spareLimit) {
      obsoleteFiles.add(spareFiles.removeFirst());
    }
    if (!obsoleteFiles.isEmpty()) {
      nextStepMillis = Long.MAX_VALUE;
      segments.deleteFiles(obsoleteFiles.remove(), this::finishStep);
    } else if (sparseSegment != null
        && !(isAwaitingMarker && writer.getUsableBytes() < Log.MAX_SEGMENT_BYTES)) {
      compactSegment(sparseSegment);
    }
  }

  private void retireSegment(StoreSegment segment) {
    segments.removeSegment(segment);
    (segment.syncedBytes > 0 ? segments.getSpareFiles() : obsoleteFiles).add(segment.file);
  }

  /** Returns how many spare files the present input rate will use, as far as the disk has room. */
  private long computeSpareLimit(long nowMillis) {
    if (nowMillis >= nextRateMillis) {
      recentSegmentCount =
          nextRateMillis == Long.MIN_VALUE ? 0 : segments.getNextNumber() - sampledNumber;
      sampledNumber = segments.getNextNumber();
      nextRateMillis = nowMillis + RATE_INTERVAL_MILLIS;
    }
    return Math.min(
        recentSegmentCount * SPARE_HORIZON_MILLIS / RATE_INTERVAL_MILLIS,
        writer.getUsableBytes() / 2 / Log.MAX_SEGMENT_BYTES);
  }

  private void compactSegment(StoreSegment segment) {
    nextStepMillis = Long.MAX_VALUE;
    segment.compactionTimeMillis = Long.MAX_VALUE;
    queue.submitOperation(
        segment.file::loadContent,
        Callback.of(content -> moveEntries(segment, content), cause -> failStep(segment, cause)));
  }

  private void moveEntries(StoreSegment segment, SegmentFile.Content content) {
    List<StoredEntry> locations =
        content.rows().stream()
            .map(row -> new StoredEntry(row.header(), segment, row.position(), 0))
            .filter(index::isCurrent)
            .toList();
    reader.readEntries(
        locations,
        entries -> {
          writer.moveEntries(entries, this::finishStep);
          if (entries.values().stream().anyMatch(Entry::isDerived)) {
            segment.lastMovedEntry = writer.findLastEntry();
          }
        });
  }

  private void failStep(StoreSegment segment, Exception cause) {
    LOGGER.warn("Cannot compact file={}: {}", segment.file.getName(), cause.toString());
    finishStep();
  }

  private void finishStep() {
    long nowMillis = clock.getMonotonicMillis();
    isPausing = true;
    nextStepMillis = nowMillis + Math.max(MIN_PAUSE_MILLIS, nowMillis - stepStartMillis);
  }
}
