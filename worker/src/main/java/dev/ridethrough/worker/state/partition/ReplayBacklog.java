package dev.ridethrough.worker.state.partition;

import dev.ridethrough.core.plan.PaneLayout;
import dev.ridethrough.core.time.TimeRanges;
import java.util.List;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** The panes behind one partition's live assembler that it still needs, and those that are lost. */
public final class ReplayBacklog {
  private final List<WindowOperator> operators;
  private final PartitionRevisions revisions;
  private final LongSupplier sealedTimeMillis;
  private final Supplier<PaneLayout> paneLayout;
  private TimeRanges lostPanes = TimeRanges.EMPTY;
  private TimeRanges panesWithoutManifest = TimeRanges.EMPTY;
  private TimeRanges retriedPanes = TimeRanges.EMPTY;
  private long revisionPassEndMillis;

  /** {@code operators} is the partition's own list, which grows with updates. */
  ReplayBacklog(
      List<WindowOperator> operators,
      PartitionRevisions revisions,
      LongSupplier sealedTimeMillis,
      Supplier<PaneLayout> paneLayout) {
    this.operators = operators;
    this.revisions = revisions;
    this.sealedTimeMillis = sealedTimeMillis;
    this.paneLayout = paneLayout;
  }

  /**
   * Returns the replay backlog: the panes behind the live assembler that are still needed, and not
   * lost.
   */
  public TimeRanges findUnreadPanes() {
    return findUnfinishedPanes().subtractRanges(lostPanes);
  }

  /**
   * Returns the panes behind the live assembler that revisions lack, and that are not lost. Those
   * after the last pass come first. Otherwise the panes that the cache evicts would be read again
   * and again, and never the late rows without which no revision frees the cache.
   */
  public TimeRanges findUnreadRevisionPanes() {
    TimeRanges panes = findSealedPanes(revisions.findUnreadTimes()).subtractRanges(lostPanes);
    TimeRanges laterPanes = panes.subtractRanges(TimeRanges.of(0, revisionPassEndMillis));
    return laterPanes.hasAny() ? laterPanes : panes;
  }

  /** Records how far {@code assembler} has read for revisions. */
  public void recordRevisionPass(PaneAssembler assembler) {
    revisionPassEndMillis = Math.min(assembler.getSealedTimeMillis(), assembler.getEndMillis());
  }

  /** Returns the needed panes of which a scan has found a record on no replica. */
  public TimeRanges findLostPanes() {
    lostPanes = lostPanes.hasAny() ? lostPanes.intersectRanges(findNeededInput()) : lostPanes;
    return lostPanes;
  }

  /** Returns the needed panes whose checkpoints are on no replica. */
  public TimeRanges findLostCheckpointPanes() {
    TimeRanges panes = collectPanes(operator -> operator.getCheckpoint().lostPanes());
    return panes.hasAny() ? panes.intersectRanges(findUnloadedPanes()) : panes;
  }

  /** Returns whether a window's exact partial waits for a checkpoint that is not lost. */
  public boolean awaitsCheckpoint() {
    return collectPanes(
            operator ->
                findUnloadedPanes(operator).subtractRanges(operator.getCheckpoint().lostPanes()))
        .hasAny();
  }

  /**
   * Returns the lost panes whose manifest is missing, so that no block is known to be. Omits those
   * for which a scan has confirmed that after {@link #retryPanesWithoutManifest}.
   */
  public TimeRanges findPanesWithoutManifest() {
    TimeRanges panes = panesWithoutManifest.intersectRanges(lostPanes).subtractRanges(retriedPanes);
    return panes.hasAny() ? panes.intersectRanges(findLostPanes()) : panes;
  }

  /** Moves the panes of {@link #findPanesWithoutManifest} back to the replay backlog. */
  public void retryPanesWithoutManifest() {
    TimeRanges panes = findPanesWithoutManifest();
    if (panes.hasAny()) {
      retriedPanes = retriedPanes.intersectRanges(findNeededInput()).addRanges(panes);
      lostPanes = lostPanes.subtractRanges(panes);
    }
  }

  /** Returns the panes behind the live assembler that exact partials still depend on. */
  public TimeRanges findNeededPanes() {
    return findNeededInput().addRanges(findUnloadedPanes());
  }

  /** Returns the part of the backlog without which a current window has no result at all. */
  public TimeRanges findMissingPanes() {
    return collectPanes(operator -> operator.findMissingPanes(sealedTimeMillis.getAsLong()))
        .subtractRanges(lostPanes);
  }

  /** {@code withoutManifest} is the part of {@code panes} for which the scan found no manifest. */
  void addLostPanes(TimeRanges panes, TimeRanges withoutManifest) {
    panesWithoutManifest =
        panesWithoutManifest
            .intersectRanges(lostPanes)
            .subtractRanges(panes)
            .addRanges(withoutManifest);
    lostPanes = lostPanes.addRanges(panes);
  }

  TimeRanges findUnfinishedPanes() {
    return collectPanes(
        operator ->
            operator
                .getCheckpoint()
                .selectInputPanes(operator.findUnreadPanes(sealedTimeMillis.getAsLong())));
  }

  private TimeRanges findNeededInput() {
    return findUnfinishedPanes().addRanges(findSealedPanes(revisions.findNeededTimes()));
  }

  private static TimeRanges findUnloadedPanes(WindowOperator operator) {
    return operator.findUnreadPanes(operator.getCheckpoint().timeMillis());
  }

  private TimeRanges findUnloadedPanes() {
    return collectPanes(ReplayBacklog::findUnloadedPanes)
        .addRanges(revisions.findNeededCheckpointTimes());
  }

  private TimeRanges findSealedPanes(TimeRanges times) {
    return paneLayout
        .get()
        .alignRanges(times)
        .intersectRanges(TimeRanges.of(0, sealedTimeMillis.getAsLong()));
  }

  private TimeRanges collectPanes(Function<WindowOperator, TimeRanges> selector) {
    TimeRanges panes = TimeRanges.EMPTY;
    for (WindowOperator operator : operators) {
      panes = panes.addRanges(selector.apply(operator));
    }
    return panes;
  }
}
