package dev.ridethrough.simulator;

import dev.ridethrough.core.log.InputPosition;
import dev.ridethrough.core.log.LogCursor;
import dev.ridethrough.core.log.LogPartition;
import dev.ridethrough.core.log.LogRecord;
import dev.ridethrough.core.log.TopicSpec;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.node.Log;
import dev.ridethrough.core.node.Log.AppendMode;
import dev.ridethrough.core.node.Log.OffsetRange;
import dev.ridethrough.core.node.Log.ReadClass;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The production log client of a simulated process. It copies every append and trim to the {@link
 * SimulatedBroker}, where the checks read them, and obeys the blocks that faults set on the
 * process's {@link SimulatedLog}.
 */
final class ObservedBrokerLog implements Log {
  private final Log log;
  private final SimulatedProcess<?> process;
  private final SimulatedBroker model;

  ObservedBrokerLog(Log log, SimulatedProcess<?> process, SimulatedBroker model) {
    this.log = log;
    this.process = process;
    this.model = model;
  }

  /** Copies the record before it is durable, because a store pushes it before its sync. */
  @Override
  public void appendRecord(
      LogPartition partition,
      long timestampMillis,
      byte[] value,
      AppendMode mode,
      Callback<Long> callback) {
    if (!process.getLog().failIfBlocked(partition, callback)) {
      model.appendRecord(partition, timestampMillis, value);
      log.appendRecord(partition, timestampMillis, value, mode, callback);
    }
  }

  @Override
  public LogCursor openCursor(LogPartition partition, long offset, ReadClass readClass) {
    return new BlockableCursor(log.openCursor(partition, offset, readClass), partition, readClass);
  }

  @Override
  public LogCursor openInputCursor(
      LogPartition partition, InputPosition start, ReadClass readClass, int attempt) {
    return new BlockableCursor(
        log.openInputCursor(partition, start, readClass, attempt), partition, readClass);
  }

  @Override
  public LogCursor openTimestampCursor(LogPartition partition, long timestampMillis, int attempt) {
    return new BlockableCursor(
        log.openTimestampCursor(partition, timestampMillis, attempt), partition, ReadClass.REPLAY);
  }

  @Override
  public void getOffsetRange(LogPartition partition, Callback<OffsetRange> callback) {
    log.getOffsetRange(partition, callback);
  }

  @Override
  public void readLastOffset(
      LogPartition partition, long timestampMillis, byte[] marker, Callback<Long> callback) {
    if (!process.getLog().failIfBlocked(partition, callback)) {
      log.readLastOffset(partition, timestampMillis, marker, callback);
    }
  }

  @Override
  public void trimBefore(LogPartition partition, long offset, Callback<Long> callback) {
    log.trimBefore(partition, offset, callback);
  }

  @Override
  public void trimInput(LogPartition partition, InputPosition end, Callback<Long> callback) {
    log.trimInput(
        partition,
        end,
        Callback.of(
            timeMillis -> {
              Objects.requireNonNull(model.findPartition(partition)).trimBeforeTime(timeMillis);
              callback.handleSuccess(timeMillis);
            },
            callback::handleFailure));
  }

  @Override
  public void getTopicBytes(String topic, Callback<Long> callback) {
    log.getTopicBytes(topic, callback);
  }

  @Override
  public void getUsableBytes(Callback<Long> callback) {
    log.getUsableBytes(callback);
  }

  @Override
  public void getQuorumUsableBytes(Callback<Long> callback) {
    log.getQuorumUsableBytes(callback);
  }

  @Override
  public int getFetchLimitBytes() {
    return log.getFetchLimitBytes();
  }

  @Override
  public void getBrokerCount(Callback<Integer> callback) {
    log.getBrokerCount(callback);
  }

  @Override
  public void createTopics(List<TopicSpec> topics, Callback<Integer> callback) {
    topics.forEach(model::createTopic);
    log.createTopics(topics, callback);
  }

  @Override
  public void listTopics(Callback<List<String>> callback) {
    log.listTopics(callback);
  }

  @Override
  public void deleteTopics(List<String> topics, Callback<Integer> callback) {
    log.deleteTopics(topics, callback);
  }

  private final class BlockableCursor implements LogCursor {
    private final LogCursor cursor;
    private final LogPartition partition;
    private final ReadClass readClass;

    BlockableCursor(LogCursor cursor, LogPartition partition, ReadClass readClass) {
      this.cursor = cursor;
      this.partition = partition;
      this.readClass = readClass;
    }

    @Override
    public boolean mayHaveRecord() {
      return !process.getLog().isReadBlocked(partition, readClass) && cursor.mayHaveRecord();
    }

    @Override
    public @Nullable LogRecord pollRecord() {
      LogRecord record =
          process.getLog().isReadBlocked(partition, readClass) ? null : cursor.pollRecord();
      if (record != null) {
        process.chargeRecord(partition, record);
      }
      return record;
    }

    @Override
    public boolean hasReachedEnd() {
      return !process.getLog().isReadBlocked(partition, readClass) && cursor.hasReachedEnd();
    }

    @Override
    public boolean isAwaitingQuorum() {
      return process.getLog().isReadBlocked(partition, readClass) || cursor.isAwaitingQuorum();
    }

    @Override
    public void setDelayTolerant(boolean isTolerant) {
      cursor.setDelayTolerant(isTolerant);
    }

    @Override
    public void close() {
      cursor.close();
    }
  }
}
