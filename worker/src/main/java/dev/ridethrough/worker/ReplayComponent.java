package dev.ridethrough.worker;

import dev.ridethrough.core.node.Clock;
import dev.ridethrough.worker.memory.MemoryUsage;

/** The task that reads a job's sealed panes again, for recoveries and revisions. */
final class ReplayComponent implements JobComponent {

  private static final long CLOSING_INTERVAL_MILLIS = 100;
  private static final long QUIET_INTERVAL_MILLIS = 1_000;

  private final JobContext context;
  private final MergeComponent merges;
  private final AppliedJob applied;
  private final ReplayScheduler replay;
  private final PartitionHost host;
  private final ReplayPolicy replayPolicy;
  private final ResumePolicy resumePolicy;
  private final RevisionScheduler revisions;

  ReplayComponent(JobContext context, MergeComponent merges) {
    this.context = context;
    this.merges = merges;
    applied = context.applied();
    replay = context.replay();
    host = context.host();
    Clock clock = context.environment().clock();
    replayPolicy = new ReplayPolicy(clock, applied.getPlan(), host, context.live(), replay);
    resumePolicy = new ResumePolicy(context, merges);
    revisions = new RevisionScheduler(clock, host, context.mergeService(), context.memory());
  }

  @Override
  public void applyRunningOperators() {
    replayPolicy.applyPlan(applied.getPlan(), applied.getFinished().listRunningOperators());
  }

  @Override
  public void handleJobChange() {
    if (resumePolicy.isAwaitingCloses()) {
      updatePolicies();
    }
    revisions.handleJobChange(applied.getJob(), applied.listOperators());
  }

  @Override
  public void runMaintenance() {
    replay.setIdleIntervalFactor(host.hasHedges() ? 1 : context.pollingRate().getIntervalFactor());
    updatePolicies();
    if (revisions.admitRounds(applied.getJob())) {
      handleJobChange();
    }
    revisions.limitCaches();
  }

  @Override
  public void addMemoryUsage(MemoryUsage usage) {
    usage.addState(replay.getPendingBytes());
  }

  @Override
  public boolean dropState(ExpendableState kind) {
    return kind == ExpendableState.REVISION_CACHE && revisions.dropCache();
  }

  @Override
  public void close() {
    replay.closeScans();
  }

  /** Must be called before hedges may start. */
  void recordHedges() {
    replayPolicy.recordHedges();
  }

  /** Returns whether the latest step was refused because a current result is due. */
  boolean isPaused() {
    return replayPolicy.isPaused();
  }

  WorkScheduler.Priority getPriority() {
    return replayPolicy.hasLiveWeight()
            && applied.getJob().isLive()
            && !applied.getJob().isReplacingLayout()
        ? WorkScheduler.Priority.LIVE
        : WorkScheduler.Priority.BACKGROUND;
  }

  /** A scan's timeouts and its row limit need every wake-up. */
  long findDeadlineMillis() {
    return replay.isActive()
        ? Long.MIN_VALUE
        : WorkScheduler.alignDeadline(
            context.environment().clock().getMonotonicMillis(),
            applied.isClosing() || !context.mergeService().isQuiet()
                ? CLOSING_INTERVAL_MILLIS
                : QUIET_INTERVAL_MILLIS);
  }

  int runStep() {
    if (!replayPolicy.admitsStep(applied.getJob())) {
      return 0;
    }

    long pauseTimeMillis = merges.findBacklogPauseTimeMillis();
    if (host.emitPendingWindows(false, pauseTimeMillis) || revisions.runStep()) {
      return 1;
    }
    if (!host.isStartingPartitions()) {
      replay.planScans(
          replayPolicy::listReplayingPartitions,
          pauseTimeMillis,
          merges.findLivePauseTimeMillis() == Long.MAX_VALUE);
    }
    return replay.isActive() ? context.measureAggregation(false, replay::readRecords) : 0;
  }

  private void updatePolicies() {
    resumePolicy.updateState();
    replayPolicy.updateState(
        applied.getJob(), applied.getFinished(), resumePolicy.isFleetResuming());
  }
}
