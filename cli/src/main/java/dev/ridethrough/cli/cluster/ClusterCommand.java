package dev.ridethrough.cli.cluster;

import dev.ridethrough.cli.node.BrokerCommand;
import dev.ridethrough.runtime.config.ConfigurationException;
import java.net.URI;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that manage this machine's node processes. */
@Command(
    name = "cluster",
    description = "Starts, inspects and stops the nodes on this machine.",
    subcommands = {ClusterStartCommand.class, ClusterJoinCommand.class})
public final class ClusterCommand {
  private static final String READY = "ready";

  @Command(
      name = "start-node",
      description = "Starts a dead node again, also without its directory.")
  void startNode(
      @Mixin DirectoryOption directoryOption,
      @Parameters(paramLabel = "ID") String nodeId,
      @Option(
              names = BrokerCommand.TRUST_DISK_OPTION,
              fallbackValue = "true",
              description = BrokerCommand.TRUST_DISK_DESCRIPTION)
          boolean trustsDisk)
      throws InterruptedException {
    ClusterDirectory directory = directoryOption.openDirectory();
    List<NodeEntry> nodes = List.of(directory.readDescriptor().requireNode(nodeId));
    ClusterLauncher launcher = new ClusterLauncher(directory);
    if (trustsDisk && nodes.getFirst().role() == NodeRole.BROKER) {
      launcher.addNodeArgument(BrokerCommand.TRUST_DISK_OPTION);
    }
    launcher.startNodes(nodes);
    if (launcher.awaitReadyIfPossible(nodes.getFirst())) {
      System.out.println(nodeId + " is ready.");
    } else {
      System.out.println(nodeId + " is running, and gets ready once more brokers are running.");
    }
  }

  @Command(name = "stop-node", description = "Lets a node hand over its work, and then stops it.")
  void stopNode(
      @Mixin DirectoryOption directoryOption, @Parameters(paramLabel = "ID") String nodeId)
      throws InterruptedException {
    ClusterDirectory directory = directoryOption.openDirectory();
    new ClusterLauncher(directory)
        .drainNodes(List.of(directory.readDescriptor().requireNode(nodeId)));
    System.out.println(nodeId + " has stopped.");
  }

  @Command(
      name = "remove-node",
      description =
          "Stops a node, and deletes its entry in cluster.json. For a broker, run `brokers remove`"
              + " first.")
  void removeNode(
      @Mixin DirectoryOption directoryOption,
      @Parameters(paramLabel = "ID") String nodeId,
      @Option(
              names = "--url",
              paramLabel = "URL",
              split = ",",
              description = "Gateways that confirm a broker's removal, if this machine has none.")
          @Nullable List<URI> urls)
      throws InterruptedException {
    ClusterDirectory directory = directoryOption.openDirectory();
    NodeEntry node = directory.readDescriptor().requireNode(nodeId);
    if (directory.readDescriptor().withoutNode(node).bootstrapServers().isEmpty()) {
      throw new ConfigurationException(nodeId + " is the only broker");
    }
    directory.requireOldReleaseStopped();
    if (node.role() == NodeRole.BROKER) {
      BrokerRemoval.requireRemoved(
          directory.readDescriptor(), nodeId, urls == null ? List.of() : urls);
    }
    new ClusterLauncher(directory).drainNodes(List.of(node));
    directory.updateDescriptor(stored -> stored.orElseThrow().withoutNode(node));
    System.out.printf("%s is removed. You may delete %s.%n", nodeId, node.dataDir());
  }

  @Command(name = "restart", description = "Drains and restarts the nodes, one at a time.")
  void restartNodes(@Mixin DirectoryOption directoryOption) throws InterruptedException {
    ClusterDirectory directory = directoryOption.openDirectory();
    directory.requireOldReleaseStopped();
    ClusterDescriptor cluster = directory.readDescriptor();
    cluster.settings().checkKafkaFiles(cluster);
    for (NodeEntry node : NodeProcesses.resolveProcessIds(cluster.nodes())) {
      if (NodeProcesses.findProcess(node).map(NodeProcesses::isPaused).orElse(true)) {
        throw new ConfigurationException(
            "%s is not running; start it before a rolling restart".formatted(node.id()));
      }
    }
    ClusterLauncher launcher = new ClusterLauncher(directory);
    launcher.awaitReady(cluster.nodes());
    for (NodeEntry node : cluster.nodes()) {
      launcher.drainNodes(List.of(node));
      launcher.startNodes(List.of(node));
      launcher.awaitReady(List.of(node));
      System.out.println(node.id() + " has restarted.");
    }
  }

  @Command(
      name = "warm-up",
      description = "Runs a temporary job, so that the first results of a new cluster are on time.")
  void warmUpCluster(@Mixin DirectoryOption directoryOption) throws InterruptedException {
    ClusterDirectory directory = directoryOption.openDirectory();
    ClusterDescriptor cluster = directory.readDescriptor();
    if (cluster.listNodes(NodeRole.GATEWAY).isEmpty()) {
      throw new ConfigurationException("run `cluster warm-up` on a machine that has a gateway");
    }
    new ClusterLauncher(directory).awaitReady(cluster.nodes());
    printWarmUpOutcome(ClusterWarmUp.warmUpCluster(cluster));
  }

  @Command(
      name = "warm-up-remote",
      description = "Like warm-up, for nodes that `cluster` did not start, such as pods.")
  void warmUpRemoteCluster(
      @Parameters(paramLabel = "URL", description = "A gateway.") URI gatewayUrl,
      @Option(
              names = "--credentials",
              paramLabel = "DIR",
              description = "Directory from `credentials create`.")
          @Nullable String credentialsDirectory,
      @Option(
              names = "--nodes",
              paramLabel = "N",
              defaultValue = "0",
              description = "Waits for up to 2 minutes until N gateways and workers are active.")
          int nodeCount)
      throws InterruptedException {
    if (gatewayUrl.getHost() == null || !String.valueOf(gatewayUrl.getScheme()).matches("https?")) {
      throw new ConfigurationException(
          "URL=%s must be like https://HOST:PORT".formatted(gatewayUrl));
    }
    printWarmUpOutcome(ClusterWarmUp.warmUpCluster(gatewayUrl, credentialsDirectory, nodeCount));
  }

  private static void printWarmUpOutcome(boolean hasRun) {
    System.out.println(
        hasRun
            ? "The cluster is warmed up."
            : "Skipped the warm-up, because the cluster has a job or has no worker.");
  }

  @Command(name = "status", description = "Lists the nodes and their states.")
  int printStatus(
      @Mixin DirectoryOption directoryOption,
      @Option(
              names = "--check",
              fallbackValue = "true",
              description = "Exits with 1 unless every node is ready.")
          boolean check)
      throws InterruptedException {
    ClusterDescriptor cluster = directoryOption.openDirectory().readDescriptor();
    int idWidth = cluster.nodes().stream().mapToInt(node -> node.id().length()).max().orElse(2);
    String rowFormat = "%-" + idWidth + "s  %-10s  %-8s  %-9s  %s%n";
    System.out.printf(rowFormat, "ID", "RACK", "PID", "STATE", "URL");
    List<NodeEntry> nodes = NodeProcesses.resolveProcessIds(cluster.nodes());
    List<NodeEntry> readyNodes;
    try (ReadinessProbe probe = new ReadinessProbe(cluster)) {
      readyNodes = probe.listReadyNodes(nodes.stream().filter(ClusterCommand::isRunning).toList());
    }
    boolean allReady = true;
    for (NodeEntry node : nodes) {
      Optional<ProcessHandle> process = NodeProcesses.findProcess(node);
      String state =
          process.isEmpty() ? "dead" : describeState(process.get(), readyNodes.contains(node));
      allReady &= state.equals(READY);
      String pid = process.map(handle -> Long.toString(handle.pid())).orElse("-");
      System.out.printf(rowFormat, node.id(), node.rack(), pid, state, node.url());
    }
    return check && !allReady ? ExitCode.SOFTWARE : ExitCode.OK;
  }

  @Command(
      name = "stop",
      description = "Stops all nodes at once, paused ones too. No data is lost.")
  void stopNodes(@Mixin DirectoryOption directoryOption) throws InterruptedException {
    new ClusterLauncher(directoryOption.openDirectory()).shutDownCluster();
    System.out.println("All nodes have stopped.");
  }

  private static boolean isRunning(NodeEntry node) {
    return !NodeProcesses.findProcess(node).map(NodeProcesses::isPaused).orElse(true);
  }

  private static String describeState(ProcessHandle process, boolean isReady) {
    if (NodeProcesses.isPaused(process)) {
      return "paused";
    }
    return isReady ? READY : "not-ready";
  }
}
