package dev.ridethrough.core.node;

import dev.ridethrough.core.log.InputPosition;
import dev.ridethrough.core.log.LogCursor;
import dev.ridethrough.core.log.LogPartition;
import dev.ridethrough.core.log.LogProblem;
import dev.ridethrough.core.log.TopicSpec;
import java.util.List;
import java.util.Optional;
import java.util.UUID;

/** The base class of a decorator of a {@link Log}. */
public abstract class ForwardingLog implements Log {
  private final Log log;

  protected ForwardingLog(Log log) {
    this.log = log;
  }

  /** Decorates each cursor that the delegate opens. */
  protected abstract LogCursor wrapCursor(
      LogPartition partition, ReadClass readClass, LogCursor cursor);

  /** Decorates the callback of each call that concerns one topic. */
  protected <T> Callback<T> wrapCallback(String topic, Callback<T> callback) {
    return callback;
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
    return wrapCursor(partition, readClass, log.openCursor(partition, offset, readClass));
  }

  @Override
  public LogCursor openInputCursor(
      LogPartition partition, InputPosition start, ReadClass readClass, int attempt) {
    return wrapCursor(
        partition, readClass, log.openInputCursor(partition, start, readClass, attempt));
  }

  @Override
  public LogCursor openTimestampCursor(LogPartition partition, long timestampMillis, int attempt) {
    return wrapCursor(
        partition, ReadClass.REPLAY, log.openTimestampCursor(partition, timestampMillis, attempt));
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
  public int getFaultTolerance() {
    return log.getFaultTolerance();
  }

  @Override
  public long getRestoreId() {
    return log.getRestoreId();
  }

  @Override
  public int getFetchLimitBytes() {
    return log.getFetchLimitBytes();
  }

  @Override
  public Optional<LogProblem> findProblem(UUID jobId) {
    return log.findProblem(jobId);
  }

  @Override
  public boolean isAvailable(String topic) {
    return log.isAvailable(topic);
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
}
