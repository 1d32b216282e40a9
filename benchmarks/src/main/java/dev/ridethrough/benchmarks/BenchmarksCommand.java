package dev.ridethrough.benchmarks;

import dev.ridethrough.benchmarks.flink.VersusFlinkCommand;
import dev.ridethrough.benchmarks.formats.FormatsBenchmark;
import dev.ridethrough.benchmarks.interfaces.InterfacesCommand;
import dev.ridethrough.benchmarks.operator.OperatorBenchmarks;
import dev.ridethrough.benchmarks.store.StoreBenchmark;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ScopeType;

/** The entry point of {@code benchmarks/run}. */
@Command(
    name = "benchmarks/run",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    scope = ScopeType.INHERIT,
    subcommands = {
      GridwellScenario.class,
      ColdStartScenario.class,
      NewJobScenario.class,
      JobUpdateScenario.class,
      GrowthScenario.class,
      RackLossScenario.class,
      AllRolesRackLossScenario.class,
      SecondRackScenario.class,
      TwoRacksScenario.class,
      StragglersScenario.class,
      GrayFailuresScenario.class,
      SurgeScenario.class,
      LatenessScenario.class,
      FanInScenario.class,
      SharedHostsScenario.class,
      LongReplayScenario.class,
      DailyTotalScenario.class,
      TradeScenario.class,
      OperatorBenchmarks.class,
      FormatsBenchmark.class,
      StoreBenchmark.class,
      VersusFlinkCommand.class,
      InterfacesCommand.class,
    })
public final class BenchmarksCommand {
  private BenchmarksCommand() {}

  public static void main(String[] arguments) {
    System.exit(
        new CommandLine(new BenchmarksCommand())
            .setCaseInsensitiveEnumValuesAllowed(true)
            .execute(arguments));
  }
}
