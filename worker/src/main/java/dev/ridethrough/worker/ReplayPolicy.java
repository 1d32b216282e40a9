package dev.ridethrough.worker;

import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.control.MassRecovery;
import dev.ridethrough.core.node.Clock;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.WindowSpec;
import dev.ridethrough.core.time.TimeRanges;
import dev.ridethrough.worker.merge.FinishedWindows;
import dev.ridethrough.worker.merge.OperatorPlan;
import dev.ridethrough.worker.state.partition.PartitionState;
import dev.ridethrough.worker.state.partition.ReplayBacklog;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Decides when one job's replay runs on this worker, with what weight, and for which partitions.
 */
final class ReplayPolicy {
  /** Most hedges end sooner, so they replay at once only if a window of several panes ends soon. */
  private static final long HEDGE_REPLAY_DELAY_MILLIS = 600;

  private static final long DUE_MARGIN_MILLIS = 5_000;

  /** After this long, replay has the weight of live work, to meet its five-minute deadline. */
  private static final long OVERDUE_MILLIS = 60_000;

  /** Every step near a close asks for missing panes, so the answer that there is none is reused. */
  private static final long COMPLETENESS_CACHE_MILLIS = 200;

  /** The same during a recovery, in which partitions start. */
  private static final long RECOVERY_CACHE_MILLIS = 20;

  private final Clock clock;
  private final PartitionHost host;
  private final LiveReader live;
  private final ReplayScheduler replay;
  private final ReplayDeferral deferral = new ReplayDeferral();

  private ReplayPause pause;
  private List<WindowSpec> longWindows = List.of();
  private final PaneQuery missingPanes;
  private final PaneQuery unreadPanes;
  private long hedgeFreeAtMillis;
  private long idleAtMillis;
  private boolean isPaused;
  private boolean isOverdue;

  ReplayPolicy(
      Clock clock, JobPlan plan, PartitionHost host, LiveReader live, ReplayScheduler replay) {
    this.clock = clock;
    this.host = host;
    this.live = live;
    this.replay = replay;
    missingPanes = new PaneQuery(ReplayBacklog::findMissingPanes);
    unreadPanes = new PaneQuery(ReplayBacklog::findUnreadPanes);
    pause = createPause(plan, OperatorPlan.listOperators(plan));
    idleAtMillis = clock.getMonotonicMillis();
  }

  void applyPlan(JobPlan plan, List<OperatorPlan> runningOperators) {
    pause = createPause(plan, runningOperators);
    longWindows =
        runningOperators.stream()
            .map(OperatorPlan::window)
            .filter(window -> window.sizeMillis() > plan.paneMillis())
            .toList();
  }

  /** Must be called a few times a second. */
  void updateState(JobState job, FinishedWindows finished, boolean isFleetResuming) {
    long nowMillis = clock.getMonotonicMillis();
    deferral.updateState(
        job.isLive()
            && !host.listPartitions().isEmpty()
            && (isFleetResuming || MassRecovery.isInProgress(job)),
        job.getPlan().paneMillis(),
        job.getClosedTimeMillis(),
        finished.endsByOperator(),
        nowMillis);
    idleAtMillis = replay.isRecovering() ? idleAtMillis : nowMillis;
    isOverdue = nowMillis - idleAtMillis > OVERDUE_MILLIS;
  }

  /** Must be called before hedges may start. */
  void recordHedges() {
    hedgeFreeAtMillis = host.hasHedges() ? hedgeFreeAtMillis : clock.getMonotonicMillis();
  }

  /** Returns whether replay may run a step now. */
  boolean admitsStep(JobState job) {
    if (live.isSealing()) {
      // A restored pane that omits light keys becomes missing for longer windows at its seal.
      replay.requestPlanning();
      missingPanes.invalidateCache();
      unreadPanes.invalidateCache();
      return false;
    }
    isPaused =
        job.isLive()
            && pause.isPaused(
                clock, job.getClosedTimeMillis(), live.isCatchingUp(), missingPanes, unreadPanes);
    return !isPaused
        && (!deferral.isActive(clock.getMonotonicMillis()) || isResultAwaitingReplay());
  }

  /** Returns whether the latest step was refused because a current result is due. */
  boolean isPaused() {
    return isPaused;
  }

  boolean hasLiveWeight() {
    return isOverdue || (replay.hasUrgentScan() && isLongWindowDue(DUE_MARGIN_MILLIS));
  }

  List<PartitionState> listReplayingPartitions() {
    boolean includesHedges =
        clock.getMonotonicMillis() - hedgeFreeAtMillis >= HEDGE_REPLAY_DELAY_MILLIS
            || isLongWindowDue(DUE_MARGIN_MILLIS);
    return host.getSkippedWindows()
        .appendStates(
            includesHedges ? host.listReplayingPartitions() : host.listAssignedPartitions());
  }

  private static ReplayPause createPause(JobPlan plan, List<OperatorPlan> operators) {
    return new ReplayPause(
        OperatorPlan.estimatePaneMillis(plan, operators),
        plan.source().watermarkDelayMillis(),
        operators.stream().map(OperatorPlan::window).toList(),
        plan::getLastWindowEnd);
  }

  /** Deferring such a replay would only add to the delay of a live result. */
  private boolean isResultAwaitingReplay() {
    return isLongWindowDue(ReplayDeferral.MAX_PANE_MILLIS) && missingPanes.get().hasAny();
  }

  /** Returns whether a window of several panes ends within {@code leadMillis}, or just has. */
  private boolean isLongWindowDue(long leadMillis) {
    long nowMillis = clock.getEpochMillis();
    return longWindows.stream()
        .anyMatch(
            window -> window.getFirstEnd(nowMillis - DUE_MARGIN_MILLIS) <= nowMillis + leadMillis);
  }

  /** The union of {@code selector} over the partitions. An empty one is cached. */
  private final class PaneQuery implements Supplier<TimeRanges> {
    private final Function<ReplayBacklog, TimeRanges> selector;
    private long emptyAtMillis = Long.MIN_VALUE;

    PaneQuery(Function<ReplayBacklog, TimeRanges> selector) {
      this.selector = selector;
    }

    void invalidateCache() {
      emptyAtMillis = Long.MIN_VALUE;
    }

    @Override
    public TimeRanges get() {
      long nowMillis = clock.getMonotonicMillis();
      boolean isRecovering = replay.isActive() || host.hasHedges() || live.isCatchingUp();
      if (nowMillis
          < emptyAtMillis + (isRecovering ? RECOVERY_CACHE_MILLIS : COMPLETENESS_CACHE_MILLIS)) {
        return TimeRanges.EMPTY;
      }
      TimeRanges panes =
          host.listPartitions().stream()
              .map(state -> selector.apply(state.getBacklog()))
              .reduce(TimeRanges.EMPTY, TimeRanges::addRanges);
      emptyAtMillis = panes.hasAny() ? Long.MIN_VALUE : nowMillis;
      return panes;
    }
  }
}
