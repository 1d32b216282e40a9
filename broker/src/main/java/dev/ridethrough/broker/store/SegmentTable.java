package dev.ridethrough.broker.store;

import dev.ridethrough.broker.disk.DiskQueue;
import dev.ridethrough.core.node.Callback;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The segments of a store. At the start it loads those of earlier runs, and never writes to them.
 */
final class SegmentTable {
  private static final Logger LOGGER = LoggerFactory.getLogger(SegmentTable.class);

  private final DiskQueue queue;
  private final EntryIndex index;
  private final RandomGenerator random;
  private final SequencedSet<Segment> segments = new LinkedHashSet<>();
  private final Deque<SegmentFile> spareFiles = new ArrayDeque<>();
  private long nextNumber;
  private boolean isListed;
  private boolean isLoaded;

  SegmentTable(DiskQueue queue, EntryIndex index, RandomGenerator random) {
    this.queue = queue;
    this.index = index;
    this.random = random;
  }

  void startLoading() {
    queue.submitOperation(
        SegmentFile::listSegments,
        Callback.of(
            files -> {
              nextNumber = files.isEmpty() ? 0 : files.getFirst().number() + 1;
              isListed = true;
              loadNextSegment(files.iterator());
            },
            cause -> {
              throw new IllegalStateException("cannot open the block store: " + cause, cause);
            }));
  }

  /** Returns whether segments may be created. */
  boolean isListed() {
    return isListed;
  }

  /** Returns whether the index holds the entries of earlier runs. */
  boolean isLoaded() {
    return isLoaded;
  }

  /** Returns the segments, oldest first. */
  Collection<Segment> listSegments() {
    return segments;
  }

  Segment createSegment() {
    Segment segment = new Segment(new SegmentFile(nextNumber++, random.nextLong()));
    segments.add(segment);
    segment.reusedFile = spareFiles.poll();
    return segment;
  }

  long getNextNumber() {
    return nextNumber;
  }

  /** Returns the queue itself: the files of dead segments, which await reuse or deletion. */
  Deque<SegmentFile> getSpareFiles() {
    return spareFiles;
  }

  void sealSegment(Segment segment, List<SegmentFile.Row> rows) {
    segment.isSealed = true;
    SegmentFile unusedFile = segment.syncedBytes == 0 ? segment.reusedFile : null;
    if (unusedFile != null) {
      deleteFiles(unusedFile, () -> {});
    }
    // An index would hide adopted entries, whose retries are acknowledged, from the next start.
    if (segment.hasFailedWrite) {
      return;
    }
    SegmentFile.Content content = new SegmentFile.Content(rows, segment.syncedBytes);
    queue.submitOperation(disk -> segment.file.writeIndex(disk, content), Callback.ignoreOutcome());
  }

  /** A file whose deletion fails is found again at the next start. */
  void deleteFiles(SegmentFile file, Runnable completionHandler) {
    queue.submitOperation(
        disk -> {
          file.deleteFiles(disk);
          return file;
        },
        Callback.of(
            _ -> completionHandler.run(),
            cause -> {
              LOGGER.warn("Cannot delete file={}: {}", file.getName(), cause.toString());
              completionHandler.run();
            }));
  }

  void removeSegment(Segment segment) {
    segments.remove(segment);
  }

  /** Adds the entries of a sealed segment that the index lacks. */
  void addContent(Segment segment, SegmentFile.Content content) {
    segment.needsScan = false;
    segment.syncedBytes = content.byteCount();
    segment.damagedBytes = content.countDamagedBytes();
    content
        .rows()
        .forEach(row -> index.addEntry(new StoredEntry(row.header(), segment, row.position(), 0)));
  }

  /**
   * The newest copy of an entry wins, since an older one may be the damaged one that it replaced.
   */
  private void loadNextSegment(Iterator<SegmentFile> files) {
    if (!files.hasNext()) {
      isLoaded = true;
      return;
    }
    Segment segment = new Segment(files.next());
    segment.isSealed = true;
    segment.needsScan = true;
    segment.needsVerification = true;
    segments.addFirst(segment);
    queue.submitOperation(
        segment.file::loadContent,
        Callback.of(
            content -> {
              addContent(segment, content);
              loadNextSegment(files);
            },
            cause -> {
              LOGGER.warn("Cannot load file={}: {}", segment.file.getName(), cause.toString());
              loadNextSegment(files);
            }));
  }
}
