package dev.ridethrough.worker;

import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.node.Clock;
import dev.ridethrough.core.node.NodeIdentity;
import dev.ridethrough.worker.checkpoint.CheckpointContext;
import dev.ridethrough.worker.checkpoint.CheckpointService;
import dev.ridethrough.worker.memory.MemoryUsage;

/** The task that loads, writes and verifies a job's checkpoints. */
final class CheckpointComponent implements JobComponent {
  private static final long PLANNING_INTERVAL_MILLIS = 100;

  /** Applies until the job's first checkpoint, which most jobs never need. */
  private static final long IDLE_PLANNING_INTERVAL_MILLIS = 1_000;

  /** Encoding takes a pass over the keys, so it waits this long for the results of a close. */
  private static final long MAX_DEFERRAL_MILLIS = 2_000;

  private final JobContext context;
  private final Clock clock;
  private final AppliedJob applied;
  private final PartitionHost host;
  private final CheckpointService service;
  private long nextPlanningMillis = Long.MIN_VALUE;
  private long writePlannedAtMillis;

  CheckpointComponent(JobContext context, CheckpointContext checkpoints) {
    this.context = context;
    clock = context.environment().clock();
    applied = context.applied();
    host = context.host();
    service = new CheckpointService(checkpoints, applied.getJob());
    writePlannedAtMillis = clock.getMonotonicMillis();
    host.setPartitionListener(this::applyPartitions);
  }

  @Override
  public void handleJobChange() {
    service.applyJobChange();
    applyPartitions();
  }

  @Override
  public void addMemoryUsage(MemoryUsage usage) {
    usage.addState(service.getRetainedBytes());
  }

  @Override
  public void close() {
    service.close();
  }

  /** Returns the monotonic time before which {@link #runStep} has work only after an event. */
  long findDeadlineMillis() {
    return nextPlanningMillis;
  }

  int runStep() {
    boolean isTransferring = service.isTransferring();
    long nowMillis = clock.getMonotonicMillis();
    if ((!isTransferring && nowMillis < nextPlanningMillis) || context.live().isSealing()) {
      return 0;
    }

    long startNanos = clock.getNanos();
    int workCount = isTransferring ? service.continueTransfers() : 0;
    if (workCount == 0 && nowMillis >= nextPlanningMillis) {
      workCount = service.startReads() + (startWrite(nowMillis) ? 1 : 0);
      nextPlanningMillis =
          nowMillis
              + (service.isInUse() ? PLANNING_INTERVAL_MILLIS : IDLE_PLANNING_INTERVAL_MILLIS);
    }
    if (workCount > 0) {
      nextPlanningMillis = nowMillis;
    }

    context.counters().addCheckpointTime(clock.getNanos() - startNanos);
    return workCount;
  }

  private void applyPartitions() {
    service.setPartitions(host.getSkippedWindows().appendStates(host.listPartitions()));
  }

  private boolean startWrite(long nowMillis) {
    JobState job = applied.getJob();
    if (applied.isUpdatePending(job)
        || (job.isLive()
            && applied.isNearClose()
            && nowMillis - writePlannedAtMillis < MAX_DEFERRAL_MILLIS)) {
      return false;
    }

    writePlannedAtMillis = nowMillis;
    NodeIdentity identity = context.environment().identity();
    return service.startWrite(
        host.listAssignedPartitions().stream()
            .filter(state -> identity.equals(job.getAssignment(state.getPartition()).primary()))
            .toList());
  }
}
