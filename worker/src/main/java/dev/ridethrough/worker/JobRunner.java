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
import java.util.Arrays;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A running job on one worker. It passes changes, timers and memory requests to its {@link
 * JobComponent}s, and schedules their four tasks: live input, replay, the decoding of standby
 * copies, and checkpoints.
 */
final class JobRunner {
  private static final long MAINTENANCE_INTERVAL_MILLIS = 200;

  private final Clock clock;
  private final JobContext context;
  private final AppliedJob applied;
  private final MeasurementSchedule measurements;
  private final BackupComponent backups;
  private final LiveComponent live;
  private final HedgeComponent hedges;
  private final List<JobComponent> components;
  private final List<WorkScheduler.Task> tasks;
  private int runningOperatorCount;
  private long nextMaintenanceMillis = Long.MIN_VALUE;

  JobRunner(
      WorkerContext worker,
      WorkerSpeed speed,
      WorkCounters counters,
      FailureLatch latch,
      JobState job) {
    clock = worker.environment().clock();
    context = JobContext.createContext(worker, speed, counters, job);
    applied = context.applied();
    measurements = new MeasurementSchedule(context.memory());
    MergeComponent merges = new MergeComponent(context);
    backups = new BackupComponent(context);
    ReplayComponent replay = new ReplayComponent(context, merges);
    live = new LiveComponent(context, merges, replay);
    ReportingComponent reports = new ReportingComponent(context, merges, worker.controlClient());
    CheckpointComponent checkpoints = new CheckpointComponent(context, worker.checkpoints());
    hedges = new HedgeComponent(context, replay, worker.peerMonitor());
    // Partitions start from the standby copies, and reports and replay read the partitions.
    components = List.of(merges, backups, live, reports, replay, checkpoints, hedges);
    BiFunction<Supplier<WorkScheduler.Priority>, IntSupplier, WorkScheduler.Task> taskFactory =
        (priority, step) ->
            worker.scheduler().addTask(priority, () -> latch.computeValue(() -> runStep(step), 0));
    tasks =
        List.of(
            taskFactory.apply(live::getPriority, live::runStep),
            taskFactory.apply(replay::getPriority, replay::runStep),
            taskFactory.apply(() -> WorkScheduler.Priority.BACKGROUND, backups::runStep),
            taskFactory.apply(() -> WorkScheduler.Priority.BACKGROUND, checkpoints::runStep));
  }

  void handleJobChange(JobState job) {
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
    context.mergeService().handleMessage(returnRoute, message);
  }

  void handleBackupMessage(String senderAddress, BackupMessage message) {
    backups.handleMessage(senderAddress, message);
  }

  void runTimers() {
    // A worker defers other changes of the cluster, but its parts read the plan from the job.
    if (applied.isUpdatePending(applied.getJob())) {
      handleJobChange(applied.getJob());
    }
    long nowMillis = clock.getMonotonicMillis();
    hedges.runTimer(nowMillis);
    if (nowMillis < nextMaintenanceMillis) {
      return;
    }
    nextMaintenanceMillis = nowMillis + MAINTENANCE_INTERVAL_MILLIS;
    components.forEach(JobComponent::runMaintenance);
    if (measurements.pollTimer(nowMillis)) {
      measureMemory();
    }
  }

  void close() {
    tasks.forEach(WorkScheduler.Task::close);
    components.forEach(JobComponent::close);
    context.memory().recordUsage(new MemoryUsage());
  }

  /** Frees some of the first kind of expendable state that the job holds, or returns false. */
  boolean dropExpendableState() {
    boolean hasDropped =
        Arrays.stream(JobComponent.ExpendableState.values())
            .anyMatch(kind -> components.stream().anyMatch(component -> component.dropState(kind)));
    measureMemory();
    return hasDropped;
  }

  /** Returns whether the windows up to {@code timeMillis} are finished, and the next pane read. */
  boolean hasProcessedUntil(long timeMillis) {
    return applied.getFirstUnfinishedEndMillis() > timeMillis
        && context.host().hasReadPanes(timeMillis);
  }

  @Nullable String findAppendStallReason() {
    return context.mergeService().findAppendStallReason();
  }

  JobMemory getMemory() {
    return context.memory();
  }

  /** Returns for how long a live job's partition has not sealed a pane that is closed. */
  long getOverdueMillis() {
    return hedges.getOverdueMillis();
  }

  boolean isIdle() {
    return context.isIdle();
  }

  boolean isSealing() {
    return context.live().isSealing();
  }

  /** Returns whether a partition received no record lately, although its log holds a newer seal. */
  boolean isInputStalled() {
    return live.isInputStalled();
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

  private int runStep(IntSupplier step) {
    long startNanos = clock.getNanos();
    int workCount = step.getAsInt();
    if (measurements.recordWork(workCount == 0 ? 0 : clock.getNanos() - startNanos)) {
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
