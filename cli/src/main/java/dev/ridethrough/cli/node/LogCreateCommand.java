package dev.ridethrough.cli.node;

import dev.ridethrough.runtime.broker.BrokerFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** It is no option of the broker, which would still be set when the disk has been lost. */
@Command(
    name = "create",
    description = "Prepares an empty directory, on which a broker may found a cluster of one.")
public final class LogCreateCommand implements Callable<Integer> {
  @Option(
      names = "--data-dir",
      paramLabel = "DIR",
      required = true,
      description = "The broker's --data-dir.")
  private Path dataDirectory;

  @Override
  public Integer call() throws IOException {
    BrokerFiles.createLog(dataDirectory.toAbsolutePath());
    return 0;
  }
}
