package dev.ridethrough.cli.node;

import dev.ridethrough.runtime.http.GatewayServer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The gateway role. */
@Command(name = "gateway", description = "Runs one gateway in the foreground. SIGTERM drains it.")
public final class GatewayCommand implements Callable<Integer> {
  @Mixin private NodeOptions options;

  @Option(
      names = "--external-kafka-config",
      paramLabel = "FILE",
      split = ",",
      description =
          "Client properties, with bootstrap.servers, of a cluster that jobs read or write.")
  private List<Path> externalKafkaConfigFiles = new ArrayList<>();

  @Override
  public Integer call() throws InterruptedException {
    GatewayServer.startGateway(options.createConfig(), externalKafkaConfigFiles);
    return Foreground.waitForSignal();
  }
}
