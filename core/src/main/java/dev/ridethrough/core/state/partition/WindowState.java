package dev.ridethrough.core.state.partition;

import dev.ridethrough.core.state.operator.AggregationState;
import dev.ridethrough.core.state.operator.Segment;
import dev.ridethrough.core.time.TimeRanges;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;

/**
 * One window of one operator in one partition: an exact segment, and approximate parts that came
 * from backups. Each part covers its own panes. Replay fills a part's repair segment, which
 * replaces the part once it has all those panes and no others.
 */
final class WindowState {
  private record ApproximatePart(
      TimeRanges panes, Segment summary, int lossCount, Segment repair) {}

  private final AggregationState aggregation;
  private final Segment exact;
  private final List<ApproximatePart> parts = new ArrayList<>();
  private TimeRanges exactlyRestoredPanes = TimeRanges.EMPTY;

  WindowState(AggregationState aggregation) {
    this.aggregation = aggregation;
    exact = aggregation.createSegment();
  }

  /** Adds a segment that covers {@code panes} whole, unless the window already has them. */
  void addRestored(TimeRanges panes, Segment segment, int lossCount) {
    if (getRestoredPanes().intersectRanges(panes).hasAny()) {
      return;
    }
    if (segment.isExact()) {
      exact.addSegment(segment);
      exactlyRestoredPanes = exactlyRestoredPanes.addRanges(panes);
    } else {
      Segment summary = aggregation.createSegment();
      summary.addSegment(segment);
      parts.add(new ApproximatePart(panes, summary, lossCount, aggregation.createSegment()));
    }
  }

  /** Adds an exact pane that has been read from the log for the first time. */
  void addExactPane(long paneStartMillis, Segment segment) {
    if (exactlyRestoredPanes.containsTime(paneStartMillis)) {
      return;
    }
    parts.stream()
        .filter(part -> part.panes().containsTime(paneStartMillis))
        .map(ApproximatePart::repair)
        .findFirst()
        .orElse(exact)
        .addSegment(segment);
  }

  /** Replaces each approximate part all of whose panes are in {@code readPanes}. */
  void applyRepairs(TimeRanges readPanes) {
    for (Iterator<ApproximatePart> iterator = parts.iterator(); iterator.hasNext(); ) {
      ApproximatePart part = iterator.next();
      if (readPanes.containsAll(part.panes())) {
        exact.addSegment(part.repair());
        part.repair().release();
        part.summary().release();
        iterator.remove();
      }
    }
  }

  boolean isExact() {
    return parts.isEmpty();
  }

  int getLossCount() {
    return parts.stream().mapToInt(ApproximatePart::lossCount).max().orElse(0);
  }

  TimeRanges getExactlyRestoredPanes() {
    return exactlyRestoredPanes;
  }

  TimeRanges getRestoredPanes() {
    return parts.stream()
        .map(ApproximatePart::panes)
        .reduce(exactlyRestoredPanes, TimeRanges::addRanges);
  }

  /** Returns the disjoint segments whose sum is the window's value so far. */
  List<Segment> listValueSegments() {
    return Stream.concat(Stream.of(exact), parts.stream().map(ApproximatePart::summary)).toList();
  }

  List<Segment> listAllSegments() {
    return Stream.concat(listValueSegments().stream(), parts.stream().map(ApproximatePart::repair))
        .toList();
  }

  void release() {
    listAllSegments().forEach(Segment::release);
  }
}
