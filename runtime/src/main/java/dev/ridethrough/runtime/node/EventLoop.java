package dev.ridethrough.runtime.node;

import dev.ridethrough.core.node.Agent;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * The thread that runs a node's agent and all its callbacks. The task queue is bounded by its
 * sources: each task completes a call of the agent, or holds a message that the transport counts.
 */
public final class EventLoop implements Executor {
  /** Keeps a burst of callbacks from delaying the agent's timers. */
  private static final int MAX_TASKS_PER_CYCLE = 1024;

  private final String threadName;
  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private volatile @Nullable Thread thread;
  private volatile boolean stopped;

  public EventLoop(String threadName) {
    this.threadName = threadName;
  }

  /** Starts the thread. Tasks submitted earlier run before the first duty cycle. */
  public void startAgent(Agent agent) {
    Thread loopThread = Thread.ofPlatform().name(threadName).unstarted(() -> runCycles(agent));
    loopThread.setUncaughtExceptionHandler((_, failure) -> ProcessExit.haltAfterFailure(failure));
    thread = loopThread;
    loopThread.start();
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
    wakeUp();
  }

  /** Ends the idle wait, so that the agent runs a duty cycle. Callable from any thread. */
  void wakeUp() {
    LockSupport.unpark(thread);
  }

  public void stopAgent() {
    stopped = true;
    wakeUp();
  }

  private void runCycles(Agent agent) {
    while (!stopped) {
      runTasks();
      if (agent.doWork() == 0 && tasks.isEmpty()) {
        LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(agent.getIdleIntervalMillis()));
      }
    }
  }

  private void runTasks() {
    for (int taskCount = 0; taskCount < MAX_TASKS_PER_CYCLE; taskCount++) {
      Runnable task = tasks.poll();
      if (task == null) {
        return;
      }
      task.run();
    }
  }
}
