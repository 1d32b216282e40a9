package dev.ridethrough.worker.state.partition;

import dev.ridethrough.worker.state.segment.Segment;
import java.util.List;

/**
 * Bounds the work for one batch of partials, here and in its merger, to a few milliseconds beyond
 * its last window. It counts work instead of time, so that batches are deterministic.
 */
final class StepBudget {
  static final int MAX_WINDOW_COUNT = 32;
  private static final long MAX_SEGMENT_BYTES = 2 << 20;
  private static final long MAX_PARTIAL_BYTES = 64 << 10;

  private int windowCount;
  private long segmentBytes;
  private long partialBytes;

  void chargeSegments(List<Segment> segments) {
    segmentBytes += segments.stream().mapToLong(Segment::getRetainedBytes).sum();
  }

  void chargeWindow(List<byte[]> partials) {
    windowCount++;
    partialBytes += SliceTree.countBytes(partials);
  }

  boolean isExhausted() {
    return windowCount >= MAX_WINDOW_COUNT
        || segmentBytes >= MAX_SEGMENT_BYTES
        || partialBytes >= MAX_PARTIAL_BYTES;
  }
}
