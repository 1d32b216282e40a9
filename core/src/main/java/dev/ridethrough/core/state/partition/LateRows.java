package dev.ridethrough.core.state.partition;

import dev.ridethrough.core.block.Block;
import dev.ridethrough.core.block.LateRowBuffer;
import dev.ridethrough.core.state.operator.Segment;
import dev.ridethrough.core.time.TimeRanges;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The late rows that arrived in one pane of one partition. Their segments are always exact. */
final class LateRows {
  /** Bounds the rows that a seal has to aggregate. */
  private static final int MAX_BUFFERED_ROW_COUNT = 4_096;

  /** The rows from before an update of the job may have fewer columns. */
  private record BufferKey(long position, int columnCount) {}

  private record SegmentKey(long position, long paneStartMillis, int aggregationIndex) {}

  private final PartitionState owner;
  private final Map<BufferKey, LateRowBuffer> buffers = new LinkedHashMap<>();
  private final Map<SegmentKey, Segment> openSegments = new HashMap<>();
  private final List<LateSegment> segments = new ArrayList<>();

  LateRows(PartitionState owner) {
    this.owner = owner;
  }

  void addBlock(Block block) {
    LateRowBuffer buffer =
        buffers.computeIfAbsent(
            new BufferKey(block.getSeries().startMillis(), block.getColumnCount()),
            _ -> new LateRowBuffer(block, owner.getPartition()));
    buffer.addRows(block);
    if (buffer.getRowCount() >= MAX_BUFFERED_ROW_COUNT) {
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
                .createBlocks(owner.getPaneLayout())
                .forEach(block -> addRows(key.position, block)));
    buffers.clear();
    return hasBufferedRows;
  }

  /** Returns the segments, without the buffered rows. */
  List<LateSegment> listSegments() {
    return segments;
  }

  long getBufferedBytes() {
    return buffers.values().stream().mapToLong(LateRowBuffer::getRetainedBytes).sum();
  }

  private void addRows(long position, Block block) {
    List<TimeRanges> aggregatedTimes = owner.listAggregatedTimes();
    for (int index = 0; index < aggregatedTimes.size(); index++) {
      if (aggregatedTimes.get(index).containsTime(block.getPaneStartMillis())) {
        openSegments
            .computeIfAbsent(
                new SegmentKey(position, block.getPaneStartMillis(), index), this::createSegment)
            .addRows(block);
      }
    }
  }

  private Segment createSegment(SegmentKey key) {
    Segment segment = owner.listAggregations().get(key.aggregationIndex).createSegment();
    segments.add(new LateSegment(key.position, key.paneStartMillis, key.aggregationIndex, segment));
    return segment;
  }
}
