package dev.ridethrough.benchmarks.flink;

import dev.ridethrough.benchmarks.Scenario;
import dev.ridethrough.verification.history.Distribution;
import dev.ridethrough.verification.run.Progress;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs Flink and Ridethrough alternately, and prints the ratios of their median figures. */
@Command(
    name = "versus-flink",
    description =
        "Compares CPU cost and recovery delay with Flink on the same JDK, cores and data.")
public final class VersusFlinkCommand implements Callable<Integer> {
  enum Comparison {
    WORKER_CPU("readings_per_cpu_second"),
    JSON_CPU("readings_per_cpu_second"),
    RECOVERY_DELAY("delay_max_ms");

    private final String valueName;

    Comparison(String valueName) {
      this.valueName = valueName;
    }
  }

  enum Engine {
    FLINK,
    RIDETHROUGH
  }

  @Mixin private final ComparisonOptions options = new ComparisonOptions();

  @Option(names = "--comparisons", split = ",", description = "Any of ${COMPLETION-CANDIDATES}.")
  private List<Comparison> comparisons = List.of(Comparison.values());

  @Option(
      names = "--engines",
      split = ",",
      description = "Any of ${COMPLETION-CANDIDATES}. Ratios need both.")
  private List<Engine> engines = List.of(Engine.values());

  @Option(names = "--runs", description = "Runs of each engine in each comparison.")
  private int runCount = 3;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Map<String, @Nullable Object> report = new LinkedHashMap<>();
    report.put("scenario", "versus-flink");
    report.put("jdk", Runtime.version().toString());
    report.put("meter_count", options.meterCount);
    report.put("meter_order", formatName(options.meterOrder));
    report.put("live_long_window_ms", options.liveLongWindow.toMillis());
    report.put("support_cpu_count", options.getSupportCpus().cpus().size());
    if (engines.contains(Engine.FLINK)) {
      FlinkCluster.buildJobs();
    }
    long violationCount = 0;
    for (Comparison comparison : comparisons) {
      Map<Engine, List<Measurement>> runs = alternateEngines(comparison);
      if (runs.size() == Engine.values().length) {
        report.put(formatName(comparison) + "_ratio", computeAdvantage(comparison, runs));
      }
      for (Map.Entry<Engine, List<Measurement>> entry : runs.entrySet()) {
        report.put(
            formatName(comparison) + "_" + formatName(entry.getKey()),
            entry.getValue().stream().map(run -> run.listFields(comparison.valueName)).toList());
        violationCount += entry.getValue().stream().mapToLong(Measurement::violationCount).sum();
      }
    }
    report.put("violation_count", violationCount);
    return Progress.printReport(report);
  }

  private Map<Engine, List<Measurement>> alternateEngines(Comparison comparison)
      throws IOException, InterruptedException {
    long rate = comparison == Comparison.RECOVERY_DELAY ? options.liveRate : options.backfillRate;
    BaselineReadings readings = new BaselineReadings(options.meterCount, rate, options.meterOrder);
    ExpectedAnswers expected = new ExpectedAnswers(readings);
    Map<Engine, List<Measurement>> runs = new EnumMap<>(Engine.class);
    for (int runIndex = 0; runIndex < runCount; runIndex++) {
      for (Engine engine : engines) {
        try (EngineRun run =
            engine == Engine.FLINK
                ? new FlinkRun(options, readings, expected)
                : new RidethroughRun(options, readings, expected, comparison)) {
          Measurement measurement =
              switch (comparison) {
                case WORKER_CPU -> run.measureDrain();
                case JSON_CPU -> run.measureJson();
                case RECOVERY_DELAY -> run.measureRecovery();
              };
          Progress.printLine(
              formatName(comparison)
                  + " "
                  + formatName(engine)
                  + " "
                  + measurement.listFields(comparison.valueName));
          runs.computeIfAbsent(engine, _ -> new ArrayList<>()).add(measurement);
        }
      }
    }
    return runs;
  }

  /** Returns a ratio that is above 1 if Ridethrough is better. */
  private static @Nullable BigDecimal computeAdvantage(
      Comparison comparison, Map<Engine, List<Measurement>> runs) {
    long flink = computeMedian(runs.getOrDefault(Engine.FLINK, List.of()));
    long ridethrough = computeMedian(runs.getOrDefault(Engine.RIDETHROUGH, List.of()));
    return comparison == Comparison.RECOVERY_DELAY
        ? Scenario.computeRatio(flink, ridethrough)
        : Scenario.computeRatio(ridethrough, flink);
  }

  private static long computeMedian(List<Measurement> runs) {
    return Objects.requireNonNull(
        Distribution.ofValues(runs.stream().mapToLong(Measurement::value)).median());
  }

  private static String formatName(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }
}
