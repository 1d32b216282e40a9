package dev.ridethrough.broker.store;

import dev.ridethrough.broker.disk.DiskQueue;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.node.Clock;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Frees disk space, one segment at a time. It deletes segments without live entries. From a segment
 * that stays mostly dead, as when jobs with short and long windows share it, it moves the rest.
 */
final class SegmentCleaner {
  private static final Logger LOGGER = LoggerFactory.getLogger(SegmentCleaner.class);

  /** The file system's journal thus commits few freed blocks together with any one sync. */
  private static final long MIN_PAUSE_MILLIS = 15;

  private static final long IDLE_MILLIS = 250;
  private static final long COMPACTION_DELAY_MILLIS = 30_000;
  private static final double MIN_LIVE_SHARE = 0.25;

  private final Clock clock;
  private final DiskQueue queue;
  private final SegmentTable segments;
  private final SegmentWriter writer;
  private final EntryIndex index;
  private final EntryReader reader;
  private long nextStepMillis = Long.MIN_VALUE;
  private long stepStartMillis;

  SegmentCleaner(
      Clock clock, DiskQueue queue, SegmentTable segments, SegmentWriter writer, EntryIndex index) {
    this.clock = clock;
    this.queue = queue;
    this.segments = segments;
    this.writer = writer;
    this.index = index;
    reader = new EntryReader(queue, index);
  }

  void doWork(long nowMillis) {
    if (nowMillis < nextStepMillis) {
      return;
    }
    stepStartMillis = nowMillis;
    nextStepMillis = nowMillis + IDLE_MILLIS;
    Segment sparseSegment = null;
    for (Segment segment : segments.listSegments()) {
      if (segment.needsScan || segment.liveBytes > MIN_LIVE_SHARE * segment.syncedBytes) {
        segment.compactionTimeMillis = Long.MAX_VALUE;
      } else if (segment.isSealed && segment.liveBytes == 0) {
        deleteSegment(segment);
        return;
      } else if (segment.liveBytes == 0 || nowMillis >= segment.compactionTimeMillis) {
        sparseSegment = segment.isSealed ? segment : sparseSegment;
        writer.closeSegment(segment);
      } else {
        segment.compactionTimeMillis =
            Math.min(segment.compactionTimeMillis, nowMillis + COMPACTION_DELAY_MILLIS);
      }
    }
    if (sparseSegment != null) {
      compactSegment(sparseSegment);
    }
  }

  /** A file whose deletion fails is found again at the next start. */
  private void deleteSegment(Segment segment) {
    nextStepMillis = Long.MAX_VALUE;
    segments.removeSegment(segment);
    queue.submitOperation(
        disk -> {
          segment.file.deleteFiles(disk);
          return segment;
        },
        Callback.of(_ -> finishStep(), cause -> failStep(segment, cause)));
  }

  private void compactSegment(Segment segment) {
    nextStepMillis = Long.MAX_VALUE;
    segment.compactionTimeMillis = Long.MAX_VALUE;
    queue.submitOperation(
        segment.file::loadContent,
        Callback.of(content -> moveEntries(segment, content), cause -> failStep(segment, cause)));
  }

  private void moveEntries(Segment segment, SegmentFile.Content content) {
    List<StoredEntry> locations =
        content.rows().stream()
            .map(row -> new StoredEntry(row.header(), segment, row.position(), 0))
            .filter(index::isCurrent)
            .toList();
    reader.readEntries(locations, entries -> writer.moveEntries(entries, this::finishStep));
  }

  private void failStep(Segment segment, Exception cause) {
    LOGGER.warn("Cannot free file={}: {}", segment.file.getName(), cause.toString());
    finishStep();
  }

  private void finishStep() {
    long nowMillis = clock.getMonotonicMillis();
    nextStepMillis = nowMillis + Math.max(MIN_PAUSE_MILLIS, nowMillis - stepStartMillis);
  }
}
