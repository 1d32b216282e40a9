package dev.ridethrough.simulator;

import dev.ridethrough.core.log.ForwardingCursor;
import dev.ridethrough.core.log.InputPosition;
import dev.ridethrough.core.log.LogCursor;
import dev.ridethrough.core.log.LogPartition;
import dev.ridethrough.core.log.LogRecord;
import dev.ridethrough.core.log.TopicSpec;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.node.ForwardingLog;
import dev.ridethrough.core.node.Log;
import dev.ridethrough.core.node.Log.AppendMode;
import dev.ridethrough.core.node.Log.ReadClass;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The production log client of a simulated process. It copies every append and trim to the {@link
 * SimulatedBroker}, where the checks read them, and obeys the blocks that faults set on the
 * process's {@link SimulatedLog}.
 */
final class ObservedBrokerLog extends ForwardingLog {
  private final SimulatedProcess<?> process;
  private final SimulatedBroker model;

  ObservedBrokerLog(Log log, SimulatedProcess<?> process, SimulatedBroker model) {
    super(log);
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
    model.reportRequest(partition, value);
    if (!process.getLog().failIfBlocked(partition, callback)) {
      model.appendRecord(partition, timestampMillis, value);
      super.appendRecord(partition, timestampMillis, value, mode, callback);
    }
  }

  @Override
  public void readLastOffset(
      LogPartition partition, long timestampMillis, byte[] marker, Callback<Long> callback) {
    if (!process.getLog().failIfBlocked(partition, callback)) {
      super.readLastOffset(partition, timestampMillis, marker, callback);
    }
  }

  @Override
  public void trimInput(LogPartition partition, InputPosition end, Callback<Long> callback) {
    super.trimInput(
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
  public void createTopics(List<TopicSpec> topics, Callback<Integer> callback) {
    topics.forEach(model::createTopic);
    super.createTopics(topics, callback);
  }

  @Override
  protected LogCursor wrapCursor(LogPartition partition, ReadClass readClass, LogCursor cursor) {
    return new BlockableCursor(cursor, partition, readClass);
  }

  private final class BlockableCursor extends ForwardingCursor {
    private final LogPartition partition;
    private final ReadClass readClass;

    BlockableCursor(LogCursor cursor, LogPartition partition, ReadClass readClass) {
      super(cursor);
      this.partition = partition;
      this.readClass = readClass;
    }

    @Override
    public boolean mayHaveRecord() {
      return !process.getLog().isReadBlocked(partition, readClass) && super.mayHaveRecord();
    }

    @Override
    public @Nullable LogRecord pollRecord() {
      LogRecord record =
          process.getLog().isReadBlocked(partition, readClass) ? null : super.pollRecord();
      if (record != null) {
        process.chargeRecord(partition, record);
      }
      return record;
    }

    @Override
    public boolean hasReachedEnd() {
      return !process.getLog().isReadBlocked(partition, readClass) && super.hasReachedEnd();
    }

    @Override
    public boolean isBehind() {
      return !process.getLog().isReadBlocked(partition, readClass) && super.isBehind();
    }

    @Override
    public boolean isAwaitingQuorum() {
      return process.getLog().isReadBlocked(partition, readClass) || super.isAwaitingQuorum();
    }
  }
}
