package dev.ridethrough.core.control;

import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Decides at which ticks the state machine rebalances. Its clock is the sum of the forward steps of
 * the append time, so a broker whose clock jumps back does not stop it.
 */
final class RebalanceSchedule {
  /** Nodes that start together are placed together if their joins are this close. */
  private static final long QUIET_PERIOD_MILLIS = 600;

  private static final long MAX_POSTPONEMENT_MILLIS = 3_000;

  /** How long after a failure the other workers of the same rack are expected to fail. */
  private static final long RACK_FAILURE_MILLIS = 3_000;

  /** Failures in this many racks are an outage, in which dead workers may still be members. */
  private static final int MIN_OUTAGE_RACK_COUNT = 4;

  /** The stored form. The earliest snapshots lack {@code workerReturn}. */
  record Snapshot(
      long appendTimeMillis,
      long nowMillis,
      boolean pending,
      long pendingSinceMillis,
      long lastChangeMillis,
      Map<String, Long> rackFailureMillis,
      @Nullable WorkerReturn workerReturn) {}

  private final Map<String, Long> rackFailureMillis = new TreeMap<>();
  private long appendTimeMillis;
  private long nowMillis;
  private boolean pending;
  private long pendingSinceMillis;
  private long lastChangeMillis;
  private WorkerReturn workerReturn = WorkerReturn.NONE;

  void advanceClock(long newAppendTimeMillis) {
    nowMillis += Math.max(0, newAppendTimeMillis - appendTimeMillis);
    appendTimeMillis = newAppendTimeMillis;
    rackFailureMillis.values().removeIf(millis -> nowMillis - millis >= RACK_FAILURE_MILLIS);
  }

  long getAppendTimeMillis() {
    return appendTimeMillis;
  }

  void requestRebalance() {
    if (!pending) {
      pending = true;
      pendingSinceMillis = nowMillis;
    }
  }

  void recordMembershipChange(int workerCount) {
    lastChangeMillis = nowMillis;
    recordWorkerCount(workerCount);
    requestRebalance();
  }

  void recordWorkerCount(int workerCount) {
    boolean wasAwaitingWorkers = isAwaitingWorkers();
    workerReturn =
        rackFailureMillis.size() >= MIN_OUTAGE_RACK_COUNT
            ? workerReturn.startOutage(nowMillis)
            : workerReturn.applyWorkerCount(workerCount, nowMillis - lastChangeMillis, nowMillis);
    if (wasAwaitingWorkers && !isAwaitingWorkers()) {
      requestRebalance();
    }
  }

  boolean isAwaitingWorkers() {
    return workerReturn.isAwaitingWorkers();
  }

  void recordFailure(String rack) {
    rackFailureMillis.put(rack, nowMillis);
  }

  boolean isRackFailing(String rack) {
    return rackFailureMillis.containsKey(rack);
  }

  boolean isAnyRackFailing() {
    return !rackFailureMillis.isEmpty();
  }

  boolean isPending() {
    return pending;
  }

  /** Returns whether a rebalance is due, and if so clears the request. */
  boolean pollRebalance() {
    boolean due =
        pending
            && (nowMillis - lastChangeMillis >= QUIET_PERIOD_MILLIS
                || nowMillis - pendingSinceMillis >= MAX_POSTPONEMENT_MILLIS);
    pending &= !due;
    return due;
  }

  Snapshot createSnapshot() {
    return new Snapshot(
        appendTimeMillis,
        nowMillis,
        pending,
        pendingSinceMillis,
        lastChangeMillis,
        new TreeMap<>(rackFailureMillis),
        workerReturn);
  }

  void restoreSnapshot(Snapshot snapshot) {
    appendTimeMillis = snapshot.appendTimeMillis();
    nowMillis = snapshot.nowMillis();
    pending = snapshot.pending();
    pendingSinceMillis = snapshot.pendingSinceMillis();
    lastChangeMillis = snapshot.lastChangeMillis();
    workerReturn = Objects.requireNonNullElse(snapshot.workerReturn(), WorkerReturn.NONE);
    rackFailureMillis.clear();
    rackFailureMillis.putAll(snapshot.rackFailureMillis());
  }
}
