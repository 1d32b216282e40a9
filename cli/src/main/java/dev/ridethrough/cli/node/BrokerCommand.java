package dev.ridethrough.cli.node;

import dev.ridethrough.broker.ordered.FaultTolerance;
import dev.ridethrough.migration.Migration;
import dev.ridethrough.runtime.broker.BrokerFiles;
import dev.ridethrough.runtime.broker.BrokerServer;
import dev.ridethrough.runtime.config.BrokerPorts;
import dev.ridethrough.runtime.config.ConfigurationException;
import dev.ridethrough.runtime.node.NodeConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The broker role. */
@Command(name = "broker", description = "Runs one broker in the foreground.")
public final class BrokerCommand implements Callable<Integer> {
  public static final String TRUST_DISK_OPTION = "--trust-disk";
  public static final String TRUST_DISK_DESCRIPTION =
      "Lets a broker vote without proof that its disk is current. An old disk then loses records.";

  @Mixin private NodeOptions options;
  @Mixin private FaultToleranceOption faultTolerance;

  @Option(
      names = "--witness-file",
      paramLabel = "FILE",
      description =
          "File that locates the proof that --data-dir is current. Default: witness.json in"
              + " --data-dir.")
  private @Nullable Path witnessFile;

  /**
   * Lets a broker vote after a reboot while another voter is lost. It is off by default, because an
   * old disk could then overwrite acknowledged records. Set it once, for a disk that is known to be
   * current. See journal/broker-process.md.
   */
  @Option(names = TRUST_DISK_OPTION, fallbackValue = "true", description = TRUST_DISK_DESCRIPTION)
  private boolean trustsDisk;

  @Override
  public Integer call() throws IOException, InterruptedException {
    NodeConfig config = options.createConfig();
    BrokerPorts.requireListed(config.advertise(), config.bootstrapServers());
    Path dataDirectory = options.requireDataDirectory();
    checkOnlyDisk(dataDirectory);
    Path witness = Objects.requireNonNullElse(witnessFile, dataDirectory.resolve("witness.json"));
    BrokerServer server =
        new BrokerServer(
            config,
            new BrokerFiles(dataDirectory, witness.toAbsolutePath(), trustsDisk),
            faultTolerance.findRackCount().orElse(FaultTolerance.DEFAULT_RACK_COUNT));
    server.startServer(Migration.attachToServer(config, dataDirectory, server));
    return Foreground.waitForSignal();
  }

  /**
   * The first broker of a grown cluster may have lost its disk, and still have its first options.
   */
  private void checkOnlyDisk(Path dataDirectory) {
    if (options.getBootstrapServers().size() > 1 || BrokerFiles.hasLog(dataDirectory)) {
      return;
    }
    String cause =
        witnessFile != null && Files.exists(witnessFile)
            ? "the only broker has run before, but data-dir=%s is empty; restore it"
            : "data-dir=%s is empty, and --bootstrap-servers lists no other broker; list all"
                + " brokers of its cluster";
    throw new ConfigurationException(
        (cause
                + ", or run `ridethrough log create --data-dir %1$s` to begin a new cluster of one"
                + " broker")
            .formatted(dataDirectory));
  }
}
