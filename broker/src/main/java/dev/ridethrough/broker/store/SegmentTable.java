package dev.ridethrough.broker.store;

import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.node.Disk;
import dev.ridethrough.core.node.DiskQueue;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The segments of a store. At the start it loads those of earlier runs, and never appends to them.
 */
final class SegmentTable {
  private static final Logger LOGGER = LoggerFactory.getLogger(SegmentTable.class);

  private final DiskQueue queue;
  private final EntryIndex index;
  private final RandomGenerator random;
  private final SequencedSet<StoreSegment> segments = new LinkedHashSet<>();
  private final Deque<SegmentFile> spareFiles = new ArrayDeque<>();
  private final StoreCoordinator coordinator;
  private final StoreWitness witness;
  private final MetadataView metadata;

  /** The files of earlier runs, while their load awaits the metadata. */
  private @Nullable List<SegmentFile> unloadedFiles;

  /** The position marker that was last found in the Raft log during the load. */
  private @Nullable RaftPositionMarker positionMarker;

  private long firstOwnNumber;
  private long nextNumber;
  private boolean isListed;
  private boolean isLoaded;

  SegmentTable(
      DiskQueue queue,
      EntryIndex index,
      RandomGenerator random,
      StoreCoordinator coordinator,
      StoreWitness witness,
      MetadataView metadata) {
    this.metadata = metadata;
    this.witness = witness;
    this.coordinator = coordinator;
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
              firstOwnNumber = nextNumber;
              isListed = true;
              unloadedFiles = files;
              resumeLoading();
            },
            cause -> {
              throw new IllegalStateException("cannot open the block store: " + cause, cause);
            }));
  }

  /** Trimmed entries may not fit in the index, so the load needs the trim times. */
  void resumeLoading() {
    List<SegmentFile> files = unloadedFiles;
    if (files != null && (files.isEmpty() || metadata.getVersion() > 0)) {
      unloadedFiles = null;
      loadNextSegment(files.iterator());
    }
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
  Collection<StoreSegment> listSegments() {
    return segments;
  }

  StoreSegment createSegment() {
    StoreSegment segment = new StoreSegment(new SegmentFile(nextNumber++, random.nextLong()));
    segments.add(segment);
    segment.reusedFile = spareFiles.poll();
    return segment;
  }

  /** Returns the number of the first segment of this run. */
  long getFirstOwnNumber() {
    return firstOwnNumber;
  }

  long getNextNumber() {
    return nextNumber;
  }

  /** Returns the queue itself: the files of dead segments, which await reuse or deletion. */
  Deque<SegmentFile> getSpareFiles() {
    return spareFiles;
  }

  void sealSegment(StoreSegment segment, List<SegmentFile.Row> rows) {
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

  /** Call it before any acknowledgement depends on the segment's synced bytes. */
  void recordSync(StoreSegment segment) {
    witness.recordSync(segment.file, segment.syncedBytes);
  }

  void removeSegment(StoreSegment segment) {
    witness.removeSegment(segment.file);
    segments.remove(segment);
  }

  /**
   * Omits the manifests and notices from {@code confirmedBytes} on. After a restore, one of them
   * could seal a pane that the ledger has open. Peers or gateways replace those that are valid.
   */
  static SegmentFile.Content removeUnconfirmedRows(
      Disk disk, StoreSegment segment, SegmentFile.Content content, int confirmedBytes)
      throws IOException {
    List<StoredEntry> locations =
        content.rows().stream()
            .filter(row -> row.position() >= confirmedBytes)
            .map(row -> new StoredEntry(row.header(), segment, row.position(), 0))
            .toList();
    if (locations.isEmpty()) {
      return content;
    }
    Set<Integer> positions =
        segment.file.readEntries(disk, locations).entrySet().stream()
            .filter(entry -> entry.getValue().isDerived())
            .map(entry -> entry.getKey().position())
            .collect(Collectors.toSet());
    return new SegmentFile.Content(
        content.rows().stream().filter(row -> !positions.contains(row.position())).toList(),
        content.byteCount());
  }

  /** Adds the entries of a sealed segment that the index lacks, unless they are trimmed. */
  void addContent(StoreSegment segment, SegmentFile.Content content) {
    segment.needsScan = false;
    segment.syncedBytes = content.byteCount();
    segment.damagedBytes = content.countDamagedBytes();
    for (SegmentFile.Row row : content.rows()) {
      EntryHeader header = row.header();
      if (RaftPositionMarker.parseHeader(header).isEmpty()) {
        index.recordOffset(header.offset());
        if (header.timestampMillis() >= metadata.getTrimTimeMillis(header.partition())) {
          index.addEntry(new StoredEntry(header, segment, row.position(), 0));
        }
      }
    }
  }

  /**
   * The newest copy of an entry wins, since an older one may be the damaged one that it replaced.
   */
  private void loadNextSegment(Iterator<SegmentFile> files) {
    if (!files.hasNext()) {
      witness.finishComparison();
      isLoaded = true;
      return;
    }
    StoreSegment segment = new StoreSegment(files.next());
    segment.isSealed = true;
    segment.needsScan = true;
    segment.needsVerification = true;
    segments.addFirst(segment);
    segment.confirmedBytes =
        segment.file.hasPositionMarkers() ? countCoveredBytes(segment) : Integer.MAX_VALUE;
    Callback<SegmentFile.Content> callback =
        Callback.of(
            content -> {
              addContent(segment, content);
              loadNextSegment(files);
            },
            cause -> {
              LOGGER.warn("Cannot load file={}: {}", segment.file.getName(), cause.toString());
              loadNextSegment(files);
            });
    queue.submitOperation(
        segment.file::loadContent,
        Callback.of(
            content -> {
              witness.checkSegment(segment.file, content.rows());
              index.reportCorruptRanges(segment, content.corruptRangeCount());
              confirmContent(segment, content, listPositionMarkers(content), callback);
            },
            callback::handleFailure));
  }

  private static List<RaftPositionMarker> listPositionMarkers(SegmentFile.Content content) {
    return content.rows().stream()
        .flatMap(row -> RaftPositionMarker.parseHeader(row.header()).stream())
        .toList();
  }

  /**
   * Finds the last of {@code candidates} that the Raft log includes, unless a later one applies.
   */
  private void confirmContent(
      StoreSegment segment,
      SegmentFile.Content content,
      List<RaftPositionMarker> candidates,
      Callback<SegmentFile.Content> callback) {
    int confirmedBytes = segment.confirmedBytes;
    if (confirmedBytes > 0 || candidates.isEmpty()) {
      queue.submitOperation(
          disk -> removeUnconfirmedRows(disk, segment, content, confirmedBytes), callback);
      return;
    }
    coordinator.checkPosition(
        candidates.getLast().position(),
        Callback.of(
            isCommitted -> {
              if (isCommitted) {
                positionMarker = candidates.getLast();
                segment.confirmedBytes = countCoveredBytes(segment);
              }
              confirmContent(
                  segment,
                  content,
                  candidates.subList(0, isCommitted ? 0 : candidates.size() - 1),
                  callback);
            },
            _ -> confirmContent(segment, content, candidates, callback)));
  }

  private int countCoveredBytes(StoreSegment segment) {
    return positionMarker == null ? 0 : positionMarker.countCoveredBytes(segment.file.number());
  }
}
