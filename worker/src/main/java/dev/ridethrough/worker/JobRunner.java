package dev.ridethrough.worker;

import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.merge.MergeMessage;
import dev.ridethrough.core.merge.MergeRelay;
import dev.ridethrough.core.node.Clock;
import dev.ridethrough.core.node.FailureLatch;
import dev.ridethrough.core.status.PartitionStatus;
import dev.ridethrough.worker.backup.BackupMessage;
import dev.ridethrough.worker.backup.WorkerSpeed;
import dev.ridethrough.worker.memory.JobMemory;
import dev.ridethrough.worker.memory.MemoryUsage;
import dev.ridethrough.worker.state.partition.PartitionState;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A running job on one worker. It passes changes, timers and memory requests to its {@link
 * JobComponent}s, and schedules their four tasks: live input, replay, the decoding of standby
 * copies, and checkpoints.
 */
final class JobRunner {
  private static final long MAINTENANCE_INTERVAL_MILLIS = 200;

  /** A peer is probed for 500 ms after each question about it, so these must be more frequent. */
  private static final long QUIET_MAINTENANCE_INTERVAL_MILLIS = 400;

  private static final long HEDGE_INTERVAL_MILLIS = 100;
  private static final long DORMANT_INTERVAL_MILLIS = 2_000;

  /** The decoding of standby copies waits for events, or for the end of a close. */
  private static final long DECODING_INTERVAL_MILLIS = 1_000;

  private final Clock clock;
  private final JobContext context;
  private final AppliedJob applied;
  private final MeasurementSchedule measurements;
  private final BackupComponent backups;
  private final LiveComponent live;
  private final HedgeComponent hedges;
  private final List<JobComponent> components;
  private final List<WorkScheduler.Task> tasks = new ArrayList<>();
  private final WorkScheduler.Task timerTask;
  private final WorkScheduler scheduler;
  private final FailureLatch latch;
  private int runningOperatorCount;
  private long nextMaintenanceMillis = Long.MIN_VALUE;
  private long nextTimerMillis = Long.MIN_VALUE;
  private long workedAtMillis;
  private long readAtMillis;
  private long readRowCount;
  private boolean isIdle;
  private boolean wasClosing;

  JobRunner(
      WorkerContext worker,
      WorkerSpeed speed,
      WorkCounters counters,
      FailureLatch latch,
      JobState job) {
    clock = worker.environment().clock();
    readAtMillis = clock.getMonotonicMillis();
    context = JobContext.createContext(worker, speed, counters, job);
    applied = context.applied();
    measurements = new MeasurementSchedule(context.memory());
    MergeComponent merges = new MergeComponent(context);
    backups = new BackupComponent(context);
    ReplayComponent replay = new ReplayComponent(context, merges);
    live = new LiveComponent(context, merges, replay);
    ReportingComponent reports = new ReportingComponent(context, merges, worker.controlClient());
    CheckpointComponent checkpoints = new CheckpointComponent(context, worker.checkpoints());
    hedges = new HedgeComponent(context, replay, worker);
    // Partitions start from the standby copies, and reports and replay read the partitions.
    components =
        List.of(
            merges,
            backups,
            live,
            reports,
            replay,
            checkpoints,
            hedges,
            new TableComponent(context));
    this.latch = latch;
    scheduler = worker.scheduler();
    Supplier<WorkScheduler.Priority> background = () -> WorkScheduler.Priority.BACKGROUND;
    timerTask =
        scheduler.addTask(
            background,
            () -> runLatchedStep(this::runTimers),
            () -> deferIfDormant(nextTimerMillis, QUIET_MAINTENANCE_INTERVAL_MILLIS));
    addTask(
        live::getPriority,
        live::runStep,
        () -> live.findDeadlineMillis(scheduler.findNextPollMillis()));
    addTask(replay::getPriority, replay::runStep, replay::findDeadlineMillis);
    addTask(
        background,
        backups::runStep,
        () -> WorkScheduler.alignDeadline(clock.getMonotonicMillis(), DECODING_INTERVAL_MILLIS));
    addTask(background, checkpoints::runStep, checkpoints::findDeadlineMillis);
    addTask(
        live::getPriority,
        context.tables()::runStep,
        () ->
            applied.getPlan().tables().isEmpty() ? Long.MAX_VALUE : scheduler.findNextPollMillis());
  }

  /** Makes all tasks run a step. */
  void wakeUp() {
    measurements.recordEvent();
    tasks.forEach(WorkScheduler.Task::wakeUp);
  }

  void handleJobChange(JobState job) {
    wakeUp();
    timerTask.wakeUp();
    boolean isUpdated = applied.isUpdatePending(job);
    applied.applyChange(job);
    if (isUpdated) {
      components.forEach(JobComponent::applyPlan);
    }
    int operatorCount = applied.getFinished().listRunningOperators().size();
    if (isUpdated || operatorCount != runningOperatorCount) {
      runningOperatorCount = operatorCount;
      components.forEach(JobComponent::applyRunningOperators);
    }
    components.forEach(JobComponent::handleJobChange);
    if (isUpdated) {
      backups.handleDeferredMessages();
    }
  }

  void handleMergeMessage(MergeRelay.Route returnRoute, MergeMessage message) {
    wakeUp();
    context.mergeService().handleMessage(returnRoute, message);
  }

  void handleBackupMessage(String senderAddress, BackupMessage message) {
    wakeUp();
    backups.handleMessage(senderAddress, message);
  }

  /** A worker defers other changes of the cluster, but its parts read the plan from the job. */
  void applyPendingUpdate() {
    if (applied.isUpdatePending(applied.getJob())) {
      handleJobChange(applied.getJob());
    }
  }

  /** Checks the hedges and the alternate mergers at once. */
  void handleSilentPeer() {
    timerTask.wakeUp();
    wakeUp();
  }

  /** This is a task, so that the timers of many jobs cannot starve their live work. */
  private int runTimers() {
    long nowMillis = clock.getMonotonicMillis();
    boolean isClosing = applied.isClosing();
    hedges.runTimer(nowMillis);
    if (nowMillis >= nextMaintenanceMillis) {
      components.forEach(JobComponent::runMaintenance);
      boolean isQuiet =
          live.isQuiet()
              && !context.replay().isActive()
              && !applied.getPlan().source().allowsLateness();
      nextMaintenanceMillis =
          WorkScheduler.alignDeadline(
              nowMillis, isQuiet ? QUIET_MAINTENANCE_INTERVAL_MILLIS : MAINTENANCE_INTERVAL_MILLIS);
      if (measurements.pollTimer(nowMillis, context.pollingRate().getIntervalFactor())) {
        measureMemory();
      }
    }
    if (context.host().isStartingPartitions() || (isClosing && !wasClosing)) {
      wakeUp();
    }
    wasClosing = isClosing;
    isIdle =
        context.isIdle()
            || (!isClosing
                && live.isQuiet()
                && !context.replay().isActive()
                && !context.host().hasHedges());
    nextTimerMillis =
        applied.getJob().isLive()
            ? (isClosing
                ? scheduler.findNextPollMillis()
                : WorkScheduler.alignDeadline(nowMillis, HEDGE_INTERVAL_MILLIS))
            : nextMaintenanceMillis;
    return 0;
  }

  void close() {
    context.memory().close();
    timerTask.close();
    tasks.forEach(WorkScheduler.Task::close);
    components.forEach(JobComponent::close);
  }

  /** Frees some of the first kind of expendable state that the job holds, or returns false. */
  boolean dropExpendableState() {
    boolean hasDropped =
        Arrays.stream(JobComponent.ExpendableState.values())
            .anyMatch(kind -> components.stream().anyMatch(component -> component.dropState(kind)));
    measureMemory();
    wakeUp();
    return hasDropped;
  }

  /** Frees the keys of finished windows, or returns false if it holds none. */
  boolean dropWorkingSet() {
    if (context.host().listPartitions().stream().filter(PartitionState::dropWorkingSet).count()
        == 0) {
      return false;
    }
    measureMemory();
    wakeUp();
    return true;
  }

  /**
   * Makes a window that does not fit beside the job's state oversized, or returns false. The job is
   * first retried with less state, unless that has already failed for an earlier window.
   */
  boolean refuseDeniedBuild(boolean isLastAttempt) {
    JobState job = applied.getJob();
    if (isLastAttempt) {
      return context.memory().refuseDeniedBuild(Long.MIN_VALUE);
    }
    return job.getOversizedWindows().findReason() != null
        && !context.replay().isActive()
        && context.memory().refuseDeniedBuild(job.getClosedTimeMillis());
  }

  /** Returns whether the windows up to {@code timeMillis} are finished, and the next pane read. */
  boolean hasProcessedUntil(long timeMillis) {
    return applied.getFirstUnfinishedEndMillis() > timeMillis
        && context.host().hasReadPanes(timeMillis);
  }

  @Nullable String findAppendStallReason() {
    return context.mergeService().findAppendStallReason();
  }

  /** Returns whether a window has closed, and has no exact result. */
  boolean hasOverdueWindow() {
    // A partition can read a manifest before the control topic has its close.
    long endMillis = applied.getFirstUnfinishedEndMillis();
    return endMillis <= applied.getJob().getClosedTimeMillis()
        || context.host().listPartitions().stream()
            .anyMatch(state -> endMillis <= state.getLiveAssembler().getSealedTimeMillis());
  }

  long getFirstUnfinishedEndMillis() {
    return applied.getFirstUnfinishedEndMillis();
  }

  /** Returns the time since its start or its last row. Repeating a partial reads none. */
  long getMillisSinceRead() {
    return clock.getMonotonicMillis() - readAtMillis;
  }

  PassPolicy getPassPolicy() {
    return context.host().getPassPolicy();
  }

  /** Applies until the partitions have read their backlog. Must precede their start. */
  void setPassPolicy(PassPolicy policy) {
    context.host().setPassPolicy(policy);
  }

  JobMemory getMemory() {
    return context.memory();
  }

  /** Returns for how long a live job's partition has not sealed a pane that is closed. */
  long getOverdueMillis() {
    return applied.getJob().isReplacingLayout() ? 0 : hedges.getOverdueMillis();
  }

  /** Returns whether no result was due, and no recovery in progress, at the last timer. */
  boolean isIdle() {
    return isIdle;
  }

  /** Returns whether it {@link #isIdle}, and no live window ends within {@code durationMillis}. */
  boolean isIdleFor(long durationMillis) {
    return isIdle
        && (!applied.getJob().isLive()
            || clock.getEpochMillis() + durationMillis < applied.getFirstUnfinishedEndMillis());
  }

  boolean isSealing() {
    return context.live().isSealing();
  }

  /**
   * Returns since when a partition has received no record although its log holds a newer seal, or
   * Long.MAX_VALUE.
   */
  long getStallStartMillis() {
    return live.getStallStartMillis();
  }

  int getPartitionCount() {
    return context.host().listPartitions().size();
  }

  long getStateBytes() {
    return context.mergeService().getRetainedBytes()
        + context.mergeService().getPendingBytes()
        + context.host().measurePartitions().getSum();
  }

  long getStandbyBytes() {
    return context.standbyStore().getRetainedBytes();
  }

  List<PartitionStatus> describePartitions() {
    return context.host().describePartitions(applied.getJob());
  }

  private void addTask(
      Supplier<WorkScheduler.Priority> priority, IntSupplier step, LongSupplier deadline) {
    tasks.add(
        scheduler.addTask(
            priority,
            () -> runLatchedStep(() -> runStep(step)),
            () ->
                deferIfDormant(
                    latch.computeValue(deadline::getAsLong, Long.MAX_VALUE),
                    DORMANT_INTERVAL_MILLIS)));
  }

  /** After a failure no other step may run, until the job's memory has been freed. */
  private int runLatchedStep(IntSupplier step) {
    int workCount = latch.computeValue(step::getAsInt, 0);
    if (latch.findFailure() != null) {
      scheduler.endBatch();
    }
    return workCount;
  }

  /** Among many jobs, one that has had no work for a while plans and measures less often. */
  private long deferIfDormant(long deadlineMillis, long intervalMillis) {
    long nowMillis = clock.getMonotonicMillis();
    return scheduler.hasManyTasks()
            && isIdle
            && deadlineMillis > nowMillis
            && nowMillis - workedAtMillis >= DORMANT_INTERVAL_MILLIS
        ? Math.max(deadlineMillis, WorkScheduler.alignDeadline(nowMillis, intervalMillis))
        : deadlineMillis;
  }

  private int runStep(IntSupplier step) {
    long startNanos = clock.getNanos();
    int workCount = step.getAsInt();
    long workNanos = workCount == 0 ? 0 : clock.getNanos() - startNanos;
    if (workCount > 0) {
      context.pollingRate().recordWork(workNanos);
      workedAtMillis = clock.getMonotonicMillis();
      long rowCount =
          context.live().getCounters().getRowCount() + context.replay().getCounters().getRowCount();
      readAtMillis = rowCount == readRowCount ? readAtMillis : workedAtMillis;
      readRowCount = rowCount;
      wakeUp();
    }
    if (measurements.recordWork(workNanos)) {
      measureMemory();
    }
    return workCount;
  }

  private void measureMemory() {
    long startNanos = clock.getNanos();
    MemoryUsage usage = new MemoryUsage();
    components.forEach(component -> component.addMemoryUsage(usage));
    context.memory().recordUsage(usage);
    measurements.recordMeasurement(clock.getNanos() - startNanos);
  }
}
