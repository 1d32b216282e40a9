package dev.ridethrough.worker;

import dev.ridethrough.core.node.Clock;
import dev.ridethrough.worker.backup.BackupMessage;
import dev.ridethrough.worker.backup.BackupScheduler;
import dev.ridethrough.worker.backup.StandbyStore;
import dev.ridethrough.worker.backup.TakeoverWarmUp;
import dev.ridethrough.worker.backup.policy.BackupPolicy;
import dev.ridethrough.worker.memory.JobMemory;
import dev.ridethrough.worker.memory.MemoryUsage;
import java.util.ArrayDeque;
import java.util.Deque;

/** A job's backups and standby copies on this worker, and the task that decodes the copies. */
final class BackupComponent implements JobComponent {
  private static final int MAX_DEFERRED_BACKUP_COUNT = 64;

  /** Standby copies are decoded only while this share of the memory pool is free. */
  private static final double MIN_FREE_SHARE_FOR_DECODING = 0.3;

  private final JobContext context;
  private final Clock clock;
  private final AppliedJob applied;
  private final JobMemory memory;
  private final WorkCounters counters;
  private final StandbyStore standbyStore;
  private final BackupScheduler backups;
  private final PartitionHost host;
  private final BackupPolicy policy;
  private final TakeoverWarmUp warmUp;

  /** The backups of primaries that have applied an update before this worker. */
  private final Deque<Runnable> deferredBackups = new ArrayDeque<>();

  private int protectedCount;

  BackupComponent(JobContext context) {
    this.context = context;
    clock = context.environment().clock();
    applied = context.applied();
    memory = context.memory();
    counters = context.counters();
    standbyStore = context.standbyStore();
    backups = context.backups();
    host = context.host();
    policy = BackupPolicy.fromPlan(applied.getPlan());
    warmUp =
        new TakeoverWarmUp(
            clock, standbyStore, memory, context.mergeService().getEarlyTree()::isRootOrAlternate);
  }

  @Override
  public void applyRunningOperators() {
    backups.applyPlan(applied.getJob(), applied.getFinished().listRunningOperators());
  }

  @Override
  public void handleJobChange() {
    standbyStore.handleJobChange(applied.getJob(), applied.getFinished().endsByOperator());
    backups.handleJobChange(applied.getJob(), applied.getFinished());
  }

  @Override
  public void runMaintenance() {
    backups.setIntervalFactor(context.pollingRate().getIntervalFactor());
    setProtectedCount(backups.countProtectedPartitions());
  }

  @Override
  public void close() {
    setProtectedCount(0);
  }

  private void setProtectedCount(int count) {
    counters.addProtectedPartitions(count - protectedCount);
    protectedCount = count;
  }

  @Override
  public void addMemoryUsage(MemoryUsage usage) {
    usage.addState(standbyStore.getRetainedBytes());
  }

  @Override
  public boolean dropState(ExpendableState kind) {
    return switch (kind) {
      case DECODED_STANDBY_KEYS -> standbyStore.dropDecodedKeys();
      case STANDBY_COPIES -> standbyStore.dropCopies();
      default -> false;
    };
  }

  void handleMessage(String senderAddress, BackupMessage message) {
    if (message.planVersion() > applied.getPlan().getVersion()) {
      // After a dropped message, the standby asks for a new session.
      if (deferredBackups.size() < MAX_DEFERRED_BACKUP_COUNT) {
        deferredBackups.add(() -> handleMessage(senderAddress, message));
      }
      return;
    }
    if (!message.fromStandby()) {
      standbyStore.handleEntries(senderAddress, message);
    }
    backups.handleMessage(applied.getJob(), senderAddress, message);
  }

  /** Must be called once all components have applied an update. */
  void handleDeferredMessages() {
    for (int count = deferredBackups.size(); count > 0; count--) {
      deferredBackups.removeFirst().run();
    }
  }

  /** A full backup replaces all keys at every interval, so they are decoded only for a restore. */
  int runStep() {
    long minFreeBytes =
        (long) (MIN_FREE_SHARE_FOR_DECODING * context.environment().memory().getCapacityBytes());
    if (!applied.getJob().isLive()
        || policy.resendsKeys()
        || (host.hasHedges() && applied.isNearClose())
        || !memory.hasRoom(minFreeBytes)) {
      return 0;
    }
    long startNanos = clock.getNanos();
    if (!standbyStore.decodeKeys(applied.getJob().getPlan(), host::isRunning)
        && !(context.isIdle()
            && warmUp.warmUpTakeover(applied.getJob().getPlan(), applied.listOperators()))) {
      return 0;
    }
    counters.addBackupCost(0, clock.getNanos() - startNanos);
    return 1;
  }
}
