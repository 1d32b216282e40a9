package dev.ridethrough.benchmarks.operator;

import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The Gridwell job and its input, for the benchmarks that run the operators without a cluster. */
final class InputOptions {
  @Option(names = "--job-file")
  Path jobFile = Path.of("examples/gridwell.yaml");

  @Option(names = "--meters")
  int meterCount = 9_000_000;

  @Option(names = "--feeders")
  int feederCount = 6_000;

  @Option(names = "--districts")
  int districtCount = 200;

  @Option(names = "--partitions")
  int partitionCount = 64;

  @Option(names = "--rate", description = "Readings per second of event time.")
  int readingsPerSecond = 2_000_000;

  @Option(names = "--surge-start-millis", description = "Event time at which a 4x surge starts.")
  long surgeStartMillis = Long.MAX_VALUE;

  @Option(names = "--string-ids")
  boolean stringIds;

  @Option(names = "--cyclic", description = "Meters report in a fixed order instead of at random.")
  boolean cyclic;

  @Option(names = "--seed")
  long seed = 1;
}
