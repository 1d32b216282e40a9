package dev.ridethrough.broker.raft;

import dev.ridethrough.core.node.Clock;
import io.microraft.RaftNode;
import io.microraft.RaftNodeStatus;
import io.microraft.executor.RaftNodeExecutor;
import io.microraft.impl.task.FlushTask;
import io.microraft.impl.task.LeaderBackoffResetTask;
import io.microraft.impl.task.RaftNodeStatusAwareTask;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Runs MicroRaft's tasks on the caller's thread. Of the library's timers it keeps only the
 * retransmission: {@link ElectionTimer} replaces the others, and {@link RaftJournal} the flush.
 *
 * <p>A task's {@code run} only logs an exception, and continues after a half-applied step. So this
 * class calls the task's body itself, through a {@link FailureLatch}.
 */
final class InlineExecutor implements RaftNodeExecutor {
  /** The library retransmits after 4 to 8 of these rounds. */
  private static final long RETRANSMISSION_ROUND_MILLIS = HeartbeatSender.INTERVAL_MILLIS;

  private static final MethodHandle TASK_BODY = findTaskBody();

  private final Clock clock;
  private final FailureLatch failures;
  private @Nullable RaftNode node;
  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private @Nullable Runnable retransmission;
  private long retransmissionMillis;
  private boolean isRunning;

  InlineExecutor(Clock clock, FailureLatch failures) {
    this.clock = clock;
    this.failures = failures;
  }

  void setNode(RaftNode startingNode) {
    node = startingNode;
  }

  private static MethodHandle findTaskBody() {
    try {
      return MethodHandles.privateLookupIn(RaftNodeStatusAwareTask.class, MethodHandles.lookup())
          .findVirtual(RaftNodeStatusAwareTask.class, "doRun", MethodType.methodType(void.class));
    } catch (ReflectiveOperationException cause) {
      throw new LinkageError("MicroRaft's tasks have no method doRun", cause);
    }
  }

  private void runTask(Runnable task) {
    boolean isRunnable =
        node != null
            && node.getStatus() != RaftNodeStatus.INITIAL
            && !RaftNodeStatus.isTerminal(node.getStatus());
    if (!isRunnable || !(task instanceof RaftNodeStatusAwareTask libraryTask)) {
      task.run();
      return;
    }
    try {
      TASK_BODY.invokeExact(libraryTask);
    } catch (Throwable cause) {
      throw new IllegalStateException(task.getClass().getSimpleName() + " failed", cause);
    }
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
    if (!isRunning) {
      isRunning = true;
      try {
        while (!tasks.isEmpty()) {
          failures.runChecked(() -> runTask(tasks.remove()));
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
