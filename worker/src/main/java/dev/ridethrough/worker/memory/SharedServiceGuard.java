package dev.ridethrough.worker.memory;

import dev.ridethrough.core.log.ForwardingCursor;
import dev.ridethrough.core.log.InputPosition;
import dev.ridethrough.core.log.LogCursor;
import dev.ridethrough.core.log.LogPartition;
import dev.ridethrough.core.log.LogRecord;
import dev.ridethrough.core.log.TopicSpec;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.node.ForwardingLog;
import dev.ridethrough.core.node.Log;
import dev.ridethrough.core.node.NodeEnvironment;
import dev.ridethrough.core.node.TaskRunner;
import dev.ridethrough.core.node.Transport;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A job's state is dropped after an {@link OutOfMemoryError} in its step, but the services that all
 * jobs share cannot be. If that error interrupts one of the calls by which a job changes them,
 * these decorators replace it with one that no job catches, so the node halts.
 */
public final class SharedServiceGuard {
  /** Allocated in advance, because the heap is full when it is thrown. */
  private final Error fatalError =
      new InternalError("OutOfMemoryError in the log client, the transport or the task runner");

  private final class GuardedCursor extends ForwardingCursor {
    GuardedCursor(LogCursor cursor) {
      super(cursor);
    }

    @Override
    public @Nullable LogRecord pollRecord() {
      try {
        return super.pollRecord();
      } catch (OutOfMemoryError _) {
        throw fatalError;
      }
    }

    @Override
    public void close() {
      runCall(super::close);
    }
  }

  private final class GuardedLog extends ForwardingLog {
    GuardedLog(Log log) {
      super(log);
    }

    @Override
    protected LogCursor wrapCursor(LogPartition partition, ReadClass readClass, LogCursor cursor) {
      return new GuardedCursor(cursor);
    }

    @Override
    public void appendRecord(
        LogPartition partition,
        long timestampMillis,
        byte[] value,
        AppendMode mode,
        Callback<Long> callback) {
      runCall(() -> super.appendRecord(partition, timestampMillis, value, mode, callback));
    }

    @Override
    public LogCursor openCursor(LogPartition partition, long offset, ReadClass readClass) {
      return computeValue(() -> super.openCursor(partition, offset, readClass));
    }

    @Override
    public LogCursor openInputCursor(
        LogPartition partition, InputPosition start, ReadClass readClass, int attempt) {
      return computeValue(() -> super.openInputCursor(partition, start, readClass, attempt));
    }

    @Override
    public LogCursor openTimestampCursor(
        LogPartition partition, long timestampMillis, int attempt) {
      return computeValue(() -> super.openTimestampCursor(partition, timestampMillis, attempt));
    }

    @Override
    public void getOffsetRange(LogPartition partition, Callback<OffsetRange> callback) {
      runCall(() -> super.getOffsetRange(partition, callback));
    }

    @Override
    public void trimBefore(LogPartition partition, long offset, Callback<Long> callback) {
      runCall(() -> super.trimBefore(partition, offset, callback));
    }

    @Override
    public void getTopicBytes(String topic, Callback<Long> callback) {
      runCall(() -> super.getTopicBytes(topic, callback));
    }

    @Override
    public void createTopics(List<TopicSpec> topics, Callback<Integer> callback) {
      runCall(() -> super.createTopics(topics, callback));
    }

    @Override
    public void getUsableBytes(Callback<Long> callback) {
      runCall(() -> super.getUsableBytes(callback));
    }

    @Override
    public void getQuorumUsableBytes(Callback<Long> callback) {
      runCall(() -> super.getQuorumUsableBytes(callback));
    }
  }

  private final class GuardedTransport implements Transport {
    private final Transport transport;

    GuardedTransport(Transport transport) {
      this.transport = transport;
    }

    @Override
    public void setHandler(Channel channel, Handler handler) {
      transport.setHandler(channel, handler);
    }

    @Override
    public void sendMessage(String address, Channel channel, byte[] message) {
      runCall(() -> transport.sendMessage(address, channel, message));
    }

    @Override
    public void sendParts(
        String address, Channel channel, List<ByteBuffer> parts, Runnable releaseListener) {
      runCall(() -> transport.sendParts(address, channel, parts, releaseListener));
    }
  }

  private final class GuardedTaskRunner implements TaskRunner {
    private final TaskRunner tasks;

    GuardedTaskRunner(TaskRunner tasks) {
      this.tasks = tasks;
    }

    @Override
    public <T> void runTask(Supplier<T> task, Consumer<T> resultHandler) {
      runCall(() -> tasks.runTask(task, resultHandler));
    }

    @Override
    public long getHeapBytes() {
      return tasks.getHeapBytes();
    }
  }

  private SharedServiceGuard() {}

  public static NodeEnvironment guardEnvironment(NodeEnvironment environment) {
    SharedServiceGuard guard = new SharedServiceGuard();
    return new NodeEnvironment(
        environment.identity(),
        environment.clock(),
        environment.random(),
        guard.new GuardedLog(environment.log()),
        guard.new GuardedTransport(environment.transport()),
        guard.new GuardedTaskRunner(environment.tasks()),
        environment.memory());
  }

  private void runCall(Runnable call) {
    try {
      call.run();
    } catch (OutOfMemoryError _) {
      throw fatalError;
    }
  }

  private <T> T computeValue(Supplier<T> call) {
    try {
      return call.get();
    } catch (OutOfMemoryError _) {
      throw fatalError;
    }
  }
}
