package dev.ridethrough.simulator;

import dev.ridethrough.core.control.ControlRecord;
import dev.ridethrough.core.log.InputPosition;
import dev.ridethrough.core.log.LogCursor;
import dev.ridethrough.core.log.LogPartition;
import dev.ridethrough.core.log.TopicSpec;
import dev.ridethrough.core.log.Topics;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.node.Log;
import dev.ridethrough.core.node.Log.AppendMode;
import dev.ridethrough.core.node.Log.OffsetRange;
import dev.ridethrough.core.node.Log.ReadClass;
import dev.ridethrough.core.node.NodeIdentity;
import java.io.IOException;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One process's client of the {@link SimulatedBroker}. It does all that {@link Log} permits. */
public final class SimulatedLog implements Log {
  private static final long REQUEST_TIMEOUT_MICROS = 5_000_000;
  private static final long RETRY_DELAY_MILLIS = 100;
  private static final long MAX_LINGER_MICROS = 20_000;

  private final Scheduler scheduler;
  private final SimulatedBroker broker;
  private final SimulatedProcess<?> process;
  private final Set<ReadClass> blockedReadClasses = EnumSet.noneOf(ReadClass.class);
  private Set<LogPartition> blockedReadPartitions = Set.of();
  private Predicate<LogPartition> isUnreachable = _ -> false;
  private @Nullable Predicate<ControlRecord> dropsControlRecord;
  private boolean requestsBlocked;
  private boolean hidesInputTrims;
  private boolean hasDeposedInputLeader;

  SimulatedLog(Scheduler scheduler, SimulatedBroker broker, SimulatedProcess<?> process) {
    this.scheduler = scheduler;
    this.broker = broker;
    this.process = process;
  }

  /** Makes appends and all other requests time out. Cursors are not affected. */
  public void setRequestsBlocked(boolean blocked) {
    requestsBlocked = blocked;
  }

  /** Makes the requests for exactly the matching partitions time out. */
  public void setBlockedRequestPartitions(Predicate<LogPartition> isBlocked) {
    isUnreachable = isBlocked;
  }

  /** Stalls the cursors of exactly these classes. */
  public void setBlockedReads(Set<ReadClass> readClasses) {
    blockedReadClasses.clear();
    blockedReadClasses.addAll(readClasses);
  }

  /** Stalls the cursors of exactly these partitions, in addition to those of blocked classes. */
  public void setBlockedReadPartitions(Set<LogPartition> partitions) {
    blockedReadPartitions = Set.copyOf(partitions);
  }

  /** Drops the appends of matching control records, without a response. */
  public void setDroppedControlRecords(Predicate<ControlRecord> isDropped) {
    dropsControlRecord = isDropped;
  }

  @Override
  public void appendRecord(
      LogPartition partition,
      long timestampMillis,
      byte[] value,
      AppendMode mode,
      Callback<Long> callback) {
    if (value.length > MAX_RECORD_BYTES || timestampMillis < 0) {
      throw new IllegalArgumentException(
          "record has length=%d and timestampMillis=%d".formatted(value.length, timestampMillis));
    }
    broker.reportRequest(partition, value);
    if (dropsControlRecord != null
        && partition.equals(Topics.CONTROL)
        && dropsControlRecord.test(ControlRecord.decodeRecord(value))) {
      return;
    }
    Supplier<@Nullable Long> append =
        () -> {
          if (broker.drawPartialAppend(partition)) {
            broker.appendToSomeReplicas(partition, timestampMillis, value);
            return null;
          }
          return broker.appendRecord(partition, timestampMillis, value);
        };
    long lingerMicros =
        mode == AppendMode.BATCHED ? scheduler.getRandom().nextLong(MAX_LINGER_MICROS) : 0;
    new Request<>(partition, append, callback).sendRequest(lingerMicros);
    if (scheduler.drawBoolean(broker.getConditions().duplicateProbability())) {
      new Request<>(partition, append, Callback.ignoreOutcome()).sendRequest(lingerMicros);
    }
  }

  @Override
  public LogCursor openCursor(LogPartition partition, long offset, ReadClass readClass) {
    return openReplicaCursor(partition, StoredPartition.LEADER_INDEX, offset, readClass);
  }

  @Override
  public LogCursor openInputCursor(
      LogPartition partition, InputPosition start, ReadClass readClass, int attempt) {
    int replicaIndex = (StoredPartition.LEADER_INDEX + attempt) % StoredPartition.REPLICA_COUNT;
    return openReplicaCursor(partition, replicaIndex, start.offset(), readClass);
  }

  @Override
  public LogCursor openTimestampCursor(LogPartition partition, long timestampMillis, int attempt) {
    return new SimulatedTimestampCursor(
        scheduler,
        broker,
        process,
        partition,
        attempt % StoredPartition.REPLICA_COUNT,
        timestampMillis);
  }

  private LogCursor openReplicaCursor(
      LogPartition partition, int replicaIndex, long offset, ReadClass readClass) {

    return new SimulatedCursor(
        scheduler,
        broker,
        process,
        partition,
        replicaIndex,
        offset,
        () -> isReadBlocked(partition, readClass));
  }

  boolean isReadBlocked(LogPartition partition, ReadClass readClass) {
    boolean replaysInput =
        readClass == ReadClass.REPLAY && process.getIdentity().role() == NodeIdentity.Role.WORKER;
    return blockedReadClasses.contains(readClass)
        || blockedReadPartitions.contains(partition)
        || (replaysInput && broker.isReplayBlocked());
  }

  /**
   * Returns whether requests for {@code partition} are blocked, and if so lets {@code callback}
   * time out.
   */
  <T> boolean failIfBlocked(LogPartition partition, Callback<T> callback) {
    boolean isBlocked = isRequestBlocked(partition);
    if (isBlocked) {
      new Request<>(partition, () -> null, callback).sendRequest(0);
    }
    return isBlocked;
  }

  private boolean isRequestBlocked(LogPartition partition) {
    return requestsBlocked || isUnreachable.test(partition);
  }

  /** Makes the offset ranges of input start at 0, as on a deposed leader that missed the trims. */
  public void setHidesInputTrims(boolean hides) {
    hidesInputTrims = hides;
  }

  /** Makes the offset ranges of input omit all trims and all records but the first. */
  public void setDeposedInputLeader(boolean isDeposed) {
    hasDeposedInputLeader = isDeposed;
  }

  @Override
  public void getOffsetRange(LogPartition partition, Callback<OffsetRange> callback) {
    callPartition(
        partition,
        stored -> {
          if (hasDeposedInputLeader && SimulatedBroker.isInputPartition(partition)) {
            return new OffsetRange(0, 1);
          }
          OffsetRange range =
              broker.drawStaleRead() ? drawStaleRange(stored) : stored.getOffsetRange();
          return hidesInputTrims && Topics.isInputTopic(partition.topic())
              ? new OffsetRange(0, range.endOffset())
              : range;
        },
        callback);
  }

  @Override
  public void trimBefore(LogPartition partition, long offset, Callback<Long> callback) {
    callPartition(
        partition,
        stored -> stored.isTruncatedBefore(offset) ? null : stored.trimBefore(offset),
        callback);
  }

  @Override
  public void trimInput(LogPartition partition, InputPosition end, Callback<Long> callback) {
    if (SimulatedBroker.isInputPartition(partition)) {
      trimBefore(partition, end.offset(), callback);
    } else {
      callPartition(partition, stored -> stored.trimBeforeTime(end.timeMillis()), callback);
    }
  }

  @Override
  public void getTopicBytes(String topic, Callback<Long> callback) {
    callCluster(() -> broker.findTopicBytes(topic), callback);
  }

  @Override
  public int getFaultTolerance() {
    return broker.getFaultTolerance();
  }

  @Override
  public int getFetchLimitBytes() {
    return 4 << 20;
  }

  @Override
  public void getUsableBytes(Callback<Long> callback) {
    callCluster(broker::getUsableBytes, callback);
  }

  @Override
  public void getBrokerCount(Callback<Integer> callback) {
    callCluster(() -> StoredPartition.REPLICA_COUNT, callback);
  }

  @Override
  public void createTopics(List<TopicSpec> topics, Callback<Integer> callback) {
    callCluster(() -> topics.stream().filter(broker::createTopic).toList().size(), callback);
  }

  @Override
  public void listTopics(Callback<List<String>> callback) {
    callCluster(
        () -> broker.listPartitions().stream().map(LogPartition::topic).distinct().toList(),
        callback);
  }

  @Override
  public void deleteTopics(List<String> topics, Callback<Integer> callback) {
    callCluster(() -> topics.stream().filter(broker::deleteTopic).toList().size(), callback);
  }

  private OffsetRange drawStaleRange(StoredPartition stored) {
    OffsetRange range = stored.getOffsetRange();
    long endOffset = scheduler.getRandom().nextLong(range.endOffset() + 1);
    long startOffset = scheduler.getRandom().nextLong(range.startOffset() + 1);
    return new OffsetRange(Math.min(startOffset, endOffset), endOffset);
  }

  private <T> void callCluster(Supplier<@Nullable T> operation, Callback<T> callback) {
    new Request<>(Topics.CONTROL, operation, callback).sendRequest(0);
  }

  private <T> void callPartition(
      LogPartition partition,
      Function<StoredPartition, @Nullable T> operation,
      Callback<T> callback) {
    Supplier<@Nullable T> call =
        () -> {
          StoredPartition stored = broker.findPartition(partition);
          return stored == null ? null : operation.apply(stored);
        };
    new Request<>(partition, call, callback).sendRequest(0);
  }

  /** One request. Its operation returns null if it fails, as for an unknown topic. */
  private final class Request<T> {
    private final LogPartition partition;
    private final Supplier<@Nullable T> operation;
    private final Callback<T> callback;
    private final long deadlineMicros = scheduler.getNowMicros() + REQUEST_TIMEOUT_MICROS;
    private boolean completed;

    Request(LogPartition partition, Supplier<@Nullable T> operation, Callback<T> callback) {
      this.partition = partition;
      this.operation = operation;
      this.callback = callback;
    }

    void sendRequest(long lingerMicros) {
      LinkConditions conditions = broker.getConditions();
      if (scheduler.drawBoolean(conditions.lossProbability())) {
        scheduler.scheduleMicros(conditions.drawLatencyMicros(scheduler), this::reportFailure);
        if (scheduler.drawBoolean(0.5)) {
          return;
        }
      }
      scheduleWithTimeout(lingerMicros + conditions.drawLatencyMicros(scheduler), this::runRequest);
    }

    private void runRequest() {
      if (!isRequestBlocked(partition) && broker.isAvailable(partition)) {
        T result = operation.get();
        scheduleWithTimeout(
            broker.getConditions().drawLatencyMicros(scheduler),
            result == null ? this::reportFailure : () -> reportSuccess(result));
      } else if (process.isAlive() && scheduler.getNowMicros() < deadlineMicros) {
        long delayMillis =
            scheduler.getRandom().nextLong(RETRY_DELAY_MILLIS, 3 * RETRY_DELAY_MILLIS);
        scheduler.scheduleMillis(delayMillis, this::runRequest);
      } else {
        reportFailure();
      }
    }

    private void scheduleWithTimeout(long delayMicros, Runnable action) {
      scheduler.scheduleMicros(delayMicros, action);
      long remainingMicros = Math.max(0, deadlineMicros - scheduler.getNowMicros());
      if (delayMicros > remainingMicros) {
        scheduler.scheduleMicros(remainingMicros, this::reportFailure);
      }
    }

    private void reportSuccess(T result) {
      completeRequest(() -> callback.handleSuccess(result));
    }

    private void reportFailure() {
      completeRequest(() -> callback.handleFailure(new IOException("simulated: " + partition)));
    }

    private void completeRequest(Runnable completion) {
      if (!completed) {
        completed = true;
        process.submitTask(completion);
      }
    }
  }
}
