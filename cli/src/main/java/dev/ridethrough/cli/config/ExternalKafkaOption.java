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
          "Client properties, with bootstrap.servers, of a cluster that jobs read or write."
              + " An empty value names none.")
  private List<Path> files = new ArrayList<>();

  public List<Path> listFiles() {
    return files.stream()
        .filter(file -> !file.toString().isEmpty())
        .map(Path::toAbsolutePath)
        .toList();
  }

  /** Returns whether the option was given, also with an empty value. */
  public boolean isGiven() {
    return !files.isEmpty();
  }

  /** Returns the option's value with absolute paths, or null if it names no file. */
  public @Nullable String formatFiles() {
    return listFiles().isEmpty()
        ? null
        : listFiles().stream().map(Path::toString).collect(Collectors.joining(","));
  }
}
