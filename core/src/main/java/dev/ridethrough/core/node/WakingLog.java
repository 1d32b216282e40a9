package dev.ridethrough.core.node;

import dev.ridethrough.core.log.ForwardingCursor;
import dev.ridethrough.core.log.LogCursor;
import dev.ridethrough.core.log.LogPartition;
import dev.ridethrough.core.log.LogRecord;
import dev.ridethrough.core.log.Topics;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The log of a node's jobs. A record or a callback for a job's topic wakes that job's tasks. */
public final class WakingLog extends ForwardingLog {
  private final class Cursor extends ForwardingCursor {
    private final Runnable listener;
    private boolean hasWokenJob;

    Cursor(LogPartition partition, LogCursor cursor) {
      super(cursor);
      listener = createListener(partition.topic());
      cursors.add(this);
    }

    @Override
    public @Nullable LogRecord pollRecord() {
      hasWokenJob = false;
      return super.pollRecord();
    }

    @Override
    public void close() {
      cursors.remove(this);
      super.close();
    }
  }

  private final Consumer<UUID> jobWaker;
  private final List<Cursor> cursors = new ArrayList<>();

  public WakingLog(Log log, Consumer<UUID> jobWaker) {
    super(log);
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
  protected LogCursor wrapCursor(LogPartition partition, ReadClass readClass, LogCursor cursor) {
    return new Cursor(partition, cursor);
  }

  private Runnable createListener(String topic) {
    return Topics.findJobId(topic)
        .<Runnable>map(jobId -> () -> jobWaker.accept(jobId))
        .orElse(() -> {});
  }

  @Override
  protected <T> Callback<T> wrapCallback(String topic, Callback<T> callback) {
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
