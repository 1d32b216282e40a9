package dev.ridethrough.worker.state.partition;

import dev.ridethrough.core.merge.PartialBatch;
import dev.ridethrough.core.merge.WindowPartial;
import dev.ridethrough.core.plan.PaneLayout;
import dev.ridethrough.core.plan.WindowEnds;
import dev.ridethrough.core.plan.WindowSpec;
import dev.ridethrough.core.time.TimeRanges;
import dev.ridethrough.worker.state.operator.AggregationState;
import dev.ridethrough.worker.state.segment.Segment;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The partials of one operator's window that are computed before its last pane is sealed, also from
 * restored state. They hold if that pane gets no further row.
 */
final class EarlyPartials {
  /** Bounds the work that is lost if rows keep arriving during the watermark delay. */
  private static final int MAX_ATTEMPT_COUNT = 3;

  /** The partials of the window that ends with {@code pane}, as of {@code rowCount} of its rows. */
  private record Computed(
      Pane pane,
      long rowCount,
      int attemptCount,
      long endMillis,
      boolean isExact,
      List<byte[]> partials) {}

  private final WindowOperator operator;
  private final AggregationState aggregation;
  private final PendingSlice pending;
  private @Nullable Computed computed;

  /** Approximate partials whose pane has been sealed, until their emission. */
  private @Nullable Computed approximate;

  EarlyPartials(WindowOperator operator, AggregationState aggregation, PendingSlice pending) {
    this.operator = operator;
    this.aggregation = aggregation;
    this.pending = pending;
  }

  /** Returns false if the computed ones are current, or the window lacks more than {@code pane}. */
  boolean computePartials(Pane pane) {
    WindowSpec window = operator.getPlan().window();
    PaneLayout paneLayout = operator.getPaneLayout();
    long startMillis = pane.getStartMillis();
    long endMillis = window.getFirstEnd(startMillis);
    long windowStartMillis = window.getFirstPaneStart(endMillis);
    TimeRanges earlierPanes = TimeRanges.of(windowStartMillis, startMillis);
    Segment segment = pane.getSegment(operator.getPlan().aggregationIndex());
    boolean isExact = segment.isExact() && operator.getExactPanes().containsAll(earlierPanes);
    Computed previous = computed != null && computed.pane == pane ? computed : null;
    if ((previous != null
            && (previous.attemptCount == MAX_ATTEMPT_COUNT
                || (previous.rowCount == pane.getRowCount() && previous.isExact == isExact)))
        || window.isHopping()
        || endMillis != paneLayout.getPaneEnd(startMillis)
        || segment.isEmpty()
        || (!segment.isExact()
            && pane.omitsLightKeys()
            && !paneLayout.isOnePane(window, startMillis))
        || !operator.getKnownPanes().containsAll(earlierPanes)
        || operator.getKnownPanes().containsTime(startMillis)) {
      return false;
    }
    List<Segment> parts = new ArrayList<>();
    if (pending.getPanes().containsAny(earlierPanes)) {
      Segment rows = pending.decodeRows(pane);
      if (rows == null) {
        return false;
      }
      parts.add(rows);
    }
    operator
        .getTree()
        .getSlices()
        .subMap(windowStartMillis, endMillis)
        .values()
        .forEach(slice -> parts.addAll(slice.listValueSegments()));
    parts.add(segment);
    computed =
        new Computed(
            pane,
            pane.getRowCount(),
            previous == null ? 1 : previous.attemptCount + 1,
            endMillis,
            isExact,
            operator.getTree().encodeSegments(endMillis, parts));
    return true;
  }

  /** Returns what {@link #computePartials} has just computed. Its closing time is unknown. */
  PartialBatch createBatch(int partition) {
    Computed latest = Objects.requireNonNull(computed);
    return new PartialBatch(
        operator.getPlan().index(),
        partition,
        WindowEnds.createEnds(operator.getPlan().window(), latest.endMillis, latest.endMillis),
        latest.isExact,
        List.of(new WindowPartial(latest.endMillis, 0, latest.partials)));
  }

  /** Returns the exact partials that hold for {@code sealedPane}, and keeps approximate ones. */
  @Nullable List<byte[]> confirmPartials(Pane sealedPane) {
    if (computed == null
        || computed.pane != sealedPane
        || computed.rowCount != sealedPane.getRowCount()) {
      return null;
    }
    approximate = computed.isExact ? null : computed;
    return computed.isExact ? computed.partials : null;
  }

  void handleSeal(TimeRanges sealedPanes) {
    if (computed != null && sealedPanes.containsTime(computed.pane.getStartMillis())) {
      computed = null;
    }
  }

  @Nullable List<byte[]> takeApproximatePartials(long endMillis) {
    Computed taken = approximate;
    approximate = null;
    return taken != null && taken.endMillis == endMillis ? taken.partials : null;
  }
}
