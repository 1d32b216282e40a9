package dev.ridethrough.core.cluster;

import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Decides at which ticks the fold rebalances. Its clock is the sum of the forward steps of the
 * append time, so a broker whose clock jumps back does not stop it.
 */
final class RebalanceSchedule {
  /** Nodes that start together are placed together if their joins are this close. */
  private static final long QUIET_PERIOD_MILLIS = 600;

  private static final long MAX_POSTPONEMENT_MILLIS = 3_000;

  /** How long after a failure the other workers of the same rack are expected to fail. */
  private static final long RACK_FAILURE_MILLIS = 3_000;

  /** No work is placed while the workers are fewer than their expected count divided by this. */
  private static final int MAX_OVERLOAD_FACTOR = 4;

  /** After this long without a join or a departure, the present workers are the expected ones. */
  private static final long WORKER_RETURN_TIMEOUT_MILLIS = 30_000;

  /** The stored form. The earliest snapshots lack {@code expectedWorkerCount}. */
  record Snapshot(
      long appendTimeMillis,
      long nowMillis,
      boolean pending,
      long pendingSinceMillis,
      long lastChangeMillis,
      Map<String, Long> rackFailureMillis,
      @Nullable Integer expectedWorkerCount) {}

  private final Map<String, Long> rackFailureMillis = new TreeMap<>();
  private long appendTimeMillis;
  private long nowMillis;
  private boolean pending;
  private long pendingSinceMillis;
  private long lastChangeMillis;
  private int expectedWorkerCount;

  void advanceClock(long newAppendTimeMillis) {
    nowMillis += Math.max(0, newAppendTimeMillis - appendTimeMillis);
    appendTimeMillis = newAppendTimeMillis;
    rackFailureMillis.values().removeIf(millis -> nowMillis - millis >= RACK_FAILURE_MILLIS);
  }

  void requestRebalance() {
    if (!pending) {
      pending = true;
      pendingSinceMillis = nowMillis;
    }
  }

  void recordMembershipChange() {
    lastChangeMillis = nowMillis;
    requestRebalance();
  }

  void recordWorkerCount(int workerCount) {
    boolean stable =
        workerCount > 0 && nowMillis - lastChangeMillis >= WORKER_RETURN_TIMEOUT_MILLIS;
    if (stable && isAwaitingWorkers(workerCount)) {
      requestRebalance();
    }
    expectedWorkerCount = stable ? workerCount : Math.max(expectedWorkerCount, workerCount);
  }

  /** The first workers to return from an outage would run out of memory with everyone's work. */
  boolean isAwaitingWorkers(int workerCount) {
    return workerCount * MAX_OVERLOAD_FACTOR < expectedWorkerCount;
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
        expectedWorkerCount);
  }

  void restoreSnapshot(Snapshot snapshot) {
    appendTimeMillis = snapshot.appendTimeMillis();
    nowMillis = snapshot.nowMillis();
    pending = snapshot.pending();
    pendingSinceMillis = snapshot.pendingSinceMillis();
    lastChangeMillis = snapshot.lastChangeMillis();
    expectedWorkerCount = Objects.requireNonNullElse(snapshot.expectedWorkerCount(), 0);
    rackFailureMillis.clear();
    rackFailureMillis.putAll(snapshot.rackFailureMillis());
  }
}
