package dev.ridethrough.worker;

import dev.ridethrough.core.node.Agent;
import dev.ridethrough.core.node.Clock;
import dev.ridethrough.core.node.StepDeadline;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Divides a worker's thread among the tasks of all jobs by start-time fair queueing. Busy tasks get
 * time in proportion to their weights, and a task that was idle runs before the busy ones. A task
 * without work sleeps until its deadline or {@link Task#wakeUp}. If its deadline has passed, it
 * stays awake. While any task has work, such idle ones are polled only so often that their number
 * does not slow it down.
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

  /** Resumable work. */
  final class Task {
    private final Supplier<Priority> priority;
    private final IntSupplier step;
    private final LongSupplier deadline;
    private final long number = createdTaskCount++;

    /** The virtual time at which its last step ended. */
    private long virtualEndNanos;

    /** The last polling cycle in which it had no work. */
    private long idleCycle = -1;

    /** The sort keys, as of the latest sort. */
    private long rank;

    private Priority knownPriority = Priority.BACKGROUND;
    private boolean isPriorityStale = true;

    private boolean isAsleep;
    private long deadlineMillis;

    private Task(Supplier<Priority> priority, IntSupplier step, LongSupplier deadline) {
      this.priority = priority;
      this.step = step;
      this.deadline = deadline;
    }

    void wakeUp() {
      if (isAsleep) {
        isAsleep = false;
        idleCycle = -1;
        isPriorityStale = true;
        isOrderStale = true;
        awakeTasks.add(this);
      }
    }

    void close() {
      isAsleep = false;
      tasks.remove(this);
      awakeTasks.remove(this);
    }

    private long getVirtualStartNanos() {
      return Math.max(virtualEndNanos, virtualNanos);
    }

    /**
     * Among many tasks, those in one quantum run in the order of their creation. The first jobs
     * thus finish a close before the last start theirs, instead of all finishing at the end.
     */
    private long getRank() {
      return hasManyTasks() ? getVirtualStartNanos() / QUANTUM_NANOS : getVirtualStartNanos();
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

  /** Covers the cost of the sockets and the log client in each cycle of the event loop. */
  private static final long MIN_BATCH_NANOS = 2_000_000;

  private static final long QUANTUM_NANOS = 2_000_000;

  /** Those of about 30 jobs. */
  private static final int MANY_TASKS_COUNT = 180;

  private static final long MANY_TASKS_POLL_INTERVAL_MILLIS = 100;

  private final Clock clock;
  private final List<Task> tasks = new ArrayList<>();
  private final List<Task> awakeTasks = new ArrayList<>();

  /** The start of the last step, in nanoseconds by weight. */
  private long virtualNanos;

  /** No sleeping task has an earlier deadline. */
  private long nextDeadlineMillis = Long.MAX_VALUE;

  /** Whether a sort key may have changed, or a task has woken, since the latest sort. */
  private boolean isOrderStale;

  private boolean isBatchEnded;
  private long createdTaskCount;
  private long cycle;
  private long cycleEndNanos;

  WorkScheduler(Clock clock) {
    this.clock = clock;
    cycleEndNanos = clock.getNanos();
  }

  /** Returns the next multiple of {@code intervalMillis}, so that all jobs share their wake-ups. */
  static long alignDeadline(long nowMillis, long intervalMillis) {
    return Clock.alignDeadline(nowMillis, intervalMillis);
  }

  /**
   * Adds a task whose {@code step} takes a few milliseconds, or returns 0 if it has no work. {@code
   * deadline} then gives the monotonic time until which it has none, unless it is woken.
   */
  Task addTask(Supplier<Priority> priority, IntSupplier step, LongSupplier deadline) {
    Task task = new Task(priority, step, deadline);
    tasks.add(task);
    awakeTasks.add(task);
    isOrderStale = true;
    return task;
  }

  /**
   * Returns when a job that awaits a close or a timeout is polled next. Events do not wait for
   * that, so many jobs are polled less often, which leaves the thread to their closes.
   */
  long findNextPollMillis() {
    return alignDeadline(
        clock.getMonotonicMillis(),
        !hasManyTasks() ? Agent.IDLE_INTERVAL_MILLIS : MANY_TASKS_POLL_INTERVAL_MILLIS);
  }

  boolean hasManyTasks() {
    return tasks.size() >= MANY_TASKS_COUNT;
  }

  /** Returns a monotonic time before which no sleeping task is due. */
  long getNextDeadlineMillis() {
    return nextDeadlineMillis;
  }

  /**
   * Runs one step, and more while {@code mayContinue}, so that the caller's {@code overheadNanos}
   * for each call, which grow with the number of jobs, stay a small share of the time.
   */
  int runSteps(long overheadNanos, BooleanSupplier mayContinue) {
    long endNanos =
        clock.getNanos()
            + Math.clamp(WORK_TO_OVERHEAD_RATIO * overheadNanos, MIN_BATCH_NANOS, MAX_BATCH_NANOS);
    int workCount = 0;
    int stepWorkCount;
    do {
      stepWorkCount = runNextStep();
      workCount += stepWorkCount;
    } while (stepWorkCount > 0
        && !isBatchEnded
        && clock.getNanos() - endNanos < 0
        && mayContinue.getAsBoolean());
    return workCount;
  }

  /** Makes the current step the last of its {@link #runSteps}, and counts it as work. */
  void endBatch() {
    isBatchEnded = true;
  }

  /** Returns whether {@link #endBatch} was called since the previous call. */
  boolean takeBatchEnd() {
    boolean wasEnded = isBatchEnded;
    isBatchEnded = false;
    return wasEnded;
  }

  /** Runs one step of the first task that has work, and returns its work count, or 0. */
  int runNextStep() {
    wakeDueTasks();
    sortAwakeTasks();
    int workCount = clock.getNanos() - cycleEndNanos < 0 ? continueCycle() : 0;
    if (workCount > 0) {
      return workCount;
    }
    cycle++;
    cycleEndNanos = clock.getNanos();
    return continueCycle();
  }

  /** Among many tasks, only those that have run or woken are asked for their priority again. */
  private void sortAwakeTasks() {
    if (!isOrderStale && hasManyTasks()) {
      return;
    }
    isOrderStale = false;
    for (Task task : awakeTasks) {
      task.rank = task.getRank();
      if (task.isPriorityStale || !hasManyTasks()) {
        task.isPriorityStale = false;
        task.knownPriority = task.priority.get();
      }
    }
    awakeTasks.sort(WorkScheduler::compareTasks);
  }

  private static int compareTasks(Task left, Task right) {
    if (left.rank != right.rank) {
      return Long.compare(left.rank, right.rank);
    }
    return left.knownPriority != right.knownPriority
        ? left.knownPriority.compareTo(right.knownPriority)
        : Long.compare(left.number, right.number);
  }

  private void wakeDueTasks() {
    long nowMillis = clock.getMonotonicMillis();
    if (nowMillis < nextDeadlineMillis) {
      return;
    }
    nextDeadlineMillis = Long.MAX_VALUE;
    for (Task task : tasks) {
      if (task.deadlineMillis <= nowMillis) {
        task.wakeUp();
      } else if (task.isAsleep) {
        nextDeadlineMillis = Math.min(nextDeadlineMillis, task.deadlineMillis);
      }
    }
  }

  /**
   * Like {@link #runNextStep}, without the tasks that had no work earlier in this cycle. A step may
   * append to {@link #awakeTasks}. Polls that have taken a whole step count as work.
   */
  private int continueCycle() {
    StepDeadline deadline = StepDeadline.startStep(clock);
    for (int index = 0; index < awakeTasks.size(); index++) {
      Task task = awakeTasks.get(index);
      if (task.idleCycle == cycle) {
        continue;
      }
      long startNanos = clock.getNanos();
      int workCount = task.step.getAsInt();
      long stepNanos = clock.getNanos() - startNanos;
      task.isPriorityStale = true;
      long virtualStartNanos = task.getVirtualStartNanos();
      long previousVirtualNanos = virtualNanos;
      Priority priority = task.priority.get();
      virtualNanos =
          hasManyTasks()
              ? Math.max(virtualNanos, task.getRank() * QUANTUM_NANOS)
              : virtualStartNanos;
      task.virtualEndNanos =
          virtualStartNanos + Math.max(MIN_STEP_NANOS, stepNanos) / priority.weight;
      isOrderStale |=
          virtualNanos != previousVirtualNanos
              || priority != task.knownPriority
              || task.getRank() != task.rank;
      if (workCount > 0 || isBatchEnded) {
        return Math.max(1, workCount);
      }
      task.deadlineMillis = task.deadline.getAsLong();
      if (task.deadlineMillis > clock.getMonotonicMillis()) {
        task.isAsleep = true;
        awakeTasks.remove(index--);
        nextDeadlineMillis = Math.min(nextDeadlineMillis, task.deadlineMillis);
      } else {
        task.idleCycle = cycle;
        cycleEndNanos += CYCLE_TO_POLL_RATIO * Math.min(stepNanos, MAX_POLL_NANOS);
      }
      if (deadline.hasPassed() && index + 1 < awakeTasks.size()) {
        return 1;
      }
    }
    return 0;
  }
}
