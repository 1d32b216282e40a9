package dev.ridethrough.worker.state.partition;

import dev.ridethrough.core.block.Manifest;
import dev.ridethrough.core.block.PaneDigest;
import dev.ridethrough.core.block.PaneTerm;
import dev.ridethrough.core.block.Seal;
import dev.ridethrough.core.merge.PartialBatch;
import dev.ridethrough.core.plan.PaneLayout;
import dev.ridethrough.core.plan.WindowEnds;
import dev.ridethrough.core.plan.WindowSpec;
import dev.ridethrough.core.time.TimeRange;
import dev.ridethrough.core.time.TimeRanges;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Emits the partials of one partition's windows at their close. */
final class WindowEmitter {
  private final List<WindowOperator> operators;
  private final Consumer<PartialBatch> output;
  private final NavigableMap<Long, Long> closedAtBySealTime = new TreeMap<>();
  private long liveStartMillis;
  private long latestSealMillis;
  private SealListener sealListener = (_, _, _) -> {};

  /** The term of the latest manifest's last pane, which ends at {@link #termEndMillis}. */
  private @Nullable PaneTerm term;

  private long termEndMillis;
  private long termClosedAtMillis;

  /** False only if no operator has a due window. */
  private boolean hasPendingWindows;

  /** {@code operators} is the partition's own list, which grows with updates. */
  WindowEmitter(List<WindowOperator> operators, Consumer<PartialBatch> output) {
    this.operators = operators;
    this.output = output;
  }

  /** Sets the time after which windows end in live input. */
  void setLiveStartMillis(long startMillis) {
    liveStartMillis = startMillis;
  }

  void setSealListener(SealListener listener) {
    sealListener = listener;
  }

  void recordManifest(Manifest manifest, int partition, PaneLayout paneLayout) {
    if (manifest.getEndMillis() > termEndMillis) {
      termEndMillis = manifest.getEndMillis();
      termClosedAtMillis = manifest.seal().closedAtMillis();
      TimeRange pane = new TimeRange(paneLayout.getPaneStart(termEndMillis - 1), termEndMillis);
      term = PaneDigest.computeTerm(partition, pane, manifest.blocks());
    }
  }

  void recordSeal(Seal seal) {
    closedAtBySealTime.putIfAbsent(seal.timeMillis(), seal.closedAtMillis());
    latestSealMillis = Math.max(latestSealMillis, seal.timeMillis());
  }

  boolean emitPendingWindows(boolean isLive, long maxEndMillis) {
    if (!hasPendingWindows) {
      return false;
    }
    for (WindowOperator operator : operators) {
      if (emitWindows(operator, isLive, maxEndMillis)) {
        updatePendingWindows();
        return true;
      }
    }
    return false;
  }

  /** A window that backups complete waits for a seal, which carries its closing time. */
  boolean emitWindows(WindowOperator operator, boolean isLive, long maxEndMillis) {
    WindowSpec window = operator.getPlan().window();
    TimeRanges sealedEnds = WindowEnds.findCoveredEnds(window, TimeRanges.of(0, latestSealMillis));
    TimeRanges replayEnds = WindowEnds.findCoveredEnds(window, TimeRanges.of(0, liveStartMillis));
    TimeRanges ends =
        isLive ? sealedEnds.subtractRanges(replayEnds) : sealedEnds.intersectRanges(replayEnds);
    return operator.emitWindows(ends, maxEndMillis, this::findClosedAt, this::emitBatch);
  }

  void updatePendingWindows() {
    hasPendingWindows = operators.stream().anyMatch(operator -> operator.findDueEnds().hasAny());
    long pendingEndMillis =
        operators.stream().mapToLong(WindowOperator::getFirstPendingEnd).min().orElseThrow();
    closedAtBySealTime.headMap(pendingEndMillis).clear();
  }

  private void emitBatch(PartialBatch batch) {
    if (term != null && batch.getLastEndMillis() == termEndMillis) {
      sealListener.handleBatch(batch, term, termClosedAtMillis);
    }
    output.accept(batch);
  }

  private long findClosedAt(long endMillis) {
    return Objects.requireNonNull(closedAtBySealTime.ceilingEntry(endMillis)).getValue();
  }
}
