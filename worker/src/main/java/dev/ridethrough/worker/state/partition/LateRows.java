package dev.ridethrough.worker.state.partition;

import dev.ridethrough.core.block.Block;
import dev.ridethrough.core.block.LateRowBuffer;
import dev.ridethrough.core.time.LatePosition;
import dev.ridethrough.worker.state.segment.Segment;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** The late rows that arrived in one pane of one partition. Their segments are always exact. */
final class LateRows {
  /** Bounds the rows that a seal has to aggregate. */
  private static final int MAX_BUFFERED_ROW_COUNT = 4_096;

  /** Bounds the copies that a flush of wide rows allocates. */
  private static final long MAX_BUFFERED_BYTES = 256 << 10;

  /** The rows from before an update of the job may have fewer columns. */
  private record BufferKey(LatePosition position, int columnCount) {}

  private record SegmentKey(LatePosition position, long paneStartMillis, int aggregationIndex) {}

  private final PartitionState owner;
  private final Map<BufferKey, LateRowBuffer> buffers = new LinkedHashMap<>();
  private final Map<SegmentKey, Segment> openSegments = new HashMap<>();
  private final List<LateSegment> segments = new ArrayList<>();
  private long bufferedBytes;

  LateRows(PartitionState owner) {
    this.owner = owner;
  }

  void addBlock(Block block) {
    LateRowBuffer buffer =
        buffers.computeIfAbsent(
            new BufferKey(block.getLatePosition(), block.getColumnCount()),
            _ -> new LateRowBuffer(block, owner.getPartition()));
    bufferedBytes -= buffer.getRowCount() == 0 ? 0 : buffer.getRetainedBytes();
    buffer.addRows(block);
    bufferedBytes += buffer.getRetainedBytes();
    if (buffer.getRowCount() >= MAX_BUFFERED_ROW_COUNT
        || bufferedBytes >= MAX_BUFFERED_BYTES
        || buffers.size() >= MAX_BUFFERED_ROW_COUNT) {
      flushRows();
    }
  }

  void addSegments(List<LateSegment> restoredSegments) {
    segments.addAll(restoredSegments);
  }

  /** Moves the buffered rows into segments, and returns whether there were any. */
  boolean flushRows() {
    boolean hasBufferedRows = !buffers.isEmpty();
    buffers.forEach(
        (key, buffer) ->
            buffer
                .createBlocks(owner.createUnsplitPaneLayout())
                .forEach(block -> addRows(key.position, block)));
    if (buffers.keySet().stream().anyMatch(key -> key.position.step() > 0)) {
      mergeSteps();
    }
    buffers.clear();
    bufferedBytes = 0;
    return hasBufferedRows;
  }

  /** Returns the segments, without the buffered rows. */
  List<LateSegment> listSegments() {
    return segments;
  }

  long getBufferedBytes() {
    return bufferedBytes;
  }

  private void addRows(LatePosition position, Block block) {
    owner.addRows(
        block,
        position.timeMillis(),
        index ->
            openSegments.computeIfAbsent(
                new SegmentKey(position, block.getPaneStartMillis(), index), this::createSegment));
  }

  /** Steps have no limit, so those that every remaining revision counts are merged into step 0. */
  private void mergeSteps() {
    LatePosition minPosition = owner.getRevisions().findMinPosition();
    Predicate<LateSegment> isMergeable =
        late -> late.position().step() > 0 && late.position().isBefore(minPosition);
    List<LateSegment> mergeable = segments.stream().filter(isMergeable).toList();
    segments.removeIf(isMergeable);
    for (LateSegment late : mergeable) {
      openSegments.remove(
          new SegmentKey(late.position(), late.paneStartMillis(), late.aggregationIndex()));
      LatePosition position = LatePosition.fromTime(late.position().timeMillis());
      openSegments
          .computeIfAbsent(
              new SegmentKey(position, late.paneStartMillis(), late.aggregationIndex()),
              this::createSegment)
          .addSegment(late.segment());
      late.segment().release();
    }
  }

  private Segment createSegment(SegmentKey key) {
    Segment segment = owner.listAggregations().get(key.aggregationIndex).createSegment();
    segments.add(new LateSegment(key.position, key.paneStartMillis, key.aggregationIndex, segment));
    return segment;
  }
}
