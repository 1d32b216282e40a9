package dev.ridethrough.worker;

import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.log.Topics;
import dev.ridethrough.core.node.Clock;
import dev.ridethrough.core.node.StepDeadline;
import dev.ridethrough.worker.backup.BackupScheduler;
import dev.ridethrough.worker.memory.JobMemory;
import dev.ridethrough.worker.memory.MemoryUsage;
import dev.ridethrough.worker.merge.MergeService;
import dev.ridethrough.worker.state.partition.OpenPaneLimit;
import dev.ridethrough.worker.state.partition.PartitionState;
import java.util.function.IntSupplier;

/**
 * A job's partitions on this worker, and the task that reads live input, merges and sends backups.
 */
final class LiveComponent implements JobComponent {
  /** A close has priority over the next pane's input for the pane's length divided by this. */
  private static final int CLOSE_PRIORITY_DIVISOR = 4;

  private static final long QUIET_INTERVAL_MILLIS = 500;

  /**
   * The closes of many jobs can delay a job's maintenance for seconds, during which its input may
   * have arrived. An older check is therefore no evidence of a stall.
   */
  private static final long MAX_STALL_CHECK_AGE_MILLIS = 1_000;

  private final JobContext context;
  private final MergeComponent merges;
  private final ReplayComponent replay;
  private final Clock clock;
  private final AppliedJob applied;
  private final JobMemory memory;
  private final WorkCounters counters;
  private final MergeService mergeService;
  private final BackupScheduler backups;
  private final LiveReader live;
  private final PartitionHost host;
  private final TakeoverTimeline timeline;
  private final EarlyCloser earlyCloser;
  private long closedTimeMillis;
  private long closePriorityEndMillis = Long.MIN_VALUE;
  private long stallStartMillis = Long.MAX_VALUE;
  private long stallCheckMillis;

  LiveComponent(JobContext context, MergeComponent merges, ReplayComponent replay) {
    this.context = context;
    this.merges = merges;
    this.replay = replay;
    clock = context.environment().clock();
    applied = context.applied();
    memory = context.memory();
    counters = context.counters();
    mergeService = context.mergeService();
    backups = context.backups();
    live = context.live();
    host = context.host();
    timeline = context.timeline();
    earlyCloser = new EarlyCloser(clock, mergeService.getEarlyTree(), live);
  }

  @Override
  public void applyPlan() {
    context.codec().applyPlan(applied.getPlan());
    host.applyPlan(applied.getPlan(), applied.listOperators());
  }

  @Override
  public void handleJobChange() {
    host.handleJobChange(applied.getJob(), applied.getFinished());
  }

  @Override
  public void runMaintenance() {
    JobState job = applied.getJob();
    if (host.getPassPolicy().isSequential() && hasReadBacklog()) {
      host.setPassPolicy(PassPolicy.CONCURRENT);
    }
    host.restartStalledPartitions(
        job,
        job.isLive()
            && !host.getPassPolicy().isSequential()
            && merges.findLivePauseTimeMillis() == Long.MAX_VALUE);
    stallCheckMillis = clock.getMonotonicMillis();
    stallStartMillis =
        host.isAnyAwaitingSeal(job, live.takeIdleAssemblers())
                && context.environment().log().isAvailable(Topics.getInput(job.getId(), 0).topic())
            ? Math.min(stallStartMillis, stallCheckMillis)
            : Long.MAX_VALUE;
  }

  @Override
  public void addMemoryUsage(MemoryUsage usage) {
    usage.addPartitions(host.measurePartitions());
    usage.addState(live.getPendingBytes());
  }

  @Override
  public boolean dropState(ExpendableState kind) {
    return switch (kind) {
      case BACKLOG_PANES -> halveOpenPanes(OpenPaneLimit.MAX.paneCount());
      case UNUSED_KEYS -> host.listPartitions().stream().anyMatch(PartitionState::dropUnusedKeys);
      case EMITTED_STEPS ->
          host.listPartitions().stream().anyMatch(PartitionState::mergeEmittedSteps);
      case OPEN_PANES -> halveOpenPanes(1);
      default -> false;
    };
  }

  @Override
  public void close() {
    live.closeScans();
  }

  long getStallStartMillis() {
    return stallStartMillis != Long.MAX_VALUE
            && clock.getMonotonicMillis() - stallCheckMillis <= MAX_STALL_CHECK_AGE_MILLIS
        ? stallStartMillis
        : Long.MAX_VALUE;
  }

  /** No result waits for a new layout while the previous one runs. */
  WorkScheduler.Priority getPriority() {
    return applied.getJob().isLive() && !applied.getJob().isReplacingLayout()
        ? WorkScheduler.Priority.LIVE
        : WorkScheduler.Priority.BACKGROUND;
  }

  /** Returns whether no timeout of a read, a close or a delivery is running. */
  boolean isQuiet() {
    return !applied.isClosing()
        && mergeService.isQuiet()
        && !live.isCatchingUp()
        && hasSealedClosedPanes();
  }

  /** {@code pollMillis} is the deadline unless the job is quiet. */
  long findDeadlineMillis(long pollMillis) {
    return Math.min(
        backups.findDeadlineMillis(),
        isQuiet()
            ? Math.min(
                backups.findDeadlineMillis(),
                WorkScheduler.alignDeadline(clock.getMonotonicMillis(), QUIET_INTERVAL_MILLIS))
            : Math.min(pollMillis, mergeService.getEarlyTree().findDeadlineMillis()));
  }

  int runStep() {
    JobState job = applied.getJob();
    long pauseTimeMillis = merges.findLivePauseTimeMillis();
    int workCount = startPartitions();
    long dueTimeMillis = Math.min(pauseTimeMillis, findDueTimeMillis());
    boolean hasEmitted = host.emitPendingWindows(true, pauseTimeMillis);
    workCount += hasEmitted ? 1 : measureAggregation(() -> live.readRecords(dueTimeMillis));
    if (job.isLive()
        && closeEarly(workCount > 0, hasEmitted || host.isStartingPartitions(), dueTimeMillis)) {
      // A merger above this partition waits for the early close. This worker's own merges also wait
      // for other inputs, and a backup serves only a further failure.
      return 1;
    }
    mergeService.setEmitting(hasEmitted || live.isSealing());
    workCount += mergeService.doWork(replay.isPaused());
    if (workCount == 0 && dueTimeMillis < pauseTimeMillis) {
      workCount = measureAggregation(() -> live.readRecords(pauseTimeMillis));
    }
    if (backups.hasWork() && !live.isSealing()) {
      workCount += measureAggregation(backups::prepareBackup);
      long startNanos = clock.getNanos();
      workCount += backups.doWork(job, live::getTotals);
      counters.addBackupCost(backups.takeSentBytes(), clock.getNanos() - startNanos);
    }
    return workCount;
  }

  /**
   * Runs a step of the early close once the input that has arrived is read. A busy worker finds
   * further input in every step, so it cannot wait for a step without any.
   */
  private boolean closeEarly(boolean hasJustRead, boolean hasUrgentWork, long dueTimeMillis) {
    JobState job = applied.getJob();
    earlyCloser.observeInput(job, host.listPartitions());
    // Early partials bypass the flow control, and can take half as much as the state.
    boolean hasWorked =
        !hasUrgentWork
            && earlyCloser.isDue(job)
            && memory.hasRoom(memory.getReservedBytes() / 2)
            && (!hasJustRead || measureAggregation(() -> live.readRecords(dueTimeMillis)) == 0)
            && measureAggregation(() -> earlyCloser.closeEarly(host.listPartitions())) > 0;
    if (hasWorked) {
      backups.recordEarlyCloseStep();
    }
    return hasWorked;
  }

  /** Halves all partitions at once, because those of one log partition share their passes. */
  private boolean halveOpenPanes(int minCount) {
    return host.listPartitions().stream().filter(each -> each.halveOpenPanes(minCount)).count() > 0;
  }

  private boolean hasReadBacklog() {
    return !host.isStartingPartitions() && !live.isCatchingUp() && hasSealedClosedPanes();
  }

  private boolean hasSealedClosedPanes() {
    long closedMillis = applied.getJob().getClosedTimeMillis();
    return host.listPartitions().stream()
        .allMatch(state -> state.getLiveAssembler().getSealedTimeMillis() >= closedMillis);
  }

  private int startPartitions() {
    JobState job = applied.getJob();
    if (!host.isStartingPartitions()) {
      timeline.logIfComplete(job.getPlan().name(), () -> !live.isCatchingUp());
      return 0;
    }
    long startNanos = clock.getNanos();
    int workCount = host.startPartitions(job, applied.getFinished(), StepDeadline.startStep(clock));
    if (job.isLive()) {
      timeline.recordRestore(startNanos);
    }
    return workCount;
  }

  /** Returns the closed time while its results precede later input, or else Long.MAX_VALUE. */
  private long findDueTimeMillis() {
    JobState job = applied.getJob();
    long nowMillis = clock.getMonotonicMillis();
    if (closedTimeMillis != job.getClosedTimeMillis()) {
      closedTimeMillis = job.getClosedTimeMillis();
      closePriorityEndMillis = nowMillis + job.getPlan().paneMillis() / CLOSE_PRIORITY_DIVISOR;
    }
    boolean isDue =
        job.isLive()
            && nowMillis < closePriorityEndMillis
            && applied.getFirstUnfinishedEndMillis() <= closedTimeMillis;
    return isDue ? closedTimeMillis : Long.MAX_VALUE;
  }

  private int measureAggregation(IntSupplier reader) {
    return context.measureAggregation(true, reader);
  }
}
