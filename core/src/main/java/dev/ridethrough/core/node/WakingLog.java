package dev.ridethrough.core.node;

import dev.ridethrough.core.log.InputPosition;
import dev.ridethrough.core.log.LogCursor;
import dev.ridethrough.core.log.LogPartition;
import dev.ridethrough.core.log.LogRecord;
import dev.ridethrough.core.log.TopicSpec;
import dev.ridethrough.core.log.Topics;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The log of a node's jobs. A record or a callback for a job's topic wakes that job's tasks. */
public final class WakingLog implements Log {
  private final class Cursor implements LogCursor {
    private final LogCursor cursor;
    private final Runnable listener;
    private boolean hasWokenJob;

    Cursor(LogPartition partition, LogCursor cursor) {
      this.cursor = cursor;
      listener = createListener(partition.topic());
      cursors.add(this);
    }

    @Override
    public boolean mayHaveRecord() {
      return cursor.mayHaveRecord();
    }

    @Override
    public @Nullable LogRecord pollRecord() {
      hasWokenJob = false;
      return cursor.pollRecord();
    }

    @Override
    public boolean hasReachedEnd() {
      return cursor.hasReachedEnd();
    }

    @Override
    public boolean isAwaitingQuorum() {
      return cursor.isAwaitingQuorum();
    }

    @Override
    public void setDelayTolerant(boolean isTolerant) {
      cursor.setDelayTolerant(isTolerant);
    }

    @Override
    public void close() {
      cursors.remove(this);
      cursor.close();
    }
  }

  private final Log log;
  private final Consumer<UUID> jobWaker;
  private final List<Cursor> cursors = new ArrayList<>();

  public WakingLog(Log log, Consumer<UUID> jobWaker) {
    this.log = log;
    this.jobWaker = jobWaker;
  }

  /** Wakes the jobs whose cursors have a new record. One that a job leaves unread wakes it once. */
  public void pollCursors() {
    for (int index = 0; index < cursors.size(); index++) {
      Cursor cursor = cursors.get(index);
      if (!cursor.hasWokenJob && cursor.mayHaveRecord()) {
        cursor.hasWokenJob = true;
        cursor.listener.run();
      }
    }
  }

  @Override
  public void appendRecord(
      LogPartition partition,
      long timestampMillis,
      byte[] value,
      AppendMode mode,
      Callback<Long> callback) {
    log.appendRecord(
        partition, timestampMillis, value, mode, wrapCallback(partition.topic(), callback));
  }

  @Override
  public LogCursor openCursor(LogPartition partition, long offset, ReadClass readClass) {
    return new Cursor(partition, log.openCursor(partition, offset, readClass));
  }

  @Override
  public LogCursor openInputCursor(
      LogPartition partition, InputPosition start, ReadClass readClass, int attempt) {
    return new Cursor(partition, log.openInputCursor(partition, start, readClass, attempt));
  }

  @Override
  public LogCursor openTimestampCursor(LogPartition partition, long timestampMillis, int attempt) {
    return new Cursor(partition, log.openTimestampCursor(partition, timestampMillis, attempt));
  }

  @Override
  public void getOffsetRange(LogPartition partition, Callback<OffsetRange> callback) {
    log.getOffsetRange(partition, wrapCallback(partition.topic(), callback));
  }

  @Override
  public void readLastOffset(
      LogPartition partition, long timestampMillis, byte[] marker, Callback<Long> callback) {
    log.readLastOffset(
        partition, timestampMillis, marker, wrapCallback(partition.topic(), callback));
  }

  @Override
  public void trimBefore(LogPartition partition, long offset, Callback<Long> callback) {
    log.trimBefore(partition, offset, wrapCallback(partition.topic(), callback));
  }

  @Override
  public void trimInput(LogPartition partition, InputPosition end, Callback<Long> callback) {
    log.trimInput(partition, end, wrapCallback(partition.topic(), callback));
  }

  @Override
  public void getTopicBytes(String topic, Callback<Long> callback) {
    log.getTopicBytes(topic, wrapCallback(topic, callback));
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

  private Runnable createListener(String topic) {
    return Topics.findJobId(topic)
        .<Runnable>map(jobId -> () -> jobWaker.accept(jobId))
        .orElse(() -> {});
  }

  private <T> Callback<T> wrapCallback(String topic, Callback<T> callback) {
    Runnable listener = createListener(topic);
    return Callback.of(
        value -> {
          listener.run();
          callback.handleSuccess(value);
        },
        cause -> {
          listener.run();
          callback.handleFailure(cause);
        });
  }
}
