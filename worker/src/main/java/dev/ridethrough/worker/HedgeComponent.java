package dev.ridethrough.worker;

import dev.ridethrough.core.control.PeerMonitor;
import dev.ridethrough.core.node.Clock;
import dev.ridethrough.worker.backup.BackupScheduler;
import dev.ridethrough.worker.backup.StandbyStore;
import dev.ridethrough.worker.backup.WorkerSpeed;
import java.util.Set;

/**
 * Runs the hedges that {@link HedgePolicy} selects, and measures how late this worker's own seals
 * are.
 */
final class HedgeComponent implements JobComponent {
  private static final long HEDGE_INTERVAL_MILLIS = 5;
  private static final long IDLE_HEDGE_INTERVAL_MILLIS = 90;
  private static final long MAX_HEDGE_LEAD_MILLIS = 2_500;

  /** A takeover of a whole pane takes up to this multiple of the aggregation of its own pane. */
  private static final int TAKEOVER_COST_FACTOR = 4;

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
  private final WorkerSpeed speed;
  private long nextHedgeMillis = Long.MIN_VALUE;
  private long onTimeAtMillis;
  private long overdueMillis;
  private long sealMillis;

  HedgeComponent(JobContext context, ReplayComponent replay, WorkerContext worker) {
    scheduler = worker.scheduler();
    clock = context.environment().clock();
    applied = context.applied();
    counters = context.counters();
    standbyStore = context.standbyStore();
    host = context.host();
    this.replay = replay;
    peers = worker.peerMonitor();
    speed = context.speed();
    backups = context.backups();
    hedges =
        new HedgePolicy(
            context.environment(), worker.controlClient().getState(), peers, context.speed());
    onTimeAtMillis = clock.getMonotonicMillis();
  }

  @Override
  public boolean dropState(ExpendableState kind) {
    return kind == ExpendableState.HEDGES && dropHedges();
  }

  void runTimer(long nowMillis) {
    if (nowMillis >= nextHedgeMillis) {
      boolean isUrgent = applied.isNearClose() || needsEarlyHedge();
      nextHedgeMillis = nowMillis + (isUrgent ? HEDGE_INTERVAL_MILLIS : IDLE_HEDGE_INTERVAL_MILLIS);
      updateHedges(nowMillis, isUrgent);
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

  private void updateHedges(long nowMillis, boolean isUrgent) {
    boolean isOverdue = applied.getJob().isLive() && host.isAnyPrimaryUnsealed(applied.getJob());
    onTimeAtMillis = isOverdue ? onTimeAtMillis : nowMillis;
    overdueMillis = nowMillis - onTimeAtMillis;
    sealMillis = isOverdue ? overdueMillis : applied.isNearClose() ? sealMillis : 0;
    // Many jobs close one after another, so a primary that is late for one is often just busy with
    // others, and hedging them all would take this worker longer than waiting.
    boolean isEager = isUrgent && !scheduler.hasManyTasks();
    replay.recordHedges();
    counters.addHedges(
        host.setHedgedPartitions(
            applied.getJob(),
            host.getPassPolicy().isSequential()
                ? Set.of()
                : hedges.selectPartitions(applied.getJob(), isEager, isOverdue, sealMillis)));
  }

  /**
   * Returns whether a takeover that starts now may last until the next window's end. Without a
   * backup of the open pane, as beside a self-contained backup, it reads that whole pane.
   */
  private boolean needsEarlyHedge() {
    long leadMillis = applied.getFirstUnfinishedEndMillis() - clock.getEpochMillis();
    double ownPaneMillis = speed.getLiveUtilization() * applied.getPlan().paneMillis();
    return applied.getJob().isLive()
        && leadMillis <= MAX_HEDGE_LEAD_MILLIS
        && (leadMillis <= TAKEOVER_COST_FACTOR * ownPaneMillis
            || standbyStore.holdsSelfContainedBackup());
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
