package dev.ridethrough.worker.state.partition;

import dev.ridethrough.core.block.Block;
import dev.ridethrough.core.plan.WindowSpec;
import dev.ridethrough.worker.state.operator.AggregationState;
import dev.ridethrough.worker.state.segment.Segment;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The rows of one pane in one partition, as a segment for each aggregation, and the late rows that
 * arrived in it.
 */
public final class Pane {
  private static final int OVERHEAD_BYTES = 512;
  private static final int BYTES_PER_BLOCK_ID = 32;

  private final long startMillis;
  private final List<Segment> segments;
  private final int lossCount;
  private final boolean omitsLightKeys;
  private final BlockDeduplicator deduplicator = new BlockDeduplicator();
  private long rowCount;
  private long inputBytes;
  private @Nullable LateRows lateRows;
  private int referenceCount = 1;

  /**
   * Creates a pane that already holds {@code rowCount} rows.
   *
   * @param lossCount how many lossy backups its segments have passed through
   * @param omitsLightKeys whether one of them kept only the keys that this pane's own window needs
   */
  public Pane(
      long startMillis,
      List<Segment> segments,
      long rowCount,
      int lossCount,
      boolean omitsLightKeys) {
    this.omitsLightKeys = omitsLightKeys;
    this.startMillis = startMillis;
    this.segments = new ArrayList<>(segments);
    this.rowCount = rowCount;
    this.lossCount = lossCount;
  }

  public long getStartMillis() {
    return startMillis;
  }

  public Segment getSegment(int aggregationIndex) {
    return segments.get(aggregationIndex);
  }

  /** Returns the segments that the pane adds to its slice of {@code window}. */
  public List<Segment> listSliceSegments(int aggregationIndex, WindowSpec window) {
    return selectSegments(aggregationIndex, late -> late.countsInArrivalPane(window));
  }

  /**
   * As {@link #listSliceSegments}, without the rows that revisions take from {@link LateSlices}.
   */
  List<Segment> listRevisionSegments(int aggregationIndex, WindowSpec window) {
    return selectSegments(aggregationIndex, late -> late.arrivedInSlice(window));
  }

  private List<Segment> selectSegments(int aggregationIndex, Predicate<LateSegment> filter) {
    List<Segment> selected = new ArrayList<>(List.of(getSegment(aggregationIndex)));
    for (LateSegment late : listLateSegments()) {
      if (late.aggregationIndex() == aggregationIndex && filter.test(late)) {
        selected.add(late.segment());
      }
    }
    return selected;
  }

  /** Returns the segments with late rows. It aggregates their buffered rows first. */
  public List<LateSegment> listLateSegments() {
    if (lateRows == null) {
      return List.of();
    }
    lateRows.flushRows();
    return lateRows.listSegments().stream().filter(late -> !late.segment().isEmpty()).toList();
  }

  /** Takes ownership of the late segments of an open-pane backup. */
  public void restoreLateSegments(PartitionState owner, List<LateSegment> restoredSegments) {
    if (!restoredSegments.isEmpty()) {
      openLateRows(owner).addSegments(restoredSegments);
    }
  }

  boolean isExact() {
    return segments.stream().allMatch(Segment::isExact);
  }

  public int getLossCount() {
    return lossCount;
  }

  public boolean omitsLightKeys() {
    return omitsLightKeys;
  }

  /** Returns its share of the blocks that were applied to it on this worker. */
  long getInputBytes() {
    return inputBytes;
  }

  void addInputBytes(long byteCount) {
    inputBytes += byteCount;
  }

  public long getRowCount() {
    return rowCount;
  }

  public BlockDeduplicator getDeduplicator() {
    return deduplicator;
  }

  void addLateBlock(Block block, PartitionState owner) {
    if (deduplicator.admitBlock(block) != null) {
      rowCount += owner.getRouter().estimateRowCount(block);
      openLateRows(owner).addBlock(owner.getRouter().mapBlock(block));
    }
  }

  /** Returns every segment of one aggregation, without aggregating any row. */
  Stream<Segment> streamSegments(int aggregationIndex) {
    return Stream.concat(
        Stream.of(getSegment(aggregationIndex)),
        streamLateSegments()
            .filter(late -> late.aggregationIndex() == aggregationIndex)
            .map(LateSegment::segment));
  }

  private long getBufferedBytes() {
    return lateRows == null ? 0 : lateRows.getBufferedBytes();
  }

  /** Adds an empty segment for each aggregation that an update has added. */
  void addSegments(List<AggregationState> aggregations) {
    while (segments.size() < aggregations.size()) {
      segments.add(aggregations.get(segments.size()).createSegment());
    }
  }

  /**
   * {@code aggregator} gets the new rows of {@code block}, as {@link RowRouter#mapBlock} returns
   * them.
   */
  void addBlock(Block block, RowRouter router, Consumer<Block> aggregator) {
    Block admitted = deduplicator.admitBlock(block);
    if (admitted != null) {
      rowCount += router.estimateRowCount(admitted);
      aggregator.accept(router.mapBlock(admitted));
    }
  }

  /** Returns false if no segment has buffered rows. */
  boolean flushNextSegment() {
    return segments.stream().anyMatch(Segment::flushRows)
        || (lateRows != null && lateRows.flushRows());
  }

  long getRetainedBytes() {
    return OVERHEAD_BYTES
        + (long) BYTES_PER_BLOCK_ID * deduplicator.getIdCount()
        + getBufferedBytes()
        + streamAllSegments().mapToLong(Segment::getRetainedBytes).sum();
  }

  /** Makes the pane outlast one more call of {@link #release}. */
  void retain() {
    referenceCount++;
  }

  void release() {
    if (--referenceCount == 0) {
      streamAllSegments().forEach(Segment::release);
    }
  }

  private Stream<Segment> streamAllSegments() {
    return Stream.concat(segments.stream(), streamLateSegments().map(LateSegment::segment));
  }

  private Stream<LateSegment> streamLateSegments() {
    return lateRows == null ? Stream.empty() : lateRows.listSegments().stream();
  }

  private LateRows openLateRows(PartitionState owner) {
    if (lateRows == null) {
      lateRows = new LateRows(owner);
    }
    return lateRows;
  }
}
