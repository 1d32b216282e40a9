package dev.ridethrough.runtime.node;

import dev.ridethrough.core.node.TaskRunner;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** One thread, started by the first task. A failure halts the process, as on the event loop. */
final class BackgroundTaskRunner implements TaskRunner {
  private final Executor eventLoop;
  private final long heapBytes;
  private final ExecutorService executor =
      Executors.newSingleThreadExecutor(
          Thread.ofPlatform()
              .name("background-tasks")
              .daemon()
              .uncaughtExceptionHandler((_, failure) -> ProcessExit.haltAfterFailure(failure))
              .factory());

  BackgroundTaskRunner(Executor eventLoop, long heapBytes) {
    this.heapBytes = heapBytes;
    this.eventLoop = eventLoop;
  }

  @Override
  public <T> void runTask(Supplier<T> task, Consumer<T> resultHandler) {
    executor.execute(
        () -> {
          T result = task.get();
          eventLoop.execute(() -> resultHandler.accept(result));
        });
  }

  @Override
  public long getHeapBytes() {
    return heapBytes;
  }
}
