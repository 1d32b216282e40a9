package dev.ridethrough.core.control;

import dev.ridethrough.core.control.ControlRecord.NodeSuspected;
import dev.ridethrough.core.control.ControlRecord.SuspicionRefuted;
import dev.ridethrough.core.node.NodeIdentity;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One watcher's view of one tenure of a member. All times are the watcher's running time, which
 * excludes its own pauses.
 */
final class Watch {
  private static final Logger LOGGER = LoggerFactory.getLogger(Watch.class);

  /** A target that joined less than this long ago may run its first handshakes on cold code. */
  private static final long COLD_TENURE_MILLIS = 15_000;

  private static final long COLD_FIRST_RESPONSE_MILLIS = 8_000;

  /** Exceeds a broker failover, during which some nodes resume reading before others. */
  private static final long MAX_APPLY_LAG_MILLIS = 5_000;

  /** How long the other watchers have to refute a single report. */
  private static final long REFUTATION_PERIOD_MILLIS = 600;

  private static final long MAX_TIMEOUT_FOR_DISCONNECT_MILLIS = 60_000;
  private static final long MIN_REPORT_DELAY_MILLIS = 100;
  private static final long MAX_REPORT_DELAY_MILLIS = 5_000;
  private static final long NEVER = Long.MAX_VALUE;

  private final NodeIdentity watcher;
  private NodeState target;
  private long timeoutMillis;
  private long lastResponseMillis;
  private boolean responded;
  private boolean disconnected;

  /** The offset that the watcher had reached at {@link #expectedSinceMillis}. */
  private long expectedOffset;

  private long expectedSinceMillis;

  /** The time since then in which the log was down, so that no node could advance. */
  private long outageMillis;

  private long suspectedSinceMillis = NEVER;
  private long reportedSinceMillis = NEVER;
  private long nextReportMillis;
  private long reportDelayMillis = MIN_REPORT_DELAY_MILLIS;

  Watch(NodeIdentity watcher, NodeState target, long tenureMillis, long nowMillis) {
    this.watcher = watcher;
    this.target = target;
    timeoutMillis =
        tenureMillis < COLD_TENURE_MILLIS
            ? COLD_FIRST_RESPONSE_MILLIS
            : FailureDetector.WORKER_TIMEOUT_MILLIS;
    lastResponseMillis = nowMillis;
    expectedSinceMillis = nowMillis;
  }

  NodeState getTarget() {
    return target;
  }

  boolean hasResponse() {
    return responded;
  }

  long getSilenceMillis(long nowMillis) {
    return nowMillis - lastResponseMillis;
  }

  void updateTarget(NodeState newTarget, long nowMillis) {
    if (newTarget.refutedOffset() != target.refutedOffset()) {
      suspectedSinceMillis = NEVER;
      reportedSinceMillis = NEVER;
    }
    target = newTarget;
    if (!target.reporters().isEmpty()) {
      suspectedSinceMillis = Math.min(suspectedSinceMillis, nowMillis);
    }
    if (target.reporters().contains(watcher)) {
      reportedSinceMillis = Math.min(reportedSinceMillis, nowMillis);
    }
  }

  void handleResponse(Heartbeat response, long appliedOffset, long nowMillis) {
    if (response.incarnation() != target.identity().incarnation()) {
      return;
    }
    responded = true;
    disconnected = false;
    lastResponseMillis = nowMillis;
    timeoutMillis = response.timeoutMillis();
    if (response.appliedOffset() >= expectedOffset) {
      expectedOffset = appliedOffset;
      expectedSinceMillis = nowMillis;
      outageMillis = 0;
      reportDelayMillis = MIN_REPORT_DELAY_MILLIS;
    }
  }

  void recordLogOutage(long durationMillis) {
    outageMillis += durationMillis;
  }

  /**
   * Only a node that expects suspensions asks for a longer timeout, and those close connections.
   */
  void handleDisconnect() {
    disconnected = timeoutMillis <= MAX_TIMEOUT_FOR_DISCONNECT_MILLIS;
  }

  /**
   * Returns the report or refutation that is due, which the caller must append.
   *
   * @param hasResumed whether the watcher has recently resumed from a long pause. Its connections
   *     have then timed out, and the target may be replacing all of its own.
   */
  @Nullable ControlRecord pollRecord(long appliedOffset, boolean hasResumed, long nowMillis) {
    String targetId = target.identity().id();
    if (!isFailing(hasResumed, nowMillis)) {
      // Only a response after the report refutes it: watchers notice a failure at different times.
      boolean refuted = Math.min(lastResponseMillis, expectedSinceMillis) > suspectedSinceMillis;
      return refuted ? new SuspicionRefuted(targetId, appliedOffset) : null;
    }
    if (reportedSinceMillis != NEVER) {
      boolean persistent = nowMillis - reportedSinceMillis >= REFUTATION_PERIOD_MILLIS;
      return persistent ? new NodeSuspected(targetId, watcher, appliedOffset, true) : null;
    }
    if (nowMillis < nextReportMillis) {
      return null;
    }
    LOGGER.info(
        "Suspecting node {}: disconnected={} silenceMillis={} applyLagMillis={} timeoutMillis={}",
        targetId,
        disconnected,
        nowMillis - lastResponseMillis,
        nowMillis - expectedSinceMillis,
        timeoutMillis);
    nextReportMillis = nowMillis + reportDelayMillis;
    reportDelayMillis = Math.min(MAX_REPORT_DELAY_MILLIS, 2 * reportDelayMillis);
    return new NodeSuspected(targetId, watcher, appliedOffset, false);
  }

  boolean isFailing(boolean hasResumed, long nowMillis) {
    long limitMillis = Math.max(timeoutMillis, hasResumed ? COLD_FIRST_RESPONSE_MILLIS : 0);
    return (disconnected && !hasResumed)
        || nowMillis - lastResponseMillis > limitMillis
        || nowMillis - expectedSinceMillis - outageMillis
            > Math.max(limitMillis, MAX_APPLY_LAG_MILLIS);
  }
}
