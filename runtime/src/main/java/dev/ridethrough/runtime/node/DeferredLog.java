package dev.ridethrough.runtime.node;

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
import io.prometheus.metrics.core.datapoints.CounterDataPoint;
import io.prometheus.metrics.core.metrics.Counter;
import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Lets an agent start before the kind of its log is known. Until then, calls wait and cursors have
 * no records, as if the log were unreachable. Confined to the event loop.
 */
final class DeferredLog implements Log {
  private static final long TIMEOUT_MILLIS = 3000;

  private static final Counter FETCHED_BYTES =
      Counter.builder()
          .name("ridethrough_fetched_bytes")
          .help("Bytes of the record values fetched from the log")
          .labelNames("read_class")
          .withoutExemplars()
          .register();

  private final Set<Consumer<Log>> waitingCalls = new LinkedHashSet<>();
  private final Executor eventLoop;
  private final int fetchLimitBytes;
  private @Nullable Log delegate;

  /** {@code fetchLimitBytes} is reported until there is a delegate. */
  DeferredLog(Executor eventLoop, int fetchLimitBytes) {
    this.eventLoop = eventLoop;
    this.fetchLimitBytes = fetchLimitBytes;
  }

  void setDelegate(Log log) {
    delegate = log;
    waitingCalls.forEach(call -> call.accept(log));
    waitingCalls.clear();
  }

  @Override
  public LogCursor openCursor(LogPartition partition, long offset, ReadClass readClass) {
    return new DeferredCursor(readClass, log -> log.openCursor(partition, offset, readClass));
  }

  @Override
  public LogCursor openInputCursor(
      LogPartition partition, InputPosition start, ReadClass readClass, int attempt) {
    return new DeferredCursor(
        readClass, log -> log.openInputCursor(partition, start, readClass, attempt));
  }

  @Override
  public int getFetchLimitBytes() {
    return delegate == null ? fetchLimitBytes : delegate.getFetchLimitBytes();
  }

  @Override
  public void appendRecord(
      LogPartition partition,
      long timestampMillis,
      byte[] value,
      AppendMode mode,
      Callback<Long> callback) {
    forwardCall(
        callback, log -> log.appendRecord(partition, timestampMillis, value, mode, callback));
  }

  @Override
  public void getOffsetRange(LogPartition partition, Callback<OffsetRange> callback) {
    forwardCall(callback, log -> log.getOffsetRange(partition, callback));
  }

  @Override
  public void readLastOffset(
      LogPartition partition, long timestampMillis, byte[] marker, Callback<Long> callback) {
    forwardCall(callback, log -> log.readLastOffset(partition, timestampMillis, marker, callback));
  }

  @Override
  public void trimBefore(LogPartition partition, long offset, Callback<Long> callback) {
    forwardCall(callback, log -> log.trimBefore(partition, offset, callback));
  }

  @Override
  public void trimInput(LogPartition partition, InputPosition end, Callback<Long> callback) {
    forwardCall(callback, log -> log.trimInput(partition, end, callback));
  }

  @Override
  public void getTopicBytes(String topic, Callback<Long> callback) {
    forwardCall(callback, log -> log.getTopicBytes(topic, callback));
  }

  @Override
  public void getUsableBytes(Callback<Long> callback) {
    forwardCall(callback, log -> log.getUsableBytes(callback));
  }

  @Override
  public void getQuorumUsableBytes(Callback<Long> callback) {
    forwardCall(callback, log -> log.getQuorumUsableBytes(callback));
  }

  @Override
  public void getBrokerCount(Callback<Integer> callback) {
    forwardCall(callback, log -> log.getBrokerCount(callback));
  }

  @Override
  public void createTopics(List<TopicSpec> topics, Callback<Integer> callback) {
    forwardCall(callback, log -> log.createTopics(topics, callback));
  }

  @Override
  public void listTopics(Callback<List<String>> callback) {
    forwardCall(callback, log -> log.listTopics(callback));
  }

  @Override
  public void deleteTopics(List<String> topics, Callback<Integer> callback) {
    forwardCall(callback, log -> log.deleteTopics(topics, callback));
  }

  private void forwardCall(Callback<?> callback, Consumer<Log> call) {
    if (delegate == null) {
      waitingCalls.add(call);
      CompletableFuture.delayedExecutor(TIMEOUT_MILLIS, TimeUnit.MILLISECONDS, eventLoop)
          .execute(
              () -> {
                if (waitingCalls.remove(call)) {
                  callback.handleFailure(new IOException("no bootstrap server has answered yet"));
                }
              });
    } else {
      call.accept(delegate);
    }
  }

  private final class DeferredCursor implements LogCursor {
    private final Function<Log, LogCursor> opener;
    private final CounterDataPoint fetchedBytes;
    private @Nullable LogCursor cursor;
    private boolean isClosed;

    DeferredCursor(ReadClass readClass, Function<Log, LogCursor> opener) {
      this.opener = opener;
      fetchedBytes = FETCHED_BYTES.labelValues(readClass.name().toLowerCase(Locale.ROOT));
      cursor = delegate == null ? null : opener.apply(delegate);
    }

    @Override
    public @Nullable LogRecord pollRecord() {
      if (cursor == null && delegate != null && !isClosed) {
        cursor = opener.apply(delegate);
      }
      LogRecord record = cursor == null ? null : cursor.pollRecord();
      if (record != null) {
        fetchedBytes.inc(record.byteCount());
      }
      return record;
    }

    @Override
    public void setDelayTolerant(boolean isTolerant) {
      if (cursor != null) {
        cursor.setDelayTolerant(isTolerant);
      }
    }

    @Override
    public boolean hasReachedEnd() {
      return cursor != null && cursor.hasReachedEnd();
    }

    @Override
    public boolean isAwaitingQuorum() {
      return cursor == null || cursor.isAwaitingQuorum();
    }

    @Override
    public void close() {
      isClosed = true;
      if (cursor != null) {
        cursor.close();
      }
    }
  }
}
