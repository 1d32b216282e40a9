package dev.ridethrough.cli.cluster;

import dev.ridethrough.broker.ordered.FaultTolerance;
import dev.ridethrough.migration.Migration;
import dev.ridethrough.runtime.config.ConfigurationException;
import dev.ridethrough.runtime.node.NodeDrain;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;

/** Starts and stops the nodes of one cluster directory. */
public final class ClusterLauncher {
  private static final Duration START_TIMEOUT = Duration.ofMinutes(2);

  private static final Duration DEGRADED_READY_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration MIGRATION_CHECK_INTERVAL = Duration.ofSeconds(30);
  private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(30);

  /** A process that has just been killed may hold its ports for a moment. */
  private static final Duration PORT_RELEASE_TIMEOUT = Duration.ofSeconds(3);

  private static final int OUTPUT_LINE_COUNT = 10;

  /** Whether the nodes share this process's group, and so the signals that are sent to it. */
  public enum Lifetime {
    ATTACHED,
    DETACHED
  }

  private final ClusterDirectory directory;
  private final Lifetime lifetime;
  private final List<String> extraArguments = new ArrayList<>();
  private final List<BrokerWaitReader> waitReaders = new CopyOnWriteArrayList<>();
  private boolean shutDown;

  ClusterLauncher(ClusterDirectory directory) {
    this(directory, Lifetime.DETACHED);
  }

  public ClusterLauncher(ClusterDirectory directory, Lifetime lifetime) {
    this.directory = directory;
    this.lifetime = lifetime;
  }

  /**
   * Starts those of {@code nodes} that are dead, and returns once they listen. If one fails, it
   * kills the ones that it has started.
   */
  public void startNodes(List<NodeEntry> nodes) throws InterruptedException {
    directory.updateDescriptor(
        stored -> {
          ClusterDescriptor cluster = stored.orElseThrow();
          return cluster.withNodes(NodeProcesses.resolveProcessIds(cluster.nodes()));
        });
    startDeadNodes(nodes);
    restartFirstBrokerForGrowth(nodes);
    restartBrokerForRaise(nodes);
  }

  private void startDeadNodes(List<NodeEntry> nodes) throws InterruptedException {
    List<NodeEntry> deadNodes =
        refreshNodes(nodes).stream()
            .filter(node -> NodeProcesses.findProcess(node).isEmpty())
            .sorted(Comparator.comparing(NodeEntry::role))
            .toList();
    checkPorts(deadNodes);
    List<Process> processes = new ArrayList<>();
    try {
      spawnNodes(deadNodes, processes);
    } catch (RuntimeException | InterruptedException e) {
      processes.forEach(Process::destroyForcibly);
      throw e;
    }
  }

  /** A broker admits no second one while its options list only itself. */
  private void restartFirstBrokerForGrowth(List<NodeEntry> nodes) throws InterruptedException {
    if (directory.readDescriptor().listBootstrapServers().size() > 1) {
      for (NodeEntry node : refreshNodes(nodes)) {
        if (node.role() == NodeRole.BROKER && NodeProcesses.runsWithOneBootstrapServer(node)) {
          killNodes(List.of(node));
          startDeadNodes(List.of(node));
        }
      }
    }
  }

  /** One broker's option raises the fault tolerance of the whole cluster. */
  private void restartBrokerForRaise(List<NodeEntry> nodes) throws InterruptedException {
    int faultTolerance = directory.readDescriptor().settings().getFaultTolerance();
    List<NodeEntry> brokers =
        refreshNodes(nodes).stream().filter(node -> node.role() == NodeRole.BROKER).toList();
    if (faultTolerance > FaultTolerance.DEFAULT_RACK_COUNT
        && !brokers.isEmpty()
        && directory.readDescriptor().listNodes(NodeRole.BROKER).stream()
            .noneMatch(broker -> NodeProcesses.runsWithFaultTolerance(broker, faultTolerance))) {
      killNodes(List.of(brokers.getLast()));
      startDeadNodes(List.of(brokers.getLast()));
    }
  }

  /** Returns once {@code nodes} are ready, and throws if one exits or the timeout passes. */
  public void awaitReady(List<NodeEntry> nodes) throws InterruptedException {
    try (ReadinessProbe probe = new ReadinessProbe(directory.readDescriptor())) {
      List<NodeEntry> currentNodes = refreshNodes(nodes);
      Duration timeout =
          ReadyTimeout.computeTimeout(
              directory.readDescriptor().listNodes(NodeRole.BROKER).stream()
                  .map(broker -> Path.of(broker.dataDir()))
                  .toList());
      for (NodeEntry node : currentNodes) {
        Polling.Condition ready =
            () -> {
              if (probe.isReady(node)) {
                return true;
              }
              currentNodes.forEach(this::requireRunning);
              waitReaders.forEach(reader -> reader.readNewWaits().forEach(System.err::println));
              return false;
            };
        if (!awaitBeyondMigration(ready, timeout)) {
          throw new ConfigurationException(
              "%s is running, but not ready after %d s; see %s"
                  .formatted(node.id(), timeout.toSeconds(), directory.getLogFile(node)));
        }
      }
    }
  }

  /** The timeout starts after any migration, whose duration grows with the log. */
  private boolean awaitBeyondMigration(Polling.Condition ready, Duration timeout)
      throws InterruptedException {
    while (!Polling.waitUntil(MIGRATION_CHECK_INTERVAL, ready)) {
      Optional<NodeEntry> broker =
          directory.readDescriptor().listNodes(NodeRole.BROKER).stream()
              .filter(node -> Migration.isInProgress(Path.of(node.dataDir())))
              .findFirst();
      if (broker.isEmpty()) {
        return Polling.waitUntil(timeout, ready);
      }
      System.err.println(
          "Migrating the log of release 0.1.0; see " + directory.getLogFile(broker.get()));
    }
    return true;
  }

  /**
   * Like {@link #awaitReady}, but returns false if the node may be waiting for a broker that is
   * down.
   */
  boolean awaitReadyIfPossible(NodeEntry node) throws InterruptedException {
    ClusterDescriptor cluster = directory.readDescriptor();
    long downCount =
        cluster.listNodes(NodeRole.BROKER).stream()
            .filter(
                broker ->
                    NodeProcesses.findProcess(broker).map(NodeProcesses::isPaused).orElse(true))
            .count();
    int faultTolerance = cluster.settings().getFaultTolerance();
    if (downCount == 0
        || (downCount <= faultTolerance
            && cluster.listBootstrapServers().size() > 2
            && node.role() != NodeRole.BROKER)) {
      awaitReady(List.of(node));
      return true;
    }
    // Of three voters, one without proof of its disk needs both others.
    try (ReadinessProbe probe = new ReadinessProbe(cluster)) {
      boolean isReady =
          downCount <= faultTolerance
              && Polling.waitUntil(DEGRADED_READY_TIMEOUT, () -> probe.isReady(node));
      requireRunning(cluster.requireNode(node.id()));
      return isReady;
    }
  }

  /** Adds an argument for the nodes that this launcher starts. It is not stored. */
  void addNodeArgument(String argument) {
    extraArguments.add(argument);
  }

  /** Sends SIGKILL. Nothing is lost, because brokers sync every append and no other node stores. */
  public void killNodes(List<NodeEntry> nodes) throws InterruptedException {
    List<ProcessHandle> processes = findProcesses(nodes);
    processes.forEach(ProcessHandle::destroyForcibly);
    if (!awaitExit(processes, EXIT_TIMEOUT)) {
      throw new ConfigurationException("the processes %s have not all exited".formatted(processes));
    }
  }

  /** Kills all nodes. No other thread can start one through this launcher afterwards. */
  public synchronized void shutDownCluster() throws InterruptedException {
    shutDown = true;
    killNodes(directory.readDescriptor().nodes());
  }

  /** Lets {@code nodes} hand over their work and exit, and kills those that do not. */
  void drainNodes(List<NodeEntry> nodes) throws InterruptedException {
    List<ProcessHandle> processes =
        findProcesses(nodes).stream().filter(process -> !NodeProcesses.isPaused(process)).toList();
    processes.forEach(ProcessHandle::destroy);
    awaitExit(processes, NodeDrain.DRAIN_TIMEOUT.plus(EXIT_TIMEOUT));
    killNodes(nodes);
  }

  /** Limits the JVMs that are starting at once, so that they do not starve the running brokers. */
  private void spawnNodes(List<NodeEntry> nodes, List<Process> processes)
      throws InterruptedException {
    record StartingNode(NodeEntry node, Process process) {}
    int maxStartingCount = Math.max(4, MachineSize.measureMachine().coreCount() / 2);
    Queue<NodeEntry> waitingNodes = new ArrayDeque<>(nodes);
    Queue<StartingNode> startingNodes = new ArrayDeque<>();
    while (!waitingNodes.isEmpty() || !startingNodes.isEmpty()) {
      if (!waitingNodes.isEmpty() && startingNodes.size() < maxStartingCount) {
        NodeEntry node = waitingNodes.remove();
        spawnNode(node, processes)
            .ifPresent(process -> startingNodes.add(new StartingNode(node, process)));
      } else {
        StartingNode starting = startingNodes.remove();
        awaitListening(starting.node(), starting.process());
      }
    }
  }

  /** Returns nothing if a concurrent command has started the node. */
  private synchronized Optional<Process> spawnNode(NodeEntry node, List<Process> processes) {
    if (shutDown) {
      throw new ConfigurationException("the cluster is stopping");
    }
    int previousCount = processes.size();
    directory.updateDescriptor(
        stored -> {
          ClusterDescriptor cluster = stored.orElseThrow();
          if (NodeProcesses.findProcess(cluster.requireNode(node.id())).isPresent()) {
            return cluster;
          }
          if (node.role() == NodeRole.BROKER) {
            waitReaders.add(new BrokerWaitReader(node.id(), directory.getLogFile(node)));
          }
          Process process =
              NodeProcesses.spawnProcess(directory, cluster, node, lifetime, extraArguments);
          processes.add(process);
          return cluster.mapNodes(
              entry -> entry.id().equals(node.id()) ? entry.withPid(process.pid()) : entry);
        });
    return processes.stream().skip(previousCount).findFirst();
  }

  private void awaitListening(NodeEntry node, Process process) throws InterruptedException {
    Polling.waitUntil(
        START_TIMEOUT, () -> !process.isAlive() || Ports.isListening(node.getEndpoint()));
    if (!process.isAlive() || !Ports.isListening(node.getEndpoint())) {
      throw createStartFailure(node);
    }
  }

  private void checkPorts(List<NodeEntry> nodes) throws InterruptedException {
    LaunchSettings settings = directory.readDescriptor().settings();
    for (NodeEntry node : nodes) {
      Polling.waitUntil(PORT_RELEASE_TIMEOUT, () -> Ports.findConflict(node, settings).isEmpty());
      Optional<String> conflict = Ports.findConflict(node, settings);
      if (conflict.isPresent()) {
        throw new ConfigurationException(
            conflict.get() + "; free the port, or give a new cluster another --base-port");
      }
    }
  }

  private void requireRunning(NodeEntry node) {
    if (NodeProcesses.findProcess(node).isEmpty()) {
      throw createStartFailure(node);
    }
  }

  private ConfigurationException createStartFailure(NodeEntry node) {
    List<String> lines;
    try (Stream<String> output = Files.lines(directory.getOutputFile(node))) {
      lines = output.toList();
    } catch (IOException e) {
      lines = List.of(e.toString());
    }
    return new ConfigurationException(
        "%s failed to start; see %s. Its output ends with:%n%s"
            .formatted(
                node.id(),
                directory.getLogFile(node),
                String.join(
                    System.lineSeparator(),
                    lines.subList(Math.max(0, lines.size() - OUTPUT_LINE_COUNT), lines.size()))));
  }

  private List<ProcessHandle> findProcesses(List<NodeEntry> nodes) {
    return NodeProcesses.resolveProcessIds(refreshNodes(nodes)).stream()
        .flatMap(node -> NodeProcesses.findProcess(node).stream())
        .toList();
  }

  /** Returns the entries with their current process IDs. */
  private List<NodeEntry> refreshNodes(List<NodeEntry> nodes) {
    ClusterDescriptor cluster = directory.readDescriptor();
    return nodes.stream().map(node -> cluster.requireNode(node.id())).toList();
  }

  private static boolean awaitExit(List<ProcessHandle> processes, Duration timeout)
      throws InterruptedException {
    return Polling.waitUntil(timeout, () -> processes.stream().allMatch(NodeProcesses::hasExited));
  }
}
