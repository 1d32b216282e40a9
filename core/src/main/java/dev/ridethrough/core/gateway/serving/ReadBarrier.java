package dev.ridethrough.core.gateway.serving;

import dev.ridethrough.core.log.LogPartition;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.node.Log;
import dev.ridethrough.core.node.NodeEnvironment;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Proves that a index holds every record that was durable when a request arrived: it reads the last
 * offset after the arrival, and waits until the index has applied it. Requests share attempts.
 */
final class ReadBarrier {
  static final long TIMEOUT_MILLIS = 5_000;

  /** An attempt that takes longer is not waited for, since it may be stuck at a dead leader. */
  private static final long RESEND_MILLIS = 1_000;

  private static final long FAILURE_BACKOFF_MILLIS = 100;

  /** Served by attempt number {@code firstAttempt} or a later one. */
  private record Waiter(long firstAttempt, long deadlineMillis, Callback<Long> callback) {}

  private record DurableAttempt(long attempt, long sentAtMillis) {}

  private final NodeEnvironment environment;
  private final LogPartition partition;
  private final ResultRecordCodec codec;
  private final Queue<Waiter> waiters = new ArrayDeque<>();
  private final SortedMap<Long, DurableAttempt> attemptsByOffset = new TreeMap<>();
  private final long markerIntervalMillis;
  private long nextMarkerMillis = Long.MIN_VALUE;
  private long nextAttempt;
  private long nextSendMillis = Long.MIN_VALUE;
  private long lastSendMillis;
  private long provenAtMillis;

  /** Only a barrier record expires results, so one attempt in each interval appends one. */
  ReadBarrier(
      NodeEnvironment environment,
      LogPartition partition,
      ResultRecordCodec codec,
      long markerIntervalMillis) {
    this.markerIntervalMillis = markerIntervalMillis;
    this.environment = environment;
    this.partition = partition;
    this.codec = codec;
    this.lastSendMillis = environment.clock().getMonotonicMillis();
    this.provenAtMillis = lastSendMillis;
  }

  /** Reports the index's last offset once the index is current. */
  void awaitBarrier(Callback<Long> callback) {
    long deadlineMillis = environment.clock().getMonotonicMillis() + TIMEOUT_MILLIS;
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
    while (!waiters.isEmpty() && waiters.element().deadlineMillis() <= nowMillis) {
      waiters.remove().callback().handleFailure(createStaleException());
      workCount++;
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
        ServingException.Kind.UNAVAILABLE,
        "the gateway has not caught up with the results log; retry, or use another gateway");
  }

  private void startAttempt(long nowMillis) {
    boolean isMarkerDue = nowMillis >= nextMarkerMillis;
    long attempt = nextAttempt++;
    lastSendMillis = nowMillis;
    nextSendMillis = nowMillis + RESEND_MILLIS;
    long epochMillis = environment.clock().getEpochMillis();
    Callback<Long> callback =
        Callback.of(
            offset -> {
              attemptsByOffset.put(offset, new DurableAttempt(attempt, nowMillis));
              nextMarkerMillis = isMarkerDue ? nowMillis + markerIntervalMillis : nextMarkerMillis;
              nextSendMillis = Long.MIN_VALUE;
            },
            _ ->
                nextSendMillis = Math.min(nextSendMillis, lastSendMillis + FAILURE_BACKOFF_MILLIS));
    byte[] marker = codec.encodeBarrier(epochMillis);
    if (isMarkerDue) {
      environment
          .log()
          .appendRecord(partition, epochMillis, marker, Log.AppendMode.IMMEDIATE, callback);
    } else {
      environment.log().readLastOffset(partition, epochMillis, marker, callback);
    }
  }
}
