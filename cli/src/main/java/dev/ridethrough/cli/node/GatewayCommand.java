package dev.ridethrough.cli.node;

import dev.ridethrough.cli.config.ExternalKafkaOption;
import dev.ridethrough.runtime.server.GatewayServer;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** The gateway role. */
@Command(name = "gateway", description = "Runs one gateway in the foreground. SIGTERM drains it.")
public final class GatewayCommand implements Callable<Integer> {
  @Mixin private NodeOptions options;

  @Mixin private ExternalKafkaOption externalKafka;

  @Override
  public Integer call() throws InterruptedException {
    GatewayServer.startGateway(
        options.createClientConfig(),
        externalKafka.listFiles(),
        CompletableFuture.runAsync(GatewayWarmUp::runWarmUp));
    return Foreground.waitForSignal();
  }
}
