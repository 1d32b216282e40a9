package dev.ridethrough.worker;

import dev.ridethrough.core.node.TaskRunner;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Runs {@code waker} after each background task, whose memory any job may have waited for. */
record WakingTaskRunner(TaskRunner tasks, Runnable waker) implements TaskRunner {
  @Override
  public <T> void runTask(Supplier<T> task, Consumer<T> resultHandler) {
    tasks.runTask(task, resultHandler.andThen(_ -> waker.run()));
  }

  @Override
  public long getHeapBytes() {
    return tasks.getHeapBytes();
  }
}
