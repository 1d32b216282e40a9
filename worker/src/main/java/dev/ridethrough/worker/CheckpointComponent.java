package dev.ridethrough.worker;

import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.node.Clock;
import dev.ridethrough.core.node.NodeIdentity;
import dev.ridethrough.worker.checkpoint.CheckpointContext;
import dev.ridethrough.worker.checkpoint.CheckpointService;
import dev.ridethrough.worker.memory.MemoryUsage;

/** The task that loads, writes and verifies a job's checkpoints. */
final class CheckpointComponent implements JobComponent {
  // The intervals at which it looks for work that no change of the job announces.
  private static final long BUSY_INTERVAL_MILLIS = 100;
  private static final long IDLE_INTERVAL_MILLIS = 1_000;

  /** Encoding takes a pass over the keys, so it waits this long for the results of a close. */
  private static final long MAX_DEFERRAL_MILLIS = 2_000;

  private final JobContext context;
  private final Clock clock;
  private final AppliedJob applied;
  private final PartitionHost host;
  private final CheckpointService service;
  private boolean isTransferring;
  private long nextReadPlanningMillis = Long.MIN_VALUE;
  private long nextWritePlanningMillis = Long.MIN_VALUE;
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
    return Math.min(nextReadPlanningMillis, nextWritePlanningMillis);
  }

  int runStep() {
    long nowMillis = clock.getMonotonicMillis();
    if ((!isTransferring && nowMillis < findDeadlineMillis()) || context.live().isSealing()) {
      return 0;
    }

    long startNanos = clock.getNanos();
    boolean wasTransferring = isTransferring;
    int workCount = isTransferring ? service.continueTransfers() : 0;
    isTransferring = service.isTransferring();
    if (wasTransferring && !isTransferring) {
      nextReadPlanningMillis = nowMillis;
      nextWritePlanningMillis = nowMillis;
    }
    if (workCount == 0) {
      workCount = planTransfers(nowMillis);
    }

    context.counters().addCheckpointTime(clock.getNanos() - startNanos);
    return workCount;
  }

  private int planTransfers(long nowMillis) {
    boolean plansReads = nowMillis >= nextReadPlanningMillis;
    boolean plansWrites = nowMillis >= nextWritePlanningMillis;
    int readCount = plansReads ? service.startReads() : 0;
    boolean hasWritten = plansWrites && startWrite(nowMillis);
    isTransferring = service.isTransferring();

    // A revision's need for a checkpoint is no event.
    boolean hasRevisions = service.isInUse() && applied.getPlan().source().allowsLateness();
    if (plansReads && readCount == 0) {
      nextReadPlanningMillis =
          nowMillis + getIntervalMillis(isTransferring || hasRevisions || service.hasReports());
    }
    if (plansWrites && !hasWritten) {
      nextWritePlanningMillis = nowMillis + getIntervalMillis(isTransferring);
    }
    return readCount + (hasWritten ? 1 : 0);
  }

  private long getIntervalMillis(boolean isBusy) {
    int factor = service.isInUse() ? 1 : context.pollingRate().getIntervalFactor();
    return isBusy ? BUSY_INTERVAL_MILLIS : factor * IDLE_INTERVAL_MILLIS;
  }

  private void applyPartitions() {
    service.setPartitions(host.getSkippedWindows().appendStates(host.listPartitions()));
    if (service.isInUse()) {
      nextReadPlanningMillis = Long.MIN_VALUE;
    }
  }

  private boolean startWrite(long nowMillis) {
    JobState job = applied.getJob();
    boolean isNearClose = job.isLive() && applied.isNearClose();
    if (applied.isUpdatePending(job)
        || (isNearClose && nowMillis - writePlannedAtMillis < MAX_DEFERRAL_MILLIS)) {
      return false;
    }

    NodeIdentity identity = context.environment().identity();
    boolean hasWritten =
        service.startWrite(
            host.listAssignedPartitions().stream()
                .filter(state -> identity.equals(job.getAssignment(state.getPartition()).primary()))
                .toList());
    // With short windows a close is always near, so all due checkpoints share one deferral.
    if (!isNearClose || !(hasWritten || service.isAtWriteLimit())) {
      writePlannedAtMillis = nowMillis;
    }
    return hasWritten;
  }
}
