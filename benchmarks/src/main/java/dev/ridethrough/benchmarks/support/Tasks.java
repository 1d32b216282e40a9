package dev.ridethrough.benchmarks.support;

import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/** Runs blocking or CPU-bound tasks on daemon platform threads. */
public final class Tasks {
  private Tasks() {}

  public static CompletableFuture<Void> startTask(Runnable task) {
    return CompletableFuture.runAsync(
        task, runnable -> Thread.ofPlatform().daemon().start(runnable));
  }

  /** Calls {@code task} with each index below {@code threadCount}, concurrently, and waits. */
  public static void runConcurrently(int threadCount, IntConsumer task) {
    IntStream.range(0, threadCount)
        .mapToObj(index -> startTask(() -> task.accept(index)))
        .toList()
        .forEach(CompletableFuture::join);
  }
}
