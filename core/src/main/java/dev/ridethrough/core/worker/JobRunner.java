package dev.ridethrough.core.worker;

import dev.ridethrough.core.block.InputRecordCodec;
import dev.ridethrough.core.control.Assignment;
import dev.ridethrough.core.control.ControlClient;
import dev.ridethrough.core.control.ControlRecord;
import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.node.NodeEnvironment;
import dev.ridethrough.core.state.partition.PartitionState;
import dev.ridethrough.core.status.PartitionStatus;
import dev.ridethrough.core.status.StatusRelay;
import dev.ridethrough.core.worker.backup.BackupMessage;
import dev.ridethrough.core.worker.backup.BackupScheduler;
import dev.ridethrough.core.worker.backup.StandbyStore;
import dev.ridethrough.core.worker.backup.WorkerSpeed;
import dev.ridethrough.core.worker.merge.FinishedWindows;
import dev.ridethrough.core.worker.merge.MergeMessage;
import dev.ridethrough.core.worker.merge.MergeRelay;
import dev.ridethrough.core.worker.merge.MergeService;
import dev.ridethrough.core.worker.merge.OperatorPlan;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntSupplier;

/** One job on one worker. It divides the thread's time: live input, merges, backups, replay. */
final class JobRunner {
  private static final long MAINTENANCE_INTERVAL_MILLIS = 200;
  private static final long STATUS_INTERVAL_MILLIS = 1_000;

  /** Beyond this many bytes of unfinished partials, only the oldest window's input is read. */
  private static final long MAX_RETAINED_PARTIAL_BYTES = 64 << 20;

  /** A small heap lowers that limit to its size divided by this. */
  private static final int PARTIAL_HEAP_DIVISOR = 8;

  /** A live job's live input is exempt until its partials take the heap size divided by this. */
  private static final int LIVE_PARTIAL_HEAP_DIVISOR = 3;

  /** A close has priority over the next pane's input for the pane's length divided by this. */
  private static final int CLOSE_PRIORITY_DIVISOR = 4;

  /** While live input saturates the worker, replay gets one step in this many. */
  private static final int SATURATED_REPLAY_PERIOD = 10;

  /** After this long, replay gets every other step, to meet its five-minute deadline. */
  private static final long OVERDUE_REPLAY_MILLIS = 60_000;

  private final NodeEnvironment environment;
  private final ControlClient controlClient;
  private final StatusRelay statusRelay;
  private final WorkerSpeed speed;
  private final WorkCounters counters;
  private final List<OperatorPlan> operators;
  private final MergeService mergeService;
  private final StandbyStore standbyStore;
  private final BackupScheduler backups;
  private final LiveReader live;
  private final LossReporter lossReporter;
  private final ReplayScheduler replay;
  private final ReplayPause replayPause;
  private final PartitionHost host;
  private JobState job;
  private FinishedWindows finished;
  private long nextMaintenanceMillis = Long.MIN_VALUE;
  private long nextStatusMillis = Long.MIN_VALUE;
  private long closedTimeMillis;
  private long closePriorityEndMillis = Long.MIN_VALUE;
  private long replayIdleAtMillis;
  private int stepsSinceReplay;
  private boolean readyReportInFlight;
  private boolean replayPaused;
  private boolean inputStalled;

  JobRunner(
      NodeEnvironment environment,
      ControlClient controlClient,
      StatusRelay statusRelay,
      WorkerSpeed speed,
      WorkCounters counters,
      JobState job) {
    this.environment = environment;
    this.controlClient = controlClient;
    this.statusRelay = statusRelay;
    this.speed = speed;
    this.counters = counters;
    this.job = job;
    operators = OperatorPlan.listOperators(job.getPlan());
    finished = FinishedWindows.fromJob(job, operators);
    InputRecordCodec codec = new InputRecordCodec(job.getPlan());
    mergeService = new MergeService(environment, controlClient, job, operators);
    standbyStore = new StandbyStore(environment);
    backups = new BackupScheduler(environment, job, mergeService, speed);
    lossReporter = new LossReporter(environment.identity(), controlClient);
    live = new LiveReader(environment, job, codec);
    replay = new ReplayScheduler(environment, job, codec, speed);
    replayPause =
        new ReplayPause(
            job.getPlan().paneMillis(),
            job.getPlan().source().watermarkDelayMillis(),
            operators.stream().map(OperatorPlan::window).toList());
    host = new PartitionHost(environment, mergeService, standbyStore, backups, live, replay);
  }

  void handleJobChange(JobState changedJob) {
    job = changedJob;
    finished = FinishedWindows.fromJob(job, operators);
    mergeService.handleJobChange(job, finished);
    standbyStore.handleJobChange(job, finished.endsByOperator());
    backups.handleJobChange(job);
    host.handleJobChange(job, finished);
  }

  void handleMergeMessage(MergeRelay.Route returnRoute, MergeMessage message) {
    mergeService.handleMessage(returnRoute, message);
  }

  void handleBackupMessage(String senderAddress, BackupMessage message) {
    if (message.resetRequest()) {
      backups.handleResetRequest(message);
    } else {
      standbyStore.handleEntries(senderAddress, message);
      backups.observeEntries(message);
    }
  }

  int doWork() {
    long heapBytes = environment.tasks().getHeapBytes();
    long pauseTimeMillis =
        findPauseTimeMillis(Math.min(MAX_RETAINED_PARTIAL_BYTES, heapBytes / PARTIAL_HEAP_DIVISOR));
    long livePauseTimeMillis =
        job.isLive() ? findPauseTimeMillis(heapBytes / LIVE_PARTIAL_HEAP_DIVISOR) : pauseTimeMillis;
    int workCount = host.startPartitions(job, finished);
    long dueTimeMillis = Math.min(livePauseTimeMillis, findDueTimeMillis());
    workCount +=
        host.emitPendingWindows(true, livePauseTimeMillis)
            ? 1
            : measureFold(true, () -> live.readRecords(dueTimeMillis));
    workCount += mergeService.doWork(replayPaused);
    if (workCount == 0 && dueTimeMillis < livePauseTimeMillis) {
      workCount = measureFold(true, () -> live.readRecords(livePauseTimeMillis));
    }
    if (!live.isSealing()) {
      long startNanos = environment.clock().getNanos();
      int backupCount = backups.doWork(job, live.getCounters()::getTotals);
      counters.addBackupCost(backups.takeSentBytes(), environment.clock().getNanos() - startNanos);
      workCount +=
          backupCount
              + runReplay(pauseTimeMillis, livePauseTimeMillis == Long.MAX_VALUE, workCount > 0);
    }
    runTimers(livePauseTimeMillis != Long.MAX_VALUE);
    return workCount;
  }

  void close() {
    host.stopAllPartitions();
  }

  /** Returns whether a partition received no record lately, although its log holds a newer seal. */
  boolean isInputStalled() {
    return inputStalled;
  }

  boolean hasReadInput() {
    return live.getCounters().getRowCount() > 0;
  }

  int getPartitionCount() {
    return host.listPartitions().size();
  }

  long getStateBytes() {
    return mergeService.getRetainedBytes()
        + mergeService.getPendingBytes()
        + host.listPartitions().stream().mapToLong(PartitionState::getRetainedBytes).sum();
  }

  long getStandbyBytes() {
    return standbyStore.getRetainedBytes();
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
            && finished.findFirstUnfinishedEndMillis() <= closedTimeMillis;
    return isDue ? closedTimeMillis : Long.MAX_VALUE;
  }

  /** Returns the event time at which reading pauses, or Long.MAX_VALUE within the limit. */
  private long findPauseTimeMillis(long limitBytes) {
    return mergeService.getRetainedBytes() > limitBytes
        ? finished.findFirstUnfinishedEndMillis()
        : Long.MAX_VALUE;
  }

  private int runReplay(long pauseTimeMillis, boolean allowsUrgentScans, boolean liveIsBusy) {
    replayPaused =
        job.isLive()
            && replayPause.isPaused(
                environment.clock(), live.isCatchingUp(), host::findMissingPanes);
    if (replayPaused) {
      return 0;
    }
    if (host.emitPendingWindows(false, pauseTimeMillis)) {
      return 1;
    }
    if (!host.isStartingPartitions()) {
      replay.planScans(host.listAssignedPartitions(), pauseTimeMillis, allowsUrgentScans);
    }
    return isReplayDue(liveIsBusy) ? measureFold(false, replay::readRecords) : 0;
  }

  private boolean isReplayDue(boolean liveIsBusy) {
    long nowMillis = environment.clock().getMonotonicMillis();
    if (!replay.isActive()) {
      replayIdleAtMillis = nowMillis;
      return false;
    }
    int period =
        nowMillis - replayIdleAtMillis > OVERDUE_REPLAY_MILLIS ? 1 : SATURATED_REPLAY_PERIOD;
    stepsSinceReplay = liveIsBusy ? (stepsSinceReplay + 1) % period : 0;
    return stepsSinceReplay == 0;
  }

  private int measureFold(boolean isLive, IntSupplier reader) {
    ReadCounters read = isLive ? live.getCounters() : replay.getCounters();
    long startRowCount = read.getRowCount();
    long startNanos = environment.clock().getNanos();
    int workCount = reader.getAsInt();
    long rowCount = read.getRowCount() - startRowCount;
    speed.recordFold(
        rowCount, workCount == 0 ? 0 : environment.clock().getNanos() - startNanos, isLive);
    counters.addRows(rowCount, isLive);
    return workCount;
  }

  private void runTimers(boolean liveIsPaused) {
    long nowMillis = environment.clock().getMonotonicMillis();
    if (nowMillis >= nextMaintenanceMillis) {
      nextMaintenanceMillis = nowMillis + MAINTENANCE_INTERVAL_MILLIS;
      host.restartStalledPartitions(job, job.isLive() && !liveIsPaused);
      reportReadyPartitions();
      lossReporter.reportChanges(job, host.listPartitions());
      inputStalled = host.isAnyAwaitingSeal(job, live.takeIdleAssemblers());
    }
    if (nowMillis >= nextStatusMillis && !live.isSealing()) {
      nextStatusMillis = nowMillis + STATUS_INTERVAL_MILLIS;
      statusRelay.reportStatuses(job, describePartitions());
    }
  }

  private void reportReadyPartitions() {
    List<Integer> partitions = readyReportInFlight ? List.of() : host.listNewlyReadyPartitions(job);
    if (!partitions.isEmpty()) {
      readyReportInFlight = true;
      controlClient.appendRecord(
          new ControlRecord.PartitionsReady(job.getId(), partitions, environment.identity()),
          Callback.of(_ -> readyReportInFlight = false, _ -> readyReportInFlight = false));
    }
  }

  private List<PartitionStatus> describePartitions() {
    List<PartitionStatus> statuses = new ArrayList<>();
    for (PartitionState state : host.listPartitions()) {
      Assignment assignment = job.getAssignment(state.getPartition());
      if (environment.identity().equals(assignment.primary())) {
        statuses.add(
            new PartitionStatus(
                state.getPartition(),
                environment.identity().id(),
                assignment.standby() == null ? null : assignment.standby().id(),
                state.getLiveAssembler().getSealedTimeMillis(),
                state.findUnreadPanes().sumLengths(),
                backups.describeOperators(state.getPartition())));
      }
    }
    return statuses;
  }
}
