package dev.ridethrough.runtime.node;

import dev.ridethrough.core.node.Agent;
import dev.ridethrough.runtime.transport.IoLoop;
import dev.ridethrough.runtime.transport.PassiveTask;
import io.netty.util.concurrent.FastThreadLocalThread;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The thread that runs a node's agent, all its callbacks, and its sockets. The task queue is
 * bounded by its sources: each task completes a call of the agent, or holds a message that the
 * transport counts.
 */
public final class EventLoop implements Executor {
  /** Keeps a burst of callbacks from delaying the agent's timers. */
  private static final int MAX_TASKS_PER_CYCLE = 1024;

  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final IoLoop ioLoop;
  private volatile @Nullable Agent agent;
  private long stepDeadlineNanos = System.nanoTime();

  /** Starts a daemon thread, which serves only the sockets until the agent starts. */
  public EventLoop(String threadName) {
    Thread thread = new FastThreadLocalThread(this::runCycles, threadName);
    ioLoop = new IoLoop(thread, () -> agent == null || tasks.isEmpty());
    thread.setDaemon(true);
    thread.setUncaughtExceptionHandler((_, failure) -> ProcessExit.haltAfterFailure(failure));
    thread.start();
  }

  /** Returns the thread's sockets. Closing their transport ends the thread. */
  public IoLoop getIoLoop() {
    return ioLoop;
  }

  /** Tasks submitted earlier run before the first duty cycle. */
  public void startAgent(Agent newAgent) {
    // The messages that the caller has sent thus precede those of the agent.
    ioLoop.submitTask(() -> agent = newAgent);
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
    ioLoop.wakeUp();
  }

  public void stopAgent() {
    agent = null;
  }

  private void runCycles() {
    while (!ioLoop.isClosed()) {
      runCycle();
    }
  }

  /** A keepalive or a part of a message runs no step of the agent. */
  private void runCycle() {
    ioLoop.pollSockets(
        agent == null ? IoLoop.TIMER_INTERVAL_NANOS : stepDeadlineNanos - System.nanoTime());
    Agent currentAgent = agent;
    if (currentAgent != null && (runTasks() || System.nanoTime() - stepDeadlineNanos >= 0)) {
      long idleMillis = currentAgent.doWork() == 0 ? currentAgent.getIdleIntervalMillis() : 0;
      stepDeadlineNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(idleMillis);
    }
    ioLoop.flushMessages();
  }

  /** Returns whether a task requires a step. */
  private boolean runTasks() {
    boolean requiresStep = false;
    for (int taskCount = 0; taskCount < MAX_TASKS_PER_CYCLE; taskCount++) {
      Runnable task = tasks.poll();
      if (task == null) {
        return requiresStep;
      }
      task.run();
      requiresStep |= !(task instanceof PassiveTask);
    }
    return true;
  }
}
