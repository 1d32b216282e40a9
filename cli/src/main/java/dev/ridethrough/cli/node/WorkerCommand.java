package dev.ridethrough.cli.node;

import dev.ridethrough.generator.DurationConverter;
import dev.ridethrough.runtime.server.WorkerServer;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The worker role. */
@Command(name = "worker", description = "Runs one worker in the foreground. SIGTERM drains it.")
public final class WorkerCommand implements Callable<Integer> {
  @Mixin private NodeOptions options;

  /**
   * A raised value lets a suspended worker keep its partitions. It is off by default, because the
   * results of a silent failure are late by as much. Raise it to attach a debugger, or to fill the
   * log ahead of the workers. See journal/flink-comparison.md.
   */
  @Option(
      names = "--min-failure-timeout",
      paramLabel = "DURATION",
      defaultValue = "${sys:ridethrough.min-failure-timeout:-0s}",
      converter = DurationConverter.class,
      description = "Lower limit on the silence after which this worker counts as failed.")
  private Duration minFailureTimeout;

  /**
   * More threads save compilation and memory. The default is 1, because a collection pauses all
   * threads, and a crash takes all their partitions. See journal/worker-threads.md.
   */
  @Option(
      names = "--threads",
      paramLabel = "COUNT",
      defaultValue = "1",
      description =
          "Cores to compute on. Each thread joins as a worker, with an equal share of the heap and"
              + " the next transport port.")
  private int threadCount;

  @Override
  public Integer call() throws InterruptedException {
    CompilerPriority.lowerPriority(Integer.getInteger("ridethrough.compiler-nice", 0));
    // This keeps the compilers of many new workers from saturating their machine. It is off,
    // because
    // a collection then waits up to 150 ms for a preempted compiler. Turn it on if the first
    // windows
    // matter more than those of the next minutes. See journal/small-worker-cpu.md.
    if (Boolean.getBoolean("ridethrough.limit-compiler-cores")) {
      CompilerPriority.limitCores();
    }
    WorkerServer.startWorkers(
        options.createClientConfig(),
        threadCount,
        minFailureTimeout,
        CompletableFuture.runAsync(WorkerWarmUp::runWarmUp));
    return Foreground.waitForSignal();
  }
}
