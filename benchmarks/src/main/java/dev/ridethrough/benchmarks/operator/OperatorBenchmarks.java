package dev.ridethrough.benchmarks.operator;

import picocli.CommandLine.Command;

/** The benchmarks that run the operators in one process, without a cluster. */
@Command(
    name = "operators",
    description = "Measures the operators without a cluster.",
    subcommands = {
      OperatorBenchmark.class,
      AvailabilityBenchmark.class,
      OpenPaneBackupBenchmark.class
    })
public final class OperatorBenchmarks {}
