package dev.ridethrough.cli.node;

import dev.ridethrough.broker.ordered.FaultTolerance;
import dev.ridethrough.runtime.config.ConfigurationException;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The option of {@code broker}, which the cluster commands pass on. */
public final class FaultToleranceOption {
  public static final String NAME = "--fault-tolerance";

  @Option(
      names = NAME,
      paramLabel = "N",
      description =
          "Racks that may be lost with their disks: 1, or 2 with brokers in five racks. It can be"
              + " raised later, but not lowered. Default: 1.")
  private @Nullable Integer rackCount;

  /** Returns the value if it was given. Throws if it is invalid. */
  public Optional<Integer> findRackCount() {
    if (rackCount != null && (rackCount < 1 || rackCount > FaultTolerance.MAX_RACK_COUNT)) {
      throw new ConfigurationException("fault-tolerance=%d must be 1 or 2".formatted(rackCount));
    }
    return Optional.ofNullable(rackCount);
  }
}
