package dev.ridethrough.worker;

import dev.ridethrough.core.node.Clock;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import java.util.function.Supplier;

/**
 * Divides a worker's thread among the tasks of all jobs by start-time fair queueing. Busy tasks get
 * time in proportion to their weights, and a task that was idle runs before the busy ones. While
 * any task has work, the idle ones are polled only so often that their number does not slow it
 * down.
 */
final class WorkScheduler {
  /** A class of work, and its weight. */
  enum Priority {
    /** The input, merges and backups of a live job, and replay that is near its deadline. */
    LIVE(9),
    /** Replay, and all work of a backfill. */
    BACKGROUND(1);

    private final int weight;

    Priority(int weight) {
      this.weight = weight;
    }
  }

  /** Resumable work. It is polled until it is closed. */
  final class Task {
    private final Supplier<Priority> priority;
    private final IntSupplier step;

    /** How far its next start is ahead of the start of the last step, in nanoseconds by weight. */
    private long virtualDelayNanos;

    /** The last polling cycle in which it had no work. */
    private long idleCycle = -1;

    private Task(Supplier<Priority> priority, IntSupplier step) {
      this.priority = priority;
      this.step = step;
    }

    void close() {
      tasks.remove(this);
    }
  }

  /** The least charge for a step, so that tasks alternate even if the clock does not advance. */
  private static final long MIN_STEP_NANOS = 10_000;

  /** A polling cycle lasts this many times as long as its polls that found no work. */
  private static final int CYCLE_TO_POLL_RATIO = 4;

  /** Bounds what one poll adds to a cycle, since it may include a garbage collection. */
  private static final long MAX_POLL_NANOS = 500_000;

  private static final int WORK_TO_OVERHEAD_RATIO = 4;

  /** Keeps a worker's answers to probes well within their timeout. */
  private static final long MAX_BATCH_NANOS = 20_000_000;

  private static final Comparator<Task> ORDER =
      Comparator.<Task>comparingLong(task -> task.virtualDelayNanos)
          .thenComparing(task -> task.priority.get());

  private final Clock clock;
  private final List<Task> tasks = new ArrayList<>();
  private long cycle;
  private long cycleEndNanos;

  WorkScheduler(Clock clock) {
    this.clock = clock;
    cycleEndNanos = clock.getNanos();
  }

  /** Adds a task whose {@code step} takes a few milliseconds, or returns 0 if it has no work. */
  Task addTask(Supplier<Priority> priority, IntSupplier step) {
    Task task = new Task(priority, step);
    tasks.add(task);
    return task;
  }

  /**
   * Runs one step, and more while {@code mayContinue}, so that the caller's {@code overheadNanos}
   * for each call, which grow with the number of jobs, stay a small share of the time.
   */
  int runSteps(long overheadNanos, BooleanSupplier mayContinue) {
    long endNanos =
        clock.getNanos() + Math.min(MAX_BATCH_NANOS, WORK_TO_OVERHEAD_RATIO * overheadNanos);
    int workCount = 0;
    int stepWorkCount;
    do {
      stepWorkCount = runNextStep();
      workCount += stepWorkCount;
    } while (stepWorkCount > 0 && clock.getNanos() - endNanos < 0 && mayContinue.getAsBoolean());
    return workCount;
  }

  /** Runs one step of the first task that has work, and returns its work count, or 0. */
  int runNextStep() {
    tasks.sort(ORDER);
    int workCount = clock.getNanos() - cycleEndNanos < 0 ? continueCycle() : 0;
    if (workCount > 0) {
      return workCount;
    }
    cycle++;
    cycleEndNanos = clock.getNanos();
    return continueCycle();
  }

  /** Like {@link #runNextStep}, without the tasks that had no work earlier in this cycle. */
  private int continueCycle() {
    for (Task task : tasks) {
      if (task.idleCycle == cycle) {
        continue;
      }
      long startNanos = clock.getNanos();
      int workCount = task.step.getAsInt();
      long stepNanos = clock.getNanos() - startNanos;
      if (workCount > 0) {
        chargeTask(task, Math.max(MIN_STEP_NANOS, stepNanos));
        return workCount;
      }
      task.idleCycle = cycle;
      cycleEndNanos += CYCLE_TO_POLL_RATIO * Math.min(stepNanos, MAX_POLL_NANOS);
    }
    return 0;
  }

  private void chargeTask(Task task, long stepNanos) {
    long advanceNanos = task.virtualDelayNanos;
    for (Task other : tasks) {
      other.virtualDelayNanos = Math.max(0, other.virtualDelayNanos - advanceNanos);
    }
    task.virtualDelayNanos = stepNanos / task.priority.get().weight;
  }
}
