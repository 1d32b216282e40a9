package dev.ridethrough.core.control;

import dev.ridethrough.core.log.Log;
import dev.ridethrough.core.log.LogCursor;
import dev.ridethrough.core.log.LogRecord;
import dev.ridethrough.core.log.TopicSpec;
import dev.ridethrough.core.log.Topics;
import dev.ridethrough.core.node.Agent;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.node.NodeEnvironment;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One node's access to the control topic: it creates, folds, snapshots and trims the topic. */
public final class ControlClient implements Agent {
  private static final Logger LOGGER = LoggerFactory.getLogger(ControlClient.class);
  private static final int MAX_RECORDS_PER_STEP = 256;
  private static final long RETRY_DELAY_MILLIS = 250;
  private static final long FOLD_TIMEOUT_MILLIS = 5_000;

  /** A durable record that the fold has not reached. */
  private record Waiter(long offset, long deadlineMillis, Callback<Long> callback) {}

  private final NodeEnvironment environment;
  private final ControlFold fold = new ControlFold();
  private final SnapshotWriter snapshotWriter;
  private final PriorityQueue<Waiter> waiters =
      new PriorityQueue<>(Comparator.comparingLong(Waiter::offset));
  private final RetryingCall startup;
  private List<Callback<Long>> nextBarrierCallbacks = new ArrayList<>();
  private boolean barrierInFlight;
  private @Nullable LogCursor cursor;
  private boolean ready;

  public ControlClient(NodeEnvironment environment) {
    this.environment = environment;
    snapshotWriter = new SnapshotWriter(environment, fold);
    startup = new RetryingCall(environment.clock(), RETRY_DELAY_MILLIS);
  }

  /** Returns the fold's state. It is always the same object, which {@link #doWork} updates. */
  public ClusterState getState() {
    return fold.getState();
  }

  /** Returns whether the state includes every record that was durable when this node started. */
  public boolean isReady() {
    return ready;
  }

  /**
   * Appends {@code record}, and reports its offset once this node's fold has applied it. After a
   * failure the record may still appear.
   */
  public void appendRecord(ControlRecord record, Callback<Long> callback) {
    appendToTopic(
        environment,
        record,
        Callback.of(
            offset -> {
              long nowMillis = environment.clock().getMonotonicMillis();
              waiters.add(new Waiter(offset, nowMillis + FOLD_TIMEOUT_MILLIS, callback));
            },
            callback::handleFailure));
  }

  /**
   * Completes once the state includes every record that was durable before this call. Concurrent
   * calls share one append.
   */
  public void awaitBarrier(Callback<Long> callback) {
    nextBarrierCallbacks.add(callback);
  }

  @Override
  public int doWork() {
    if (!ready && startup.isDue()) {
      continueStartup();
    }
    int workCount = foldRecords() + completeWaiters() + appendBarrier();
    if (ready && workCount > 0) {
      snapshotWriter.writeSnapshotIfDue();
    }
    return workCount;
  }

  long getNextOffset() {
    return fold.getNextOffset();
  }

  static void appendToTopic(
      NodeEnvironment environment, ControlRecord record, Callback<Long> callback) {
    environment
        .log()
        .appendRecord(
            Topics.CONTROL,
            Math.max(0, environment.clock().getEpochMillis()),
            record.encodeRecord(),
            Log.AppendMode.IMMEDIATE,
            callback);
  }

  private void continueStartup() {
    if (cursor != null) {
      awaitBarrier(startup.startAttempt(_ -> ready = true));
      return;
    }
    Log log = environment.log();
    Callback<Integer> callback =
        startup.startAttempt(
            _ -> cursor = log.openCursor(Topics.CONTROL, 0, Log.ReadClass.CONTROL));
    log.createTopics(List.of(new TopicSpec(Topics.CONTROL.topic(), 1, true)), callback);
  }

  private int foldRecords() {
    int recordCount = 0;
    while (cursor != null && recordCount < MAX_RECORDS_PER_STEP) {
      LogRecord record = cursor.pollRecord();
      if (record == null) {
        break;
      }
      fold.addRecord(record);
      recordCount++;
    }
    return recordCount;
  }

  private int completeWaiters() {
    int completedCount = 0;
    for (Waiter waiter = waiters.peek(); waiter != null; waiter = waiters.peek()) {
      if (waiter.offset() < fold.getNextOffset()) {
        waiters.remove().callback().handleSuccess(waiter.offset());
      } else if (environment.clock().getMonotonicMillis() >= waiter.deadlineMillis()) {
        String message =
            "control fold at offset=%d did not reach offset=%d within %d ms"
                .formatted(fold.getNextOffset(), waiter.offset(), FOLD_TIMEOUT_MILLIS);
        LOGGER.warn(message);
        waiters.remove().callback().handleFailure(new TimeoutException(message));
      } else {
        break;
      }
      completedCount++;
    }
    return completedCount;
  }

  private int appendBarrier() {
    if (barrierInFlight || nextBarrierCallbacks.isEmpty()) {
      return 0;
    }
    List<Callback<Long>> callbacks = nextBarrierCallbacks;
    nextBarrierCallbacks = new ArrayList<>();
    barrierInFlight = true;
    appendRecord(
        new ControlRecord.Barrier(),
        Callback.of(
            offset -> {
              barrierInFlight = false;
              callbacks.forEach(callback -> callback.handleSuccess(offset));
            },
            cause -> {
              barrierInFlight = false;
              callbacks.forEach(callback -> callback.handleFailure(cause));
            }));
    return 1;
  }
}
