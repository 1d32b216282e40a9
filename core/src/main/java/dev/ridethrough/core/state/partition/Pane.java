package dev.ridethrough.core.state.partition;

import dev.ridethrough.core.block.Block;
import dev.ridethrough.core.state.operator.AggregationState;
import dev.ridethrough.core.state.operator.Segment;
import dev.ridethrough.core.time.TimeRanges;
import java.util.ArrayList;
import java.util.List;

/** The rows of one pane in one partition, as a segment for each aggregation. */
public final class Pane {
  private static final int OVERHEAD_BYTES = 512;
  private static final int BYTES_PER_BLOCK_ID = 32;

  private final long startMillis;
  private final List<Segment> segments;
  private final int lossCount;
  private final boolean omitsLightKeys;
  private final BlockDeduplicator deduplicator = new BlockDeduplicator();
  private long rowCount;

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

  public int getLossCount() {
    return lossCount;
  }

  public boolean omitsLightKeys() {
    return omitsLightKeys;
  }

  public long getRowCount() {
    return rowCount;
  }

  public BlockDeduplicator getDeduplicator() {
    return deduplicator;
  }

  /** Adds an empty segment for each aggregation that an update has added. */
  void addSegments(List<AggregationState> aggregations) {
    while (segments.size() < aggregations.size()) {
      segments.add(aggregations.get(segments.size()).createSegment());
    }
  }

  /** {@code aggregatedTimes} has, for each aggregation, the panes that it takes. */
  void addBlock(Block block, int partition, List<TimeRanges> aggregatedTimes) {
    Block admitted = deduplicator.admitBlock(block);
    if (admitted != null) {
      rowCount += admitted.getRowCount(partition);
      for (int index = 0; index < segments.size(); index++) {
        if (aggregatedTimes.get(index).containsTime(startMillis)) {
          segments.get(index).addRows(admitted);
        }
      }
    }
  }

  /** Returns false if no segment has buffered rows. */
  boolean flushNextSegment() {
    return segments.stream().anyMatch(Segment::flushRows);
  }

  long getRetainedBytes() {
    return OVERHEAD_BYTES
        + (long) BYTES_PER_BLOCK_ID * deduplicator.getIdCount()
        + segments.stream().mapToLong(Segment::getRetainedBytes).sum();
  }

  void release() {
    segments.forEach(Segment::release);
  }
}
