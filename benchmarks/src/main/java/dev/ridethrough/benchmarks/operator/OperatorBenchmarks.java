package dev.ridethrough.benchmarks.operator;

import picocli.CommandLine;
import picocli.CommandLine.Command;

/** The entry point of {@code benchmarks/operators}. */
@Command(
    name = "operators",
    subcommands = {
      OperatorBenchmark.class,
      AvailabilityBenchmark.class,
      CommandLine.HelpCommand.class
    })
public final class OperatorBenchmarks {
  private OperatorBenchmarks() {}

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new OperatorBenchmarks()).execute(arguments));
  }
}
