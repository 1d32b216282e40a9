package dev.ridethrough.broker.disk;

import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.node.Disk;
import dev.ridethrough.core.node.DiskQueue;
import java.io.IOException;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** A {@link DiskQueue} with a thread of its own. Several queues may share one disk. */
public final class ThreadDiskQueue implements DiskQueue, AutoCloseable {
  private final Disk disk;
  private final Executor eventLoop;
  private final ExecutorService thread;

  public ThreadDiskQueue(String threadName, Disk disk, Executor eventLoop) {
    this.disk = disk;
    this.eventLoop = eventLoop;
    thread =
        Executors.newSingleThreadExecutor(Thread.ofPlatform().daemon().name(threadName).factory());
  }

  @Override
  public <T> void submitOperation(Operation<T> operation, Callback<T> callback) {
    thread.execute(
        () -> {
          try {
            T value = operation.runOn(disk);
            eventLoop.execute(() -> callback.handleSuccess(value));
          } catch (IOException | RuntimeException cause) {
            eventLoop.execute(() -> callback.handleFailure(cause));
          }
        });
  }

  /** Waits for the queued operations. */
  @Override
  public void close() {
    thread.close();
  }
}
