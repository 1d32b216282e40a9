package dev.ridethrough.cli.cluster;

import dev.ridethrough.broker.ordered.FaultTolerance;
import dev.ridethrough.migration.Migration;
import dev.ridethrough.runtime.config.ConfigurationException;
import dev.ridethrough.runtime.config.Endpoint;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Starts a whole cluster on this machine. */
@Command(
    name = "start",
    description = {
      "Starts a cluster on loopback, or resumes the one in DIR, and waits until it is ready.",
      "A new cluster has 3 racks, 3 brokers, 2 gateways and 3 workers by default, or 5, 5, 3 and 5"
          + " with --fault-tolerance 2."
    })
final class ClusterStartCommand implements Callable<Integer> {
  @Mixin private DirectoryOption directoryOption;
  @Mixin private LaunchOptions launchOptions;

  @Option(
      names = "--racks",
      paramLabel = "N",
      description = "Racks to deal each role to; may grow later.")
  private @Nullable Integer rackCount;

  @Option(names = "--brokers", paramLabel = "N", description = "Brokers to run; may grow later.")
  private @Nullable Integer brokerCount;

  @Option(
      names = "--bootstrap-servers",
      paramLabel = "HOST:PORT",
      split = ",",
      description = "With --brokers 0, the brokers, which run elsewhere.")
  private @Nullable List<Endpoint> bootstrapServers;

  /**
   * Saves several seconds. It is off by default, because the first results may then be late. Set it
   * in tests that check no delay. See journal/cold-start.md.
   */
  @Option(
      names = "--skip-warm-up",
      fallbackValue = "true",
      description = "Returns sooner, but the first results may be late.")
  private boolean skipsWarmUp;

  @Override
  public Integer call() throws InterruptedException {
    ClusterDirectory directory = directoryOption.createDirectory();
    ClusterDescriptor cluster =
        directory.prepareDescriptor(this::resumeCluster, this::createCluster);
    ClusterLauncher launcher = new ClusterLauncher(directory);
    launcher.startNodes(cluster.nodes());
    launcher.awaitReady(cluster.nodes());
    boolean hasStartedNodes = !directory.readDescriptor().nodes().equals(cluster.nodes());
    if (hasStartedNodes && !skipsWarmUp && !cluster.listNodes(NodeRole.GATEWAY).isEmpty()) {
      warmUpCluster(cluster);
    }
    System.out.printf("The cluster is ready, with %d nodes.%n", cluster.nodes().size());
    for (NodeEntry gateway : cluster.listNodes(NodeRole.GATEWAY)) {
      System.out.printf("%s: %s%n", gateway.id(), gateway.url());
    }
    for (NodeEntry gateway : cluster.listNodes(NodeRole.GATEWAY)) {
      System.out.printf("PostgreSQL clients of %s: %s%n", gateway.id(), gateway.postgresUrl());
    }
    return ExitCode.OK;
  }

  /** A failure is only a warning, because a cold cluster gives correct results. */
  private static void warmUpCluster(ClusterDescriptor cluster) throws InterruptedException {
    try {
      ClusterWarmUp.warmUpCluster(cluster);
    } catch (ConfigurationException e) {
      System.err.println("warning: " + e.getMessage());
    }
  }

  ClusterDescriptor createCluster() {
    int faultTolerance = launchOptions.getFaultTolerance();
    int replicaCount = FaultTolerance.countReplicas(faultTolerance);
    ClusterDescriptor brokers =
        ClusterLayout.createLocalCluster(
            Objects.requireNonNullElse(rackCount, replicaCount),
            Objects.requireNonNullElse(brokerCount, replicaCount),
            launchOptions.getBasePort(),
            launchOptions.createSettings(
                LaunchSettings.LOOPBACK_HOST, LaunchSettings.LOOPBACK_HOST));
    if (brokers.nodes().isEmpty()) {
      if (bootstrapServers == null) {
        throw new ConfigurationException("brokers=0 requires --bootstrap-servers");
      }
      brokers = brokers.withBootstrapServers(bootstrapServers);
    } else if (bootstrapServers != null
        && !brokers.listBootstrapServers().containsAll(bootstrapServers)) {
      throw new ConfigurationException(
          "bootstrap-servers=%s names other brokers, which requires --brokers 0; omit it to run the brokers here"
              .formatted(Endpoint.joinEndpoints(bootstrapServers)));
    }
    return checkRacks(launchOptions.addNodes(brokers, faultTolerance + 1, replicaCount));
  }

  /** Refuses a fault tolerance that the brokers cannot reach, and warns of other roles. */
  private static ClusterDescriptor checkRacks(ClusterDescriptor cluster) {
    int faultTolerance = cluster.settings().getFaultTolerance();
    if (faultTolerance == FaultTolerance.DEFAULT_RACK_COUNT) {
      return cluster;
    }
    for (NodeRole role : NodeRole.values()) {
      long rackCount = cluster.listNodes(role).stream().map(NodeEntry::rack).distinct().count();
      int requiredCount =
          role == NodeRole.BROKER
              ? FaultTolerance.countReplicas(faultTolerance)
              : faultTolerance + 1;
      String message =
          "fault-tolerance=%d needs %ss in %d racks, but they are in %d; raise --racks or --%2$ss"
              .formatted(faultTolerance, role.getCommandName(), requiredCount, rackCount);
      if (rackCount < requiredCount && role == NodeRole.BROKER) {
        throw new ConfigurationException(message);
      } else if (rackCount < requiredCount) {
        System.err.println("warning: " + message);
      }
    }
    return cluster;
  }

  ClusterDescriptor resumeCluster(ClusterDescriptor stored) {
    ClusterDescriptor cluster =
        rackCount != null && rackCount > stored.racks().size() && stored.idPrefix().isEmpty()
            ? stored.withRacks(ClusterLayout.listRacks(rackCount))
            : stored;
    LaunchOptions.warnIfIgnored("racks", rackCount, cluster.racks().size());
    ClusterLayout layout = new ClusterLayout(cluster);
    if (brokerCount != null && !cluster.listNodes(NodeRole.BROKER).isEmpty()) {
      layout.growRole(NodeRole.BROKER, brokerCount);
    }
    ClusterDescriptor grown = layout.buildDescriptor();
    if (grown.nodes().size() > cluster.nodes().size()) {
      requireMigrated(cluster.listNodes(NodeRole.BROKER));
    }
    if (bootstrapServers != null) {
      LaunchOptions.warnIfIgnored(
          "bootstrap-servers", Endpoint.joinEndpoints(bootstrapServers), grown.bootstrapServers());
    }
    LaunchOptions.warnIfIgnored("brokers", brokerCount, grown.listNodes(NodeRole.BROKER).size());
    ClusterDescriptor updated = launchOptions.updateCluster(grown);
    // A directory of `cluster join` has only some of the nodes.
    return updated.idPrefix().isEmpty() ? checkRacks(updated) : updated;
  }

  /** The migration would count each new broker as a lost disk. */
  private void requireMigrated(List<NodeEntry> brokers) {
    for (NodeEntry broker : brokers) {
      try {
        if (Migration.isRequired(Path.of(broker.dataDir()))) {
          throw new ConfigurationException(
              "brokers=%d adds brokers, but %s still has a log of release 0.1.0; finish the upgrade with --brokers %d first"
                  .formatted(brokerCount, broker.id(), brokers.size()));
        }
      } catch (IOException e) {
        throw new ConfigurationException(
            "data-dir=%s is not usable: %s".formatted(broker.dataDir(), e), e);
      }
    }
  }
}
