package dev.ridethrough.core.node;

import java.util.function.Consumer;
import java.util.function.Supplier;

/** Runs computations that would block the event loop for longer than a heartbeat timeout. */
public interface TaskRunner {
  /**
   * Evaluates {@code task} on another thread, one task at a time, and passes its value to {@code
   * resultHandler} on the event loop. Nothing may modify what the task reads.
   */
  <T> void runTask(Supplier<T> task, Consumer<T> resultHandler);

  /** Returns the heap size of the process, which bounds what a task can allocate. */
  long getHeapBytes();
}
