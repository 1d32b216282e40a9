package dev.ridethrough.gateway.serving;

import dev.ridethrough.core.log.LogPartition;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.node.Log;
import dev.ridethrough.core.node.NodeEnvironment;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.result.codec.ResultRecordCodec;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;

/**
 * Proves that a index holds every record that was durable when a request arrived: it reads the last
 * offset after the arrival, and waits until the index has applied it. Requests share attempts.
 */
final class ReadBarrier {
  static final long TIMEOUT_MILLIS = 5_000;

  /** An attempt that takes longer is not waited for, since it may be stuck at a dead leader. */
  private static final long RESEND_MILLIS = 1_000;

  private static final long FAILURE_BACKOFF_MILLIS = 100;

  /** How often reads expire old results within one retention period. */
  private static final int EXPIRIES_PER_RETENTION = 100;

  private static final long MAX_MARKER_INTERVAL_MILLIS = 60_000;

  /** Served by attempt number {@code firstAttempt} or a later one. */
  private record Waiter(long firstAttempt, long deadlineMillis, Callback<Long> callback) {}

  private record DurableAttempt(long attempt, long sentAtMillis) {}

  private final NodeEnvironment environment;
  private final LogPartition partition;
  private final ToLongFunction<String> sinkTimeByTopic;

  private final Queue<Waiter> waiters = new ArrayDeque<>();
  private final SortedMap<Long, DurableAttempt> attemptsByOffset = new TreeMap<>();
  private JobPlan plan;
  private int markedPlanVersion;
  private long nextMarkerMillis = Long.MIN_VALUE;
  private long nextAttempt;
  private long nextSendMillis = Long.MIN_VALUE;
  private long lastSendMillis;
  private long provenAtMillis;

  /** At most the earliest deadline of {@code waiters}, which are not ordered by deadline. */
  private long nextExpiryMillis = Long.MAX_VALUE;

  /** Only a barrier record expires results, so one attempt in each interval appends one. */
  ReadBarrier(
      NodeEnvironment environment,
      LogPartition partition,
      JobPlan plan,
      ToLongFunction<String> sinkTimeByTopic) {
    this.sinkTimeByTopic = sinkTimeByTopic;
    this.environment = environment;
    this.partition = partition;
    this.plan = plan;
    this.lastSendMillis = environment.clock().getMonotonicMillis();
    this.provenAtMillis = lastSendMillis;
  }

  /** Makes the next attempt append a barrier record, which carries the plan's retention. */
  void applyPlan(JobPlan updatedPlan) {
    plan = updatedPlan;
  }

  /** Reports the index's last offset once the index is current. */
  void awaitBarrier(Callback<Long> callback) {
    awaitBarrier(TIMEOUT_MILLIS, callback);
  }

  void awaitBarrier(long timeoutMillis, Callback<Long> callback) {
    long deadlineMillis = environment.clock().getMonotonicMillis() + timeoutMillis;
    nextExpiryMillis = Math.min(nextExpiryMillis, deadlineMillis);
    waiters.add(new Waiter(nextAttempt, deadlineMillis, callback));
  }

  /** Returns the age of the latest moment as of which the index is known to be current. */
  long getStalenessMillis() {
    return environment.clock().getMonotonicMillis() - provenAtMillis;
  }

  /** Also starts an attempt without a request, {@code idleIntervalMillis} after the last one. */
  int doWork(long nextAppliedOffset, long idleIntervalMillis) {
    long nowMillis = environment.clock().getMonotonicMillis();
    int workCount = 0;
    while (!attemptsByOffset.isEmpty() && attemptsByOffset.firstKey() < nextAppliedOffset) {
      DurableAttempt passed = attemptsByOffset.pollFirstEntry().getValue();
      provenAtMillis = Math.max(provenAtMillis, passed.sentAtMillis());
      while (!waiters.isEmpty() && waiters.element().firstAttempt() <= passed.attempt()) {
        waiters.remove().callback().handleSuccess(nextAppliedOffset - 1);
        workCount++;
      }
    }
    if (nextExpiryMillis <= nowMillis) {
      workCount += failExpiredWaiters(nowMillis);
    }
    if ((!waiters.isEmpty() || nowMillis - lastSendMillis >= idleIntervalMillis)
        && nowMillis >= nextSendMillis
        && attemptsByOffset.isEmpty()) {
      startAttempt(nowMillis);
      workCount++;
    }
    return workCount;
  }

  void failWaiters(Exception cause) {
    while (!waiters.isEmpty()) {
      waiters.remove().callback().handleFailure(cause);
    }
  }

  static ServingException createStaleException() {
    return new ServingException(
        ErrorCode.UNAVAILABLE,
        "the gateway has not caught up with the results log; retry, or use another gateway");
  }

  private int failExpiredWaiters(long nowMillis) {
    Predicate<Waiter> isExpired = waiter -> waiter.deadlineMillis() <= nowMillis;
    List<Waiter> expiredWaiters = waiters.stream().filter(isExpired).toList();
    waiters.removeIf(isExpired);
    nextExpiryMillis =
        waiters.stream().mapToLong(Waiter::deadlineMillis).min().orElse(Long.MAX_VALUE);
    expiredWaiters.forEach(waiter -> waiter.callback().handleFailure(createStaleException()));
    return expiredWaiters.size();
  }

  private void startAttempt(long nowMillis) {
    int planVersion = plan.getVersion();
    boolean isMarkerDue = nowMillis >= nextMarkerMillis || markedPlanVersion < planVersion;
    long markerIntervalMillis =
        Math.min(MAX_MARKER_INTERVAL_MILLIS, plan.resultRetentionMillis() / EXPIRIES_PER_RETENTION);
    long attempt = nextAttempt++;
    lastSendMillis = nowMillis;
    nextSendMillis = nowMillis + RESEND_MILLIS;
    long epochMillis = environment.clock().getEpochMillis();
    Callback<Long> callback =
        Callback.of(
            offset -> {
              attemptsByOffset.put(offset, new DurableAttempt(attempt, nowMillis));
              nextMarkerMillis = isMarkerDue ? nowMillis + markerIntervalMillis : nextMarkerMillis;
              markedPlanVersion = Math.max(markedPlanVersion, planVersion);
              nextSendMillis = Long.MIN_VALUE;
            },
            _ ->
                nextSendMillis = Math.min(nextSendMillis, lastSendMillis + FAILURE_BACKOFF_MILLIS));
    ResultRecordCodec codec = new ResultRecordCodec(plan);
    byte[] marker =
        plan.resultSink() == null
            ? codec.encodeBarrier(epochMillis)
            : codec.encodeSinkBarrier(
                plan.resultSink().listTopics().stream()
                    .mapToLong(sinkTimeByTopic)
                    .min()
                    .orElseThrow(),
                epochMillis);
    if (isMarkerDue) {
      environment
          .log()
          .appendRecord(partition, epochMillis, marker, Log.AppendMode.IMMEDIATE, callback);
    } else {
      environment.log().readLastOffset(partition, epochMillis, marker, callback);
    }
  }
}
