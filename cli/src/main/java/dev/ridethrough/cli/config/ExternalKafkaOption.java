package dev.ridethrough.cli.config;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The files with which gateways reach the secured Kafka clusters of sources and sinks. */
public final class ExternalKafkaOption {
  @Option(
      names = "--external-kafka-config",
      paramLabel = "FILE",
      split = ",",
      description =
          "Client properties, with bootstrap.servers, of a cluster that jobs read or write.")
  private List<Path> files = new ArrayList<>();

  public List<Path> listFiles() {
    return files.stream().map(Path::toAbsolutePath).toList();
  }

  /** Returns the option's value with absolute paths, or null if it was not given. */
  public @Nullable String formatFiles() {
    return files.isEmpty()
        ? null
        : listFiles().stream().map(Path::toString).collect(Collectors.joining(","));
  }
}
