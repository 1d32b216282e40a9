package dev.ridethrough.cli.node;

import dev.ridethrough.cli.config.ExternalKafkaOption;
import dev.ridethrough.postgres.PostgresServer;
import dev.ridethrough.postgres.QueryLimits;
import dev.ridethrough.runtime.api.GatewayApi;
import dev.ridethrough.runtime.node.NodeConfig;
import dev.ridethrough.runtime.server.GatewayServer;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The gateway role. */
@Command(name = "gateway", description = "Runs one gateway in the foreground. SIGTERM drains it.")
public final class GatewayCommand implements Callable<Integer> {
  @Mixin private NodeOptions options;

  @Mixin private ExternalKafkaOption externalKafka;

  @Option(
      names = "--postgres-port",
      paramLabel = "PORT",
      description = "Port of the PostgreSQL protocol; 0 is any free port, which the log names.")
  private int postgresPort;

  @Option(
      names = "--revocations-dir",
      paramLabel = "DIR",
      description =
          "Where revoked tokens are noted, so that no restore of a backup revives them. Default:"
              + " `revoked` in the credentials directory.")
  private @Nullable Path revocationDirectory;

  @Override
  public Integer call() throws InterruptedException {
    NodeConfig config = options.createClientConfig();
    GatewayServer.startGateway(
        config,
        externalKafka.listFiles(),
        revocationDirectory,
        CompletableFuture.runAsync(GatewayWarmUp::runWarmUp),
        api -> startPostgresServer(config, api));
    return Foreground.waitForSignal();
  }

  private void startPostgresServer(NodeConfig config, GatewayApi api) {
    PostgresServer server =
        new PostgresServer(
            config.listen().withPort(postgresPort),
            config.credentials(),
            token -> api.results().openSource(api.authenticator().resolvePrincipal(token)),
            QueryLimits.fromRuntime());
    LoggerFactory.getLogger(GatewayCommand.class)
        .info(
            "Serving the PostgreSQL protocol on {}", config.advertise().withPort(server.getPort()));
  }
}
