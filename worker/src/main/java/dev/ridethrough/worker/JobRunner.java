package dev.ridethrough.worker;

import dev.ridethrough.core.block.InputRecordCodec;
import dev.ridethrough.core.control.ControlClient;
import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.merge.MergeMessage;
import dev.ridethrough.core.merge.MergeRelay;
import dev.ridethrough.core.node.FailureLatch;
import dev.ridethrough.core.node.NodeEnvironment;
import dev.ridethrough.core.node.StepDeadline;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.RecoveryPlan;
import dev.ridethrough.core.status.PartitionStatus;
import dev.ridethrough.worker.WorkScheduler.Priority;
import dev.ridethrough.worker.backup.BackupMessage;
import dev.ridethrough.worker.backup.BackupScheduler;
import dev.ridethrough.worker.backup.StandbyStore;
import dev.ridethrough.worker.backup.TakeoverWarmUp;
import dev.ridethrough.worker.backup.WorkerSpeed;
import dev.ridethrough.worker.memory.BufferLimit;
import dev.ridethrough.worker.memory.JobMemory;
import dev.ridethrough.worker.merge.FinishedWindows;
import dev.ridethrough.worker.merge.MergeService;
import dev.ridethrough.worker.merge.OperatorPlan;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.function.BiFunction;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A running job on one worker, as three tasks: live input with merges and backups, replay, and the
 * decoding of standby copies.
 */
final class JobRunner {
  private static final long MAINTENANCE_INTERVAL_MILLIS = 200;
  private static final int MAX_DEFERRED_BACKUP_COUNT = 64;
  private static final long HEDGE_INTERVAL_MILLIS = 5;
  private static final long QUIET_HEDGE_INTERVAL_MILLIS = 90;

  /** From this long before a window's end until it is finished, timers must be precise. */
  private static final long CLOSE_LEAD_MILLIS = 500;

  /** Standby copies are decoded only while this share of the memory pool is free. */
  private static final double MIN_FREE_SHARE_FOR_DECODING = 0.3;

  /** Beyond this many bytes of unfinished partials, only the oldest window's input is read. */
  private static final long MAX_RETAINED_PARTIAL_BYTES = 64 << 20;

  /** A close has priority over the next pane's input for the pane's length divided by this. */
  private static final int CLOSE_PRIORITY_DIVISOR = 4;

  private final NodeEnvironment environment;
  private final JobMemory memory;
  private final MeasurementSchedule measurements;
  private final WorkerSpeed speed;
  private final WorkCounters counters;
  private final InputRecordCodec codec;
  private final MergeService mergeService;
  private final StandbyStore standbyStore;
  private final TakeoverWarmUp rehearsal;
  private final BackupScheduler backups;
  private final LiveReader live;
  private final LossReporter lossReporter;
  private final ReadinessReporter readinessReporter;
  private final ReplayScheduler replay;
  private final PartitionHost host;
  private final ReplayPolicy replayPolicy;
  private final RevisionScheduler revisions;
  private final HedgePolicy hedges;
  private final TakeoverTimeline timeline;
  private final EarlyCloser earlyCloser;
  private final List<WorkScheduler.Task> tasks;

  /** The backups of primaries that have applied an update before this worker. */
  private final Deque<Runnable> deferredBackups = new ArrayDeque<>();

  private JobState job;
  private JobPlan plan;
  private List<OperatorPlan> operators;
  private List<OperatorPlan> runningOperators = List.of();

  private FinishedWindows finished;
  private long nextMaintenanceMillis = Long.MIN_VALUE;
  private long nextHedgeMillis = Long.MIN_VALUE;
  private long firstUnfinishedEndMillis;

  private long onTimeAtMillis;
  private long overdueMillis;
  private long sealMillis;
  private long closedTimeMillis;
  private long closePriorityEndMillis = Long.MIN_VALUE;

  private boolean inputStalled;

  JobRunner(
      WorkerContext context,
      WorkerSpeed speed,
      WorkCounters counters,
      FailureLatch latch,
      JobState job) {
    environment = context.environment();
    ControlClient controlClient = context.controlClient();
    memory = new JobMemory(environment.memory(), job.getPlan().name());
    measurements = new MeasurementSchedule(memory);
    this.speed = speed;
    this.counters = counters;
    this.job = job;
    plan = job.getPlan();
    operators = OperatorPlan.listOperators(plan);
    finished = FinishedWindows.fromJob(job, operators);
    codec = new InputRecordCodec(plan);
    mergeService =
        new MergeService(environment, controlClient, context.peerMonitor(), memory, job, operators);
    standbyStore = new StandbyStore(environment);
    rehearsal = new TakeoverWarmUp(environment.clock(), standbyStore);
    backups =
        new BackupScheduler(environment, job, mergeService, speed, context.backupSessionNumbers());
    lossReporter = new LossReporter(environment, controlClient);
    live = new LiveReader(environment, job, codec);
    replay =
        new ReplayScheduler(
            environment,
            recovery -> controlClient.getState().computeRecoveryAgeMillis(recovery),
            job,
            codec,
            speed);
    host = new PartitionHost(environment, mergeService, standbyStore, backups, live, replay);
    readinessReporter = new ReadinessReporter(environment, controlClient, host);
    replayPolicy = new ReplayPolicy(environment.clock(), plan, host, live, replay);
    revisions = new RevisionScheduler(environment.clock(), host, mergeService, memory);
    timeline = new TakeoverTimeline(environment.clock());
    earlyCloser = new EarlyCloser(environment.clock());
    hedges = new HedgePolicy(environment, context.peerMonitor(), speed);
    onTimeAtMillis = environment.clock().getMonotonicMillis();
    BiFunction<Supplier<Priority>, IntSupplier, WorkScheduler.Task> taskFactory =
        (priority, step) ->
            context.scheduler().addTask(priority, () -> latch.computeValue(() -> runStep(step), 0));
    tasks =
        List.of(
            taskFactory.apply(this::getLivePriority, this::runLiveStep),
            taskFactory.apply(this::getReplayPriority, this::runReplayStep),
            taskFactory.apply(() -> Priority.BACKGROUND, this::runStandbyStep));
  }

  void handleJobChange(JobState changedJob) {
    job = changedJob;
    boolean isUpdated = isUpdatePending();
    if (isUpdated) {
      plan = job.getPlan();
      operators = OperatorPlan.listOperators(plan);
      codec.applyPlan(plan);
      host.applyPlan(plan, operators);
    }
    finished = FinishedWindows.fromJob(job, operators);
    if (isUpdated || finished.listRunningOperators().size() != runningOperators.size()) {
      runningOperators = finished.listRunningOperators();
      replayPolicy.applyPlan(plan, runningOperators);
      backups.applyPlan(job, runningOperators);
    }
    firstUnfinishedEndMillis = finished.findFirstUnfinishedEndMillis();
    mergeService.handleJobChange(job, finished);
    standbyStore.handleJobChange(job, finished.endsByOperator());
    backups.handleJobChange(job, finished);
    host.handleJobChange(job, finished);
    revisions.handleJobChange(job, operators);
    for (int count = isUpdated ? deferredBackups.size() : 0; count > 0; count--) {
      deferredBackups.removeFirst().run();
    }
  }

  void handleMergeMessage(MergeRelay.Route returnRoute, MergeMessage message) {
    mergeService.handleMessage(returnRoute, message);
  }

  void handleBackupMessage(String senderAddress, BackupMessage message) {
    if (message.planVersion() > plan.getVersion()) {
      // After a dropped message, the standby asks for a new session.
      if (deferredBackups.size() < MAX_DEFERRED_BACKUP_COUNT) {
        deferredBackups.add(() -> handleBackupMessage(senderAddress, message));
      }
      return;
    }
    if (!message.fromStandby()) {
      standbyStore.handleEntries(senderAddress, message);
    }
    backups.handleMessage(job, senderAddress, message);
  }

  void runTimers() {
    // A worker defers other changes of the cluster, but its parts read the plan from the job.
    if (isUpdatePending()) {
      handleJobChange(job);
    }
    long nowMillis = environment.clock().getMonotonicMillis();
    if (nowMillis >= nextHedgeMillis) {
      nextHedgeMillis =
          nowMillis + (isNearClose() ? HEDGE_INTERVAL_MILLIS : QUIET_HEDGE_INTERVAL_MILLIS);
      updateHedges(nowMillis);
    }
    if (nowMillis < nextMaintenanceMillis) {
      return;
    }
    nextMaintenanceMillis = nowMillis + MAINTENANCE_INTERVAL_MILLIS;
    host.restartStalledPartitions(job, job.isLive() && findLivePauseTimeMillis() == Long.MAX_VALUE);
    replayPolicy.updateState(job, finished);

    readinessReporter.reportPartitions(
        job, findBacklogPauseTimeMillis(), findLivePauseTimeMillis());
    lossReporter.reportChanges(job, host.getSkippedWindows().appendStates(host.listPartitions()));
    inputStalled = host.isAnyAwaitingSeal(job, live.takeIdleAssemblers());
    if (revisions.admitRounds(job)) {
      revisions.handleJobChange(job, operators);
    }
    revisions.limitCaches();
    if (measurements.pollTimer(nowMillis)) {
      measureMemory();
    }
  }

  /** Releases what the worker shares. It reads no partition, whose state may be inconsistent. */
  void close() {
    tasks.forEach(WorkScheduler.Task::close);
    live.closeScans();
    replay.closeScans();
    memory.recordUsage(0, 0, 0);
  }

  /** Returns whether the windows up to {@code timeMillis} are finished, and the next pane read. */
  boolean hasProcessedUntil(long timeMillis) {
    return firstUnfinishedEndMillis > timeMillis && host.hasReadPanes(timeMillis);
  }

  @Nullable String findAppendStallReason() {
    return mergeService.findAppendStallReason();
  }

  JobMemory getMemory() {
    return memory;
  }

  /**
   * Frees the first of a revision cache, decoded keys, hedges, copies and hints, or returns false.
   */
  boolean dropStandbyState() {
    boolean hasDropped =
        revisions.dropCache()
            || standbyStore.dropDecodedKeys()
            || dropHedges()
            || standbyStore.dropCopies()
            || mergeService.dropHints()
            || mergeService.dropBacklog();
    measureMemory();
    return hasDropped;
  }

  /** Returns for how long a live job's partition has not sealed a pane that is closed. */
  long getOverdueMillis() {
    return overdueMillis;
  }

  /** Returns whether no result is due, and no recovery is in progress. */
  boolean isIdle() {
    return job.isLive() && !isNearClose() && !replay.isActive() && !host.hasHedges();
  }

  boolean isSealing() {
    return live.isSealing();
  }

  /** Returns whether a partition received no record lately, although its log holds a newer seal. */
  boolean isInputStalled() {
    return inputStalled;
  }

  int getPartitionCount() {
    return host.listPartitions().size();
  }

  long getStateBytes() {
    return mergeService.getRetainedBytes()
        + mergeService.getPendingBytes()
        + host.measurePartitions().getSum();
  }

  long getStandbyBytes() {
    return standbyStore.getRetainedBytes();
  }

  private boolean isUpdatePending() {
    return plan.getVersion() != job.getPlan().getVersion();
  }

  private void updateHedges(long nowMillis) {
    boolean isOverdue = job.isLive() && host.isAnyPrimaryUnsealed(job);
    onTimeAtMillis = isOverdue ? onTimeAtMillis : nowMillis;
    overdueMillis = nowMillis - onTimeAtMillis;
    sealMillis = isOverdue ? overdueMillis : isNearClose() ? sealMillis : 0;
    replayPolicy.recordHedges();
    counters.addHedges(
        host.setHedgedPartitions(
            job, hedges.selectPartitions(job, isNearClose(), isOverdue, sealMillis)));
  }

  private boolean isNearClose() {
    return environment.clock().getEpochMillis() + CLOSE_LEAD_MILLIS >= firstUnfinishedEndMillis
        || job.getClosedTimeMillis() >= firstUnfinishedEndMillis;
  }

  private boolean dropHedges() {
    if (!host.hasHedges()) {
      return false;
    }
    hedges.handleMemoryShortage();
    host.stopHedges();
    standbyStore.dropDecodedKeys();
    return true;
  }

  /** A full backup replaces all keys at every interval, so they are decoded only for a restore. */
  private int runStandbyStep() {
    long minFreeBytes =
        (long) (MIN_FREE_SHARE_FOR_DECODING * environment.memory().getCapacityBytes());
    if (!job.isLive()
        || job.getPlan().recovery().backupMode() == RecoveryPlan.BackupMode.FULL
        || (host.hasHedges() && isNearClose())
        || !memory.hasRoom(minFreeBytes)) {
      return 0;
    }
    long startNanos = environment.clock().getNanos();
    if (!standbyStore.decodeKeys(job.getPlan(), host::isRunning)
        && !(isIdle() && rehearsal.warmUpTakeover(job.getPlan(), operators))) {
      return 0;
    }
    counters.addBackupCost(0, environment.clock().getNanos() - startNanos);
    return 1;
  }

  private Priority getLivePriority() {
    return job.isLive() ? Priority.LIVE : Priority.BACKGROUND;
  }

  private Priority getReplayPriority() {
    return replayPolicy.hasLiveWeight() ? getLivePriority() : Priority.BACKGROUND;
  }

  private int runStep(IntSupplier step) {
    long startNanos = environment.clock().getNanos();
    int workCount = step.getAsInt();
    if (measurements.recordWork(workCount == 0 ? 0 : environment.clock().getNanos() - startNanos)) {
      measureMemory();
    }
    return workCount;
  }

  private void measureMemory() {
    long startNanos = environment.clock().getNanos();
    LongSummaryStatistics partitionBytes = host.measurePartitions();
    memory.recordUsage(
        Math.max(0, partitionBytes.getMax()),
        partitionBytes.getSum()
            + getStandbyBytes()
            + mergeService.getReceivedHintBytes()
            + live.getPendingBytes()
            + replay.getPendingBytes(),
        mergeService.getRetainedBytes()
            + mergeService.getPendingBytes()
            + mergeService.getQueuedBytes());
    measurements.recordMeasurement(environment.clock().getNanos() - startNanos);
  }

  private int startPartitions() {
    if (!host.isStartingPartitions()) {
      timeline.logIfComplete(job.getPlan().name(), () -> !live.isCatchingUp());
      return 0;
    }
    long startNanos = environment.clock().getNanos();
    int workCount =
        host.startPartitions(job, finished, StepDeadline.startStep(environment.clock()));
    if (job.isLive()) {
      timeline.recordRestore(startNanos);
    }
    return workCount;
  }

  private int runLiveStep() {
    long pauseTimeMillis = findLivePauseTimeMillis();
    int workCount = startPartitions();
    long dueTimeMillis = Math.min(pauseTimeMillis, findDueTimeMillis());
    boolean hasEmitted = host.emitPendingWindows(true, pauseTimeMillis);
    workCount += hasEmitted ? 1 : measureAggregation(true, () -> live.readRecords(dueTimeMillis));
    mergeService.setEmitting(hasEmitted || live.isSealing());
    workCount += mergeService.doWork(replayPolicy.isPaused());
    if (workCount == 0 && dueTimeMillis < pauseTimeMillis) {
      workCount = measureAggregation(true, () -> live.readRecords(pauseTimeMillis));
    }
    if (!live.isSealing()) {
      workCount += measureAggregation(true, backups::prepareBackup);
      long startNanos = environment.clock().getNanos();
      workCount += backups.doWork(job, live.getCounters()::getTotals);
      counters.addBackupCost(backups.takeSentBytes(), environment.clock().getNanos() - startNanos);
    }
    if (job.isLive()) {
      earlyCloser.observeInput(job, host.listPartitions());
      // Early partials bypass the flow control, and can take half as much as the state.
      if (workCount == 0 && memory.hasRoom(memory.getReservedBytes() / 2)) {
        workCount =
            measureAggregation(true, () -> earlyCloser.closeEarly(job, host.listPartitions()));
      }
    }
    return workCount;
  }

  /** Returns the closed time while its results precede later input, or else Long.MAX_VALUE. */
  private long findDueTimeMillis() {
    long nowMillis = environment.clock().getMonotonicMillis();
    if (closedTimeMillis != job.getClosedTimeMillis()) {
      closedTimeMillis = job.getClosedTimeMillis();
      closePriorityEndMillis = nowMillis + job.getPlan().paneMillis() / CLOSE_PRIORITY_DIVISOR;
    }
    boolean isDue =
        job.isLive()
            && nowMillis < closePriorityEndMillis
            && firstUnfinishedEndMillis <= closedTimeMillis;
    return isDue ? closedTimeMillis : Long.MAX_VALUE;
  }

  private long findLivePauseTimeMillis() {
    return job.isLive()
        ? findPauseTimeMillis(memory.getLimitBytes(BufferLimit.LIVE_PARTIALS))
        : findBacklogPauseTimeMillis();
  }

  private long findBacklogPauseTimeMillis() {
    return findPauseTimeMillis(
        Math.min(MAX_RETAINED_PARTIAL_BYTES, memory.getLimitBytes(BufferLimit.BACKLOG_PARTIALS)));
  }

  /** Returns the event time at which reading pauses, or Long.MAX_VALUE within the limit. */
  private long findPauseTimeMillis(long limitBytes) {
    return mergeService.getRetainedBytes() > limitBytes ? firstUnfinishedEndMillis : Long.MAX_VALUE;
  }

  private int runReplayStep() {
    if (!replayPolicy.admitsStep(job)) {
      return 0;
    }

    long pauseTimeMillis = findBacklogPauseTimeMillis();
    if (host.emitPendingWindows(false, pauseTimeMillis) || revisions.runStep()) {
      return 1;
    }
    if (!host.isStartingPartitions()) {
      replay.planScans(
          replayPolicy::listReplayingPartitions,
          pauseTimeMillis,
          findLivePauseTimeMillis() == Long.MAX_VALUE);
    }
    return replay.isActive() ? measureAggregation(false, replay::readRecords) : 0;
  }

  private int measureAggregation(boolean isLive, IntSupplier reader) {
    ReadCounters read = isLive ? live.getCounters() : replay.getCounters();
    long startRowCount = read.getRowCount();
    long startNanos = environment.clock().getNanos();
    int workCount = reader.getAsInt();
    long rowCount = read.getRowCount() - startRowCount;
    speed.recordAggregation(
        rowCount, workCount == 0 ? 0 : environment.clock().getNanos() - startNanos, isLive);
    counters.addRows(rowCount, isLive);
    if (isLive && workCount > 0) {
      timeline.recordRead(rowCount, environment.clock().getNanos() - startNanos);
    }
    return workCount;
  }

  List<PartitionStatus> describePartitions() {
    return host.describePartitions(job);
  }
}
