package dev.ridethrough.cli.cluster;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.ridethrough.broker.disk.PrivateDirectories;
import dev.ridethrough.migration.Migration;
import dev.ridethrough.runtime.config.ConfigurationException;
import dev.ridethrough.runtime.config.JsonFiles;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/** A cluster's directory: cluster.json, one subdirectory per node, logs and witness files. */
public final class ClusterDirectory {
  private record Header(int formatVersion) {}

  private final Path directory;

  private ClusterDirectory(Path directory) {
    this.directory = directory;
  }

  public static ClusterDirectory createDirectory(Path directory) {
    try {
      PrivateDirectories.createDirectory(directory.resolve("logs"));
      Files.createDirectories(directory.resolve("witness"));
      return new ClusterDirectory(directory.toRealPath());
    } catch (IOException e) {
      throw new ConfigurationException("data-dir=%s is not usable: %s".formatted(directory, e), e);
    }
  }

  static ClusterDirectory openDirectory(Path directory) {
    if (Files.notExists(new ClusterDirectory(directory).getDescriptorFile())) {
      throw new ConfigurationException(
          "data-dir=%s has no cluster.json; run `cluster start` first".formatted(directory));
    }
    return createDirectory(directory);
  }

  public ClusterDescriptor readDescriptor() {
    return findDescriptor().orElseThrow();
  }

  /** Replaces the descriptor, if there is one, under a lock that excludes other commands. */
  public synchronized ClusterDescriptor updateDescriptor(
      Function<Optional<ClusterDescriptor>, ClusterDescriptor> update) {
    try (FileChannel lockFile = FileChannel.open(directory.resolve(".lock"), CREATE, WRITE);
        var _ = lockFile.lock()) {
      requireOldReleaseStopped();
      ClusterDescriptor descriptor = resolveDataDirectories(update.apply(findDescriptor()));
      if (readFormatVersion() == 1 && hasMovedCredentials(readDescriptor())) {
        requireOldBrokersStopped(readDescriptor().withSettings(descriptor.settings()));
      }
      JsonFiles.writeFile(getDescriptorFile(), ClusterDescriptor.FORMAT_VERSION, descriptor);
      return descriptor;
    } catch (IOException e) {
      throw new ConfigurationException("data-dir=%s is not usable: %s".formatted(directory, e), e);
    }
  }

  /** Stores the descriptor for a start: {@code creator}'s, unless a node has started before. */
  ClusterDescriptor prepareDescriptor(
      UnaryOperator<ClusterDescriptor> resumer, Supplier<ClusterDescriptor> creator) {
    return updateDescriptor(
        stored ->
            checkNewJavaOptions(
                stored,
                stored
                    .filter(ClusterDescriptor::hasEverStarted)
                    .map(cluster -> requireEmptyNewBrokers(cluster, resumer.apply(cluster)))
                    // `remove-node` has deleted the last entry, but not its directory.
                    .or(
                        () ->
                            stored
                                .filter(cluster -> cluster.nodes().isEmpty())
                                .map(cluster -> requireEmptyNewBrokers(cluster, creator.get())))
                    .map(PostgresPorts::assignPorts)
                    .orElseGet(() -> PostgresPorts.assignPorts(creator.get()))));
  }

  /** Returns {@code updated}. A running node would read a wrong option only at its next start. */
  private static ClusterDescriptor checkNewJavaOptions(
      Optional<ClusterDescriptor> stored, ClusterDescriptor updated) {
    for (NodeRole role : NodeRole.values()) {
      String storedOptions =
          stored.map(cluster -> cluster.settings().getJavaOptions(role)).orElse("");
      if (!updated.listNodes(role).isEmpty()
          && !updated.settings().getJavaOptions(role).equals(storedOptions)) {
        NodeProcesses.checkJavaOptions(updated, role);
      }
    }
    return updated;
  }

  /**
   * Returns {@code resumed}. On the directory of a removed broker, a new one would stay removed.
   */
  private ClusterDescriptor requireEmptyNewBrokers(
      ClusterDescriptor stored, ClusterDescriptor resumed) {
    for (NodeEntry broker : resumed.listNodes(NodeRole.BROKER)) {
      Path dataDirectory = directory.resolve(broker.id());
      if (stored.nodes().stream().noneMatch(node -> node.id().equals(broker.id()))
          && Files.exists(dataDirectory.resolve("ordered"))) {
        throw new ConfigurationException(
            "%s holds the data of a removed broker; delete it to add %s"
                .formatted(dataDirectory, broker.id()));
      }
    }
    return resumed;
  }

  /**
   * Throws {@link ConfigurationException} if this directory is of an earlier release, and that
   * still runs.
   */
  void requireOldReleaseStopped() {
    int version = readFormatVersion();
    if (version == ClusterDescriptor.FORMAT_VERSION) {
      return;
    }
    ClusterDescriptor cluster = readDescriptor();
    for (NodeEntry node : NodeProcesses.resolveProcessIds(cluster.nodes())) {
      if (NodeProcesses.findProcess(node).isPresent()) {
        throw new ConfigurationException(
            "%s still runs %s; run `cluster stop` on all machines before you start this release"
                .formatted(node.id(), version == 1 ? "release 0.1.0" : "an earlier release"));
      }
    }
    // Moved credentials are known only to updateDescriptor, which then probes the brokers.
    if (version == 1 && !hasMovedCredentials(cluster)) {
      requireOldBrokersStopped(cluster);
    }
  }

  private int readFormatVersion() {
    return JsonFiles.readFile(getDescriptorFile(), ClusterDescriptor.FORMAT_VERSION, Header.class)
        .map(Header::formatVersion)
        .orElse(ClusterDescriptor.FORMAT_VERSION);
  }

  private static boolean hasMovedCredentials(ClusterDescriptor cluster) {
    return cluster.settings().credentialsDir() instanceof String path
        && Files.notExists(Path.of(path));
  }

  private static void requireOldBrokersStopped(ClusterDescriptor cluster) {
    LaunchSettings settings = cluster.settings();
    if (!cluster.listNodes(NodeRole.BROKER).isEmpty()
        || (settings.credentialsDir() != null && settings.kafkaConfigFile() == null)) {
      Migration.requireOldBrokersStopped(cluster.bootstrapServers(), settings.loadCredentials());
    }
  }

  /** Returns the rotated file of the node's log messages. */
  Path getLogFile(NodeEntry node) {
    return directory.resolve("logs", node.id() + ".log");
  }

  /** Returns the file that receives the node's standard output and error. */
  Path getOutputFile(NodeEntry node) {
    return directory.resolve("logs", node.id() + ".out");
  }

  /** The file lies outside the broker's directory, so it outlasts a rollback of that directory. */
  Path getWitnessFile(NodeEntry broker) {
    return directory.resolve("witness", broker.id() + ".json");
  }

  private Optional<ClusterDescriptor> findDescriptor() {
    return JsonFiles.readFile(
            getDescriptorFile(), ClusterDescriptor.FORMAT_VERSION, ClusterDescriptor.class)
        .map(
            cluster ->
                cluster.mapNodes(
                    node -> node.withUrl(cluster.settings().formatUrl(node.getEndpoint().port()))))
        .map(this::resolveDataDirectories);
  }

  /** Ignores the stored paths, so that a copied directory never controls the original's nodes. */
  private ClusterDescriptor resolveDataDirectories(ClusterDescriptor descriptor) {
    return descriptor.mapNodes(node -> node.withDataDir(directory.resolve(node.id()).toString()));
  }

  private Path getDescriptorFile() {
    return directory.resolve("cluster.json");
  }
}
