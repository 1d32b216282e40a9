package dev.ridethrough.worker.state.segment;

import dev.ridethrough.core.block.Block;
import dev.ridethrough.worker.state.measure.AggregationSchema;
import java.util.Optional;

/** The dictionary, row buffer and spare slots that the segments of one aggregation share. */
public interface SegmentOwner {
  AggregationSchema getSchema();

  KeyDictionary getDictionary();

  Segment createSegment();

  /** Returns the key count without the keys that only buffered rows have. Takes constant time. */
  int getAggregatedKeyCount();

  /** Buffers the rows of {@code block} that pass the filter, and returns whether there is any. */
  boolean bufferRows(Segment segment, Block block);

  void aggregateBufferedRows(Segment segment);

  /** Takes ownership of the slots of a released segment. */
  void releaseSlots(KeySlots slots);

  /** Returns empty dense slots, if a released segment has left any. */
  Optional<KeySlots> takeSpareSlots();
}
