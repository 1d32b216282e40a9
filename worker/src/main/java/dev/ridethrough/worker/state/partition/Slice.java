package dev.ridethrough.worker.state.partition;

import dev.ridethrough.core.time.TimeRanges;
import dev.ridethrough.worker.state.operator.AggregationState;
import dev.ridethrough.worker.state.segment.Segment;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;

/**
 * The panes of one slide, for one operator in one partition. A tumbling window is one slice, and a
 * hopping window is a run of them. A cumulative period has those of its {@link SliceLayout}. It has
 * an exact segment, and approximate parts that came from backups. Each part covers its own panes.
 * Replay fills a part's repair segment, which replaces the part once it has all those panes and no
 * others.
 */
final class Slice {
  /** The slice, its list of parts and its entry in a sorted map. */
  private static final long OVERHEAD_BYTES = 160;

  private record ApproximatePart(
      TimeRanges panes, Segment summary, int lossCount, Segment repair) {}

  private final AggregationState aggregation;
  private final Segment exact;
  private final List<ApproximatePart> parts = new ArrayList<>();
  private long measuredBytes;

  Slice(AggregationState aggregation) {
    this.aggregation = aggregation;
    exact = aggregation.createSegment();
  }

  /**
   * Takes ownership of a segment that covers {@code panes} whole, none of whose rows the slice has.
   */
  void addRestored(TimeRanges panes, Segment segment, int lossCount) {
    if (segment.isExact()) {
      exact.moveSegment(segment);
    } else {
      parts.add(new ApproximatePart(panes, segment, lossCount, aggregation.createSegment()));
    }
  }

  /** Adds an exact pane that the slice does not yet have exactly. */
  void addExactPane(long paneStartMillis, Segment segment) {
    parts.stream()
        .filter(part -> part.panes().containsTime(paneStartMillis))
        .map(ApproximatePart::repair)
        .findFirst()
        .orElse(exact)
        .addSegment(segment);
  }

  /**
   * Adds the exact rows of {@code panes}, none of which it has exactly. Returns false, and adds
   * nothing, if an approximate part can neither be replaced by them nor be repaired with them.
   */
  boolean addExactPanes(TimeRanges panes, Segment segment) {
    List<ApproximatePart> overlapping =
        parts.stream().filter(part -> part.panes().containsAny(panes)).toList();
    if (overlapping.stream().allMatch(part -> panes.containsAll(part.panes()))) {
      // Their repairs stay empty, and so remove them once the panes count as exact.
      exact.addSegment(segment);
    } else if (overlapping.getFirst().panes().containsAll(panes)) {
      overlapping.getFirst().repair().addSegment(segment);
    } else {
      return false;
    }
    return true;
  }

  /** Takes over the rows and parts of {@code other}, which covers other panes. */
  void moveSlice(Slice other) {
    exact.moveSegment(other.exact);
    parts.addAll(other.parts);
  }

  /** Replaces each approximate part all of whose panes are in {@code exactPanes}. */
  void applyRepairs(TimeRanges exactPanes) {
    for (Iterator<ApproximatePart> iterator = parts.iterator(); iterator.hasNext(); ) {
      ApproximatePart part = iterator.next();
      if (exactPanes.containsAll(part.panes())) {
        exact.moveSegment(part.repair());
        part.summary().release();
        iterator.remove();
      }
    }
  }

  int getLossCount() {
    return parts.stream().mapToInt(ApproximatePart::lossCount).max().orElse(0);
  }

  /** Returns the disjoint segments whose sum is the slice's value so far. */
  List<Segment> listValueSegments() {
    if (parts.isEmpty()) {
      return List.of(exact);
    }
    return Stream.concat(Stream.of(exact), parts.stream().map(ApproximatePart::summary)).toList();
  }

  List<Segment> listAllSegments() {
    List<Segment> segments = new ArrayList<>(listValueSegments());
    parts.forEach(part -> segments.add(part.repair()));
    return segments;
  }

  /** Returns the size at the last {@link #measureGrowth}, or 0 before the first. */
  long getMeasuredBytes() {
    return measuredBytes;
  }

  /** Measures the size, and returns its change since the previous call. */
  long measureGrowth() {
    long previousBytes = measuredBytes;
    measuredBytes = OVERHEAD_BYTES + exact.getRetainedBytes();
    for (ApproximatePart part : parts) {
      measuredBytes += part.summary().getRetainedBytes() + part.repair().getRetainedBytes();
    }
    return measuredBytes - previousBytes;
  }

  void release() {
    listAllSegments().forEach(Segment::release);
  }
}
