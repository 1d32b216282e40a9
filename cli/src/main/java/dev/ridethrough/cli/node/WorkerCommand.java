package dev.ridethrough.cli.node;

import dev.ridethrough.runtime.node.WorkerServer;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** The worker role. */
@Command(name = "worker", description = "Runs one worker in the foreground. SIGTERM drains it.")
public final class WorkerCommand implements Callable<Integer> {
  @Mixin private NodeOptions options;

  @Override
  public Integer call() throws InterruptedException {
    WorkerServer.startWorker(options.createConfig());
    return Foreground.waitForSignal();
  }
}
