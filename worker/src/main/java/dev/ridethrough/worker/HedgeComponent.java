package dev.ridethrough.worker;

import dev.ridethrough.core.control.PeerMonitor;
import dev.ridethrough.core.node.Clock;
import dev.ridethrough.worker.backup.BackupScheduler;
import dev.ridethrough.worker.backup.StandbyStore;

/**
 * Runs the hedges that {@link HedgePolicy} selects, and measures how late this worker's own seals
 * are.
 */
final class HedgeComponent implements JobComponent {
  private static final long HEDGE_INTERVAL_MILLIS = 5;
  private static final long IDLE_HEDGE_INTERVAL_MILLIS = 90;
  private static final long EARLY_HEDGE_LEAD_MILLIS = 2_000;

  private final Clock clock;
  private final AppliedJob applied;
  private final WorkCounters counters;
  private final StandbyStore standbyStore;
  private final PartitionHost host;
  private final ReplayComponent replay;
  private final HedgePolicy hedges;
  private final WorkScheduler scheduler;
  private final BackupScheduler backups;
  private final PeerMonitor peers;
  private long nextHedgeMillis = Long.MIN_VALUE;
  private long onTimeAtMillis;
  private long overdueMillis;
  private long sealMillis;

  HedgeComponent(
      JobContext context, ReplayComponent replay, PeerMonitor peers, WorkScheduler scheduler) {
    this.scheduler = scheduler;
    clock = context.environment().clock();
    applied = context.applied();
    counters = context.counters();
    standbyStore = context.standbyStore();
    host = context.host();
    this.replay = replay;
    this.peers = peers;
    backups = context.backups();
    hedges = new HedgePolicy(context.environment(), peers, context.speed());
    onTimeAtMillis = clock.getMonotonicMillis();
  }

  @Override
  public boolean dropState(ExpendableState kind) {
    return kind == ExpendableState.HEDGES && dropHedges();
  }

  void runTimer(long nowMillis) {
    if (nowMillis >= nextHedgeMillis) {
      nextHedgeMillis =
          nowMillis + (applied.isNearClose() ? HEDGE_INTERVAL_MILLIS : IDLE_HEDGE_INTERVAL_MILLIS);
      updateHedges(nowMillis);
    }
  }

  @Override
  public void runMaintenance() {
    if (applied.getJob().isLive()) {
      backups.probePeers(applied.getJob(), peers);
    }
  }

  long getOverdueMillis() {
    return overdueMillis;
  }

  private void updateHedges(long nowMillis) {
    boolean isOverdue = applied.getJob().isLive() && host.isAnyPrimaryUnsealed(applied.getJob());
    onTimeAtMillis = isOverdue ? onTimeAtMillis : nowMillis;
    overdueMillis = nowMillis - onTimeAtMillis;
    sealMillis = isOverdue ? overdueMillis : applied.isNearClose() ? sealMillis : 0;
    // Many jobs close one after another, so a primary that is late for one is often just busy with
    // others, and hedging them all would take this worker longer than waiting.
    boolean isEager = (applied.isNearClose() || needsEarlyHedge()) && !scheduler.hasManyTasks();
    replay.recordHedges();
    counters.addHedges(
        host.setHedgedPartitions(
            applied.getJob(),
            hedges.selectPartitions(applied.getJob(), isEager, isOverdue, sealMillis)));
  }

  /** A takeover from a self-contained backup reads a whole pane, so it must start sooner. */
  private boolean needsEarlyHedge() {
    return clock.getEpochMillis() + EARLY_HEDGE_LEAD_MILLIS >= applied.getFirstUnfinishedEndMillis()
        && standbyStore.holdsSelfContainedBackup();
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
}
