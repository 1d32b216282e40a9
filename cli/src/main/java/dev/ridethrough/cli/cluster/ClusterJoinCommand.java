package dev.ridethrough.cli.cluster;

import dev.ridethrough.runtime.config.Endpoint;
import dev.ridethrough.runtime.node.NodeConfig;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Starts one machine's share of a cluster. */
@Command(
    name = "join",
    description = {
      "Starts this machine's nodes of a cluster that spans machines.",
      "By default that is one worker. It returns once the nodes listen, so machines may start in"
          + " any order; `cluster status` tells when they are ready."
    })
final class ClusterJoinCommand implements Callable<Integer> {
  @Mixin private DirectoryOption directoryOption;
  @Mixin private LaunchOptions launchOptions;

  @Option(
      names = "--host",
      required = true,
      description = "Name or address by which other machines reach this one.")
  private String host;

  @Option(
      names = "--listen-host",
      paramLabel = "HOST",
      description = "What to bind. Default: --host.")
  private @Nullable String listenHost;

  @Option(names = "--rack", required = true, description = "This machine's failure domain.")
  private String rack;

  @Option(
      names = "--bootstrap-servers",
      paramLabel = "HOST:PORT",
      split = ",",
      required = true,
      description = "All brokers, in the same order on every machine.")
  private List<Endpoint> bootstrapServers;

  @Option(
      names = "--broker-port",
      paramLabel = "PORT",
      description = "Also runs the broker that --bootstrap-servers lists as this host and port.")
  private @Nullable Integer brokerPort;

  @Override
  public Integer call() throws InterruptedException {
    ClusterDirectory directory = directoryOption.createDirectory();
    ClusterDescriptor cluster =
        directory.prepareDescriptor(this::resumeMachine, this::createMachine);
    new ClusterLauncher(directory).startNodes(cluster.nodes());
    System.out.printf("%d nodes are running on this machine.%n", cluster.nodes().size());
    return ExitCode.OK;
  }

  private ClusterDescriptor createMachine() {
    int basePort = launchOptions.getBasePort();
    LaunchSettings settings =
        launchOptions.createSettings(host, Objects.requireNonNullElse(listenHost, host));
    NodeConfig.checkExposure(
        new Endpoint(settings.listenHost(), basePort), settings.loadCredentials());
    ClusterLayout layout =
        new ClusterLayout(
            new ClusterDescriptor(
                Endpoint.joinEndpoints(bootstrapServers),
                List.of(),
                List.of(rack),
                host + "-" + basePort + "-",
                basePort,
                settings));
    if (brokerPort != null) {
      layout.addBroker(brokerPort);
    }
    return launchOptions.addNodes(layout.buildDescriptor(), 0, 1);
  }

  private ClusterDescriptor resumeMachine(ClusterDescriptor cluster) {
    LaunchOptions.warnIfIgnored("host", host, cluster.settings().host());
    LaunchOptions.warnIfIgnored("rack", rack, cluster.racks().getFirst());
    if (Collections.disjoint(bootstrapServers, cluster.listBootstrapServers())) {
      LaunchOptions.warnIfIgnored(
          "bootstrap-servers",
          Endpoint.joinEndpoints(bootstrapServers),
          cluster.bootstrapServers());
      return launchOptions.updateCluster(cluster);
    }
    ClusterLayout layout = new ClusterLayout(cluster.withBootstrapServers(bootstrapServers));
    if (brokerPort != null && cluster.listNodes(NodeRole.BROKER).isEmpty()) {
      layout.addBroker(brokerPort);
    }
    return launchOptions.updateCluster(layout.buildDescriptor());
  }
}
