package dev.ridethrough.core.control;

import dev.ridethrough.core.log.TopicSpec;
import dev.ridethrough.core.log.Topics;
import dev.ridethrough.core.node.Agent;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.node.Log;
import dev.ridethrough.core.node.NodeEnvironment;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.concurrent.TimeoutException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One node's access to the control topic: it creates, follows, snapshots and trims the topic. */
public final class ControlClient implements Agent {
  private static final Logger LOGGER = LoggerFactory.getLogger(ControlClient.class);
  private static final long RETRY_DELAY_MILLIS = 250;
  private static final long APPLY_TIMEOUT_MILLIS = 5_000;

  /** A durable record that the reader has not reached. */
  private record Waiter(long offset, long deadlineMillis, Callback<Long> callback) {}

  private final NodeEnvironment environment;
  private final ControlReader reader;
  private final PriorityQueue<Waiter> waiters =
      new PriorityQueue<>(Comparator.comparingLong(Waiter::offset));
  private final RetryingCall startup;
  private List<Callback<Long>> nextBarrierCallbacks = new ArrayList<>();
  private boolean barrierInFlight;
  private boolean topicExists;
  private boolean isLogComplete;
  private boolean hasLoggedImport;
  private boolean ready;
  private volatile long restoreId;

  public ControlClient(NodeEnvironment environment) {
    this.environment = environment;
    reader = new ControlReader(environment);
    startup = new RetryingCall(environment.clock(), RETRY_DELAY_MILLIS);
  }

  /** Returns the cluster state. It is always the same object, which {@link #doWork} updates. */
  public ClusterState getState() {
    return reader.getState();
  }

  /**
   * Returns {@link Log#getRestoreId}, which is set before the state has any record. Any thread may
   * call it.
   */
  public long getRestoreId() {
    return restoreId;
  }

  /** Returns whether the state includes every record that was durable when this node started. */
  public boolean isReady() {
    return ready;
  }

  /**
   * Appends {@code record}, and reports its offset once this node has applied it. After a failure
   * the record may still appear.
   */
  public void appendRecord(ControlRecord record, Callback<Long> callback) {
    environment
        .log()
        .appendRecord(
            Topics.CONTROL,
            Math.max(0, environment.clock().getEpochMillis()),
            record.encodeRecord(),
            Log.AppendMode.IMMEDIATE,
            deferUntilApplied(callback));
  }

  /**
   * Completes once the state includes every record that was durable before this call. Concurrent
   * calls share one request.
   */
  public void awaitBarrier(Callback<Long> callback) {
    nextBarrierCallbacks.add(callback);
  }

  @Override
  public int doWork() {
    if (!ready && startup.isDue()) {
      continueStartup();
    }
    if (restoreId != environment.log().getRestoreId()) {
      restoreId = environment.log().getRestoreId();
    }
    int workCount =
        (isLogComplete ? reader.applyRecords() : 0) + completeWaiters() + startBarrier();
    if (ready && workCount > 0) {
      reader.writeSnapshotIfDue();
    }
    return workCount;
  }

  /** Tells that no result is due, so that a failover of the reader may take over a second. */
  public void setDelayTolerant(boolean isTolerant) {
    reader.setDelayTolerant(isTolerant && waiters.isEmpty());
  }

  long getNextOffset() {
    return reader.getNextOffset();
  }

  private Callback<Long> deferUntilApplied(Callback<Long> callback) {
    return Callback.of(
        offset -> {
          long nowMillis = environment.clock().getMonotonicMillis();
          waiters.add(new Waiter(offset, nowMillis + APPLY_TIMEOUT_MILLIS, callback));
        },
        callback::handleFailure);
  }

  private void continueStartup() {
    Log log = environment.log();
    if (isLogComplete) {
      awaitBarrier(startup.startAttempt(_ -> ready = true));
    } else if (topicExists) {
      log.listTopics(startup.startAttempt(this::checkImport));
    } else {
      log.createTopics(
          List.of(new TopicSpec(Topics.CONTROL.topic(), 1, true)),
          startup.startAttempt(_ -> topicExists = true));
    }
  }

  /**
   * An import creates its topic and then looks for the control topic. A node does the reverse, so
   * at least one of the two sees the other.
   */
  private void checkImport(List<String> topics) {
    isLogComplete = !Topics.hasUnfinishedImport(topics);
    if (!isLogComplete) {
      startup.delayNextAttempt();
      if (!hasLoggedImport) {
        hasLoggedImport = true;
        LOGGER.warn(
            "This node waits for `ridethrough log import`; repeat it if it was interrupted");
      }
    }
  }

  private int completeWaiters() {
    int completedCount = 0;
    for (Waiter waiter = waiters.peek(); waiter != null; waiter = waiters.peek()) {
      if (waiter.offset() < reader.getNextOffset()) {
        waiters.remove().callback().handleSuccess(waiter.offset());
      } else if (environment.clock().getMonotonicMillis() >= waiter.deadlineMillis()) {
        String message =
            "control reader at offset=%d did not reach offset=%d within %d ms"
                .formatted(reader.getNextOffset(), waiter.offset(), APPLY_TIMEOUT_MILLIS);
        LOGGER.warn(message);
        waiters.remove().callback().handleFailure(new TimeoutException(message));
      } else {
        break;
      }
      completedCount++;
    }
    return completedCount;
  }

  private int startBarrier() {
    if (barrierInFlight || nextBarrierCallbacks.isEmpty()) {
      return 0;
    }
    List<Callback<Long>> callbacks = nextBarrierCallbacks;
    nextBarrierCallbacks = new ArrayList<>();
    barrierInFlight = true;
    Callback<Long> sharedCallback =
        Callback.of(
            offset -> {
              barrierInFlight = false;
              callbacks.forEach(callback -> callback.handleSuccess(offset));
            },
            cause -> {
              barrierInFlight = false;
              callbacks.forEach(callback -> callback.handleFailure(cause));
            });
    ControlRecord marker = new ControlRecord.Barrier();
    if (ready) {
      long epochMillis = Math.max(0, environment.clock().getEpochMillis());
      environment
          .log()
          .readLastOffset(
              Topics.CONTROL,
              epochMillis,
              marker.encodeRecord(),
              deferUntilApplied(sharedCallback));
    } else {
      // The topic may be empty.
      appendRecord(marker, sharedCallback);
    }
    return 1;
  }
}
