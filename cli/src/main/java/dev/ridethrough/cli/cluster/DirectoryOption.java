package dev.ridethrough.cli.cluster;

import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The option that names a cluster's directory. */
final class DirectoryOption {
  @Option(
      names = "--data-dir",
      paramLabel = "DIR",
      required = true,
      description = "Directory of cluster.json, the brokers' data and the logs.")
  private Path path;

  ClusterDirectory createDirectory() {
    return ClusterDirectory.createDirectory(path);
  }

  ClusterDirectory openDirectory() {
    return ClusterDirectory.openDirectory(path);
  }
}
