package dev.ridethrough.worker.state.partition;

import dev.ridethrough.core.plan.Reduction;
import dev.ridethrough.core.plan.WindowSpec;
import dev.ridethrough.core.time.LatePosition;
import dev.ridethrough.core.time.TimeRange;
import dev.ridethrough.core.time.TimeRanges;
import dev.ridethrough.worker.merge.OperatorPlan;
import dev.ridethrough.worker.state.operator.AggregationState;
import dev.ridethrough.worker.state.segment.Segment;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One operator's slices with rows, and cached sums of aligned runs of 8, 64, 512... slices. A
 * window of n slices is the sum of O(log n) segments. Each level of sums holds a key at most as
 * often as the slices do. Tumbling windows have no sums.
 */
final class SliceTree {
  private static final int FAN_OUT = 8;

  /** How many slices that were not opened each measurement visits. */
  private static final int REMEASURED_SLICE_COUNT = 8;

  /** {@code byteCount} is the size at its creation. */
  private record Sum(Segment segment, long byteCount) {}

  /** The partials of the slices that start from {@code firstMillis} to {@code lastMillis}. */
  private record CachedPartials(long firstMillis, long lastMillis, List<byte[]> partials) {}

  private final OperatorPlan plan;
  private final AggregationState aggregation;
  private final WindowSpec window;
  private final SliceLayout layout;
  private final long topSliceCount;
  private final boolean readsWindowBounds;
  private final NavigableMap<Long, Slice> slicesByStart = new TreeMap<>();
  private final Map<TimeRange, Sum> sums = new LinkedHashMap<>();
  private final NavigableMap<Long, Slice> unmeasuredSlices = new TreeMap<>();
  private long measuredBytes;
  private long remeasuredStartMillis;

  /**
   * Consecutive windows with the same slices have the same partials, unless those read the bounds.
   */
  private @Nullable CachedPartials cachedPartials;

  SliceTree(OperatorPlan plan, AggregationState aggregation) {
    this.plan = plan;
    this.aggregation = aggregation;
    window = plan.window();
    layout = new SliceLayout(window);
    readsWindowBounds = plan.reductions().stream().anyMatch(Reduction.LocalTable.class::isInstance);
    long sliceCount = 1;
    // A sum that spans more than half a window is read by too few windows to repay its cost.
    while (sliceCount * FAN_OUT <= window.getSliceCount() / 2) {
      sliceCount *= FAN_OUT;
    }
    topSliceCount = sliceCount;
  }

  /** Returns the slices by start, for reading only. */
  NavigableMap<Long, Slice> getSlices() {
    return Collections.unmodifiableNavigableMap(slicesByStart);
  }

  SliceLayout getLayout() {
    return layout;
  }

  /**
   * Merges the slices on both sides of {@code ends}, whose windows it will not encode again.
   * Returns whether that has left fewer slices.
   */
  boolean mergeSlices(TimeRanges ends) {
    int sliceCount = slicesByStart.size();
    for (TimeRange range : layout.removeBoundaries(ends).ranges()) {
      SortedMap<Long, Slice> slices = slicesByStart.subMap(range.startMillis(), range.endMillis());
      for (long startMillis : List.copyOf(slices.keySet())) {
        if (layout.findStart(startMillis) != startMillis) {
          openSlice(startMillis).moveSlice(detachSlice(startMillis));
        }
      }
    }
    return slicesByStart.size() < sliceCount;
  }

  /**
   * Returns the new or existing slice that contains {@code timeMillis} for modification, and
   * discards what was derived from it.
   */
  Slice openSlice(long timeMillis) {
    long startMillis = layout.findStart(timeMillis);
    invalidateCaches(startMillis);
    Slice slice = slicesByStart.computeIfAbsent(startMillis, _ -> new Slice(aggregation));
    unmeasuredSlices.put(startMillis, slice);
    return slice;
  }

  /** Releases the slices that start in {@code range}. */
  void removeSlices(TimeRange range) {
    List.copyOf(slicesByStart.subMap(range.startMillis(), range.endMillis()).keySet())
        .forEach(startMillis -> detachSlice(startMillis).release());
  }

  private Slice detachSlice(long startMillis) {
    invalidateCaches(startMillis);
    unmeasuredSlices.remove(startMillis);
    Slice slice = Objects.requireNonNull(slicesByStart.remove(startMillis));
    measuredBytes -= slice.getMeasuredBytes();
    return slice;
  }

  /**
   * Returns the partials of the window that ends at {@code endMillis}, which must have a slice.
   * Returns nothing if {@code budget} is exhausted while sums are built, which the next call
   * reuses, or until the worker has freed memory for the partials.
   */
  Optional<List<byte[]>> encodePartials(long endMillis, StepBudget budget) {
    TimeRange range = new TimeRange(window.getStart(endMillis), endMillis);
    SortedMap<Long, Slice> slices = slicesByStart.subMap(range.startMillis(), endMillis);
    if (cachedPartials == null
        || cachedPartials.firstMillis() != slices.firstKey()
        || cachedPartials.lastMillis() != slices.lastKey()) {
      List<Segment> segments = new ArrayList<>();
      if (!collectSegments(range, topSliceCount, budget, segments)) {
        return Optional.empty();
      }
      budget.chargeSegments(segments);
      cachedPartials = null;
      Optional<List<byte[]>> partials = encodeSegments(endMillis, segments, true);
      if (partials.isPresent() && !readsWindowBounds) {
        cachedPartials = new CachedPartials(slices.firstKey(), slices.lastKey(), partials.get());
      }
      return partials;
    }
    return Optional.of(cachedPartials.partials());
  }

  /**
   * As {@link #encodePartials(long, StepBudget)}, with the late rows before {@code position}. The
   * list is empty for a window without rows.
   */
  Optional<List<byte[]>> encodePartials(
      long endMillis, LateSlices lateSlices, LatePosition position, StepBudget budget) {
    List<Segment> lateSegments = new ArrayList<>();
    if (!lateSlices.collectSegments(endMillis, position, budget, lateSegments)) {
      return Optional.empty();
    }
    if (lateSegments.isEmpty()) {
      return hasSlices(endMillis) ? encodePartials(endMillis, budget) : Optional.of(List.of());
    }
    List<Segment> segments = new ArrayList<>();
    if (!collectSegments(endMillis, budget, segments)) {
      return Optional.empty();
    }
    segments.addAll(lateSegments);
    budget.chargeSegments(segments);
    return encodeSegments(endMillis, segments, true);
  }

  /** See {@link AggregationState#tryEncodePartials}. The window ends at {@code endMillis}. */
  Optional<List<byte[]>> encodeSegments(
      long endMillis, List<Segment> segments, boolean isRequired) {
    TimeRange range = new TimeRange(window.getStart(endMillis), endMillis);
    return aggregation.tryEncodePartials(plan.reductions(), segments, range, isRequired);
  }

  static long countBytes(List<byte[]> partials) {
    return partials.stream().mapToLong(partial -> partial.length).sum();
  }

  /**
   * Adds a window's segments to {@code output}, or returns false if {@code budget} did not suffice.
   */
  boolean collectSegments(long endMillis, StepBudget budget, List<Segment> output) {
    return collectSegments(
        new TimeRange(window.getStart(endMillis), endMillis), topSliceCount, budget, output);
  }

  private boolean hasSlices(long endMillis) {
    return !slicesByStart.subMap(window.getStart(endMillis), endMillis).isEmpty();
  }

  Stream<Segment> streamSegments() {
    return Stream.concat(
        slicesByStart.values().stream().flatMap(slice -> slice.listAllSegments().stream()),
        sums.values().stream().map(Sum::segment));
  }

  /**
   * Measures only the slices that were opened since the previous call, and a few others in
   * rotation, because a backup or a compaction of the keys also changes a slice's size.
   */
  long getRetainedBytes() {
    for (int count = Math.min(REMEASURED_SLICE_COUNT, slicesByStart.size()); count > 0; count--) {
      Map.Entry<Long, Slice> next =
          Objects.requireNonNullElseGet(
              slicesByStart.higherEntry(remeasuredStartMillis), slicesByStart::firstEntry);
      remeasuredStartMillis = next.getKey();
      measuredBytes += next.getValue().measureGrowth();
    }
    unmeasuredSlices.values().forEach(slice -> measuredBytes += slice.measureGrowth());
    unmeasuredSlices.clear();
    return measuredBytes + (cachedPartials == null ? 0 : countBytes(cachedPartials.partials()));
  }

  /**
   * Adds disjoint segments that cover {@code range} to {@code output}, from nodes of at most {@code
   * sliceCount} slices. Returns false if {@code budget} did not suffice.
   */
  private boolean collectSegments(
      TimeRange range, long sliceCount, StepBudget budget, List<Segment> output) {
    Map.Entry<Long, Slice> slice = slicesByStart.ceilingEntry(range.startMillis());
    while (slice != null && slice.getKey() < range.endMillis()) {
      TimeRange node = getNode(slice.getKey(), sliceCount);
      TimeRange overlap =
          new TimeRange(
              Math.max(node.startMillis(), range.startMillis()),
              Math.min(node.endMillis(), range.endMillis()));
      if (sliceCount == 1) {
        output.addAll(slice.getValue().listValueSegments());
      } else if (overlap.equals(node)
          ? !collectSum(node, sliceCount, budget, output)
          : !collectSegments(overlap, sliceCount / FAN_OUT, budget, output)) {
        return false;
      }
      slice = slicesByStart.ceilingEntry(node.endMillis());
    }
    return true;
  }

  private boolean collectSum(
      TimeRange node, long sliceCount, StepBudget budget, List<Segment> output) {
    Sum cached = sums.get(node);
    Segment sum = cached == null ? null : cached.segment();
    if (sum == null) {
      List<Segment> children = new ArrayList<>();

      if (!collectSegments(node, sliceCount / FAN_OUT, budget, children)) {
        return false;
      }
      if (children.size() == 1) {
        sum = children.getFirst();
      } else if (budget.isExhausted()) {
        return false;
      } else {
        sum = aggregation.createSegment();
        children.forEach(sum::addSegment);
        budget.chargeSegments(children);
        long byteCount = sum.getRetainedBytes();
        sums.put(node, new Sum(sum, byteCount));
        measuredBytes += byteCount;
      }
    }
    output.add(sum);
    return true;
  }

  private void invalidateCaches(long startMillis) {
    if (cachedPartials != null
        && cachedPartials.firstMillis() <= startMillis
        && startMillis <= cachedPartials.lastMillis()) {
      cachedPartials = null;
    }
    for (long sliceCount = topSliceCount; sliceCount > 1; sliceCount /= FAN_OUT) {
      Sum sum = sums.remove(getNode(startMillis, sliceCount));
      if (sum != null) {
        measuredBytes -= sum.byteCount();
        sum.segment().release();
      }
    }
  }

  private TimeRange getNode(long timeMillis, long sliceCount) {
    long firstIndex = Math.floorDiv(window.getSliceIndex(timeMillis), sliceCount) * sliceCount;
    return new TimeRange(
        window.getSliceBoundary(firstIndex), window.getSliceBoundary(firstIndex + sliceCount));
  }
}
