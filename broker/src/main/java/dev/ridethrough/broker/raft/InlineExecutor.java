package dev.ridethrough.broker.raft;

import dev.ridethrough.core.node.Clock;
import io.microraft.executor.RaftNodeExecutor;
import io.microraft.impl.task.FlushTask;
import io.microraft.impl.task.LeaderBackoffResetTask;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Runs MicroRaft's tasks on the caller's thread. Of the library's timers it keeps only the
 * retransmission: {@link ElectionTimer} replaces the others, and {@link RaftJournal} the flush.
 */
final class InlineExecutor implements RaftNodeExecutor {
  /** The library retransmits after 4 to 8 of these rounds. */
  private static final long RETRANSMISSION_ROUND_MILLIS = HeartbeatSender.INTERVAL_MILLIS;

  private final Clock clock;
  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private @Nullable Runnable retransmission;
  private long retransmissionMillis;
  private boolean isRunning;

  InlineExecutor(Clock clock) {
    this.clock = clock;
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
    if (!isRunning) {
      isRunning = true;
      try {
        while (!tasks.isEmpty()) {
          tasks.remove().run();
        }
      } finally {
        isRunning = false;
      }
    }
  }

  @Override
  public void submit(Runnable task) {
    if (!(task instanceof FlushTask)) {
      execute(task);
    }
  }

  @Override
  public void schedule(Runnable task, long delay, TimeUnit unit) {
    if (task instanceof LeaderBackoffResetTask) {
      retransmission = task;
      retransmissionMillis = clock.getMonotonicMillis() + RETRANSMISSION_ROUND_MILLIS;
    }
  }

  void runDueTimer(long nowMillis) {
    Runnable task = retransmission;
    if (task != null && nowMillis >= retransmissionMillis) {
      retransmission = null;
      execute(task);
    }
  }
}
