package dev.ridethrough.benchmarks;

import dev.ridethrough.generator.DurationConverter;
import dev.ridethrough.generator.RateProfile;
import dev.ridethrough.verification.faults.Sandbox;
import dev.ridethrough.verification.run.CheckedRun;
import dev.ridethrough.verification.run.Progress;
import dev.ridethrough.verification.run.Testbed;
import dev.ridethrough.verification.run.TestbedOptions;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.MathContext;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.Spec;

/** A benchmark on a new local cluster. It prints its configuration and its figures as JSON. */
public abstract class Scenario implements Callable<Integer> {
  private static final String WARM_UP_JOB = "warm_up";

  @Mixin final TestbedOptions options = new TestbedOptions();
  @Spec private CommandSpec spec;

  @Option(
      names = "--warm-up",
      converter = DurationConverter.class,
      description =
          "Load on a throwaway job first, for the JIT compilers. Its values are checked, its delays"
              + " are not.")
  Duration warmUp = Duration.ofSeconds(40);

  private long warmUpViolationCount;

  /** Returns the figures, {@code violation_count} among them. */
  abstract Map<String, @Nullable Object> runScenario(Testbed testbed);

  /** Sets the options whose defaults depend on others. */
  void deriveDefaults(ParseResult arguments) {}

  /** Returns whether the scenario injects disk or network faults. */
  boolean needsSandbox() {
    return false;
  }

  @Override
  public final Integer call() throws IOException, InterruptedException {
    if (needsSandbox() && Sandbox.findControlFile().isEmpty()) {
      return Sandbox.runMainClass(
          BenchmarksCommand.class, spec.root().commandLine().getParseResult().originalArgs());
    }
    options.applyFaultTolerance();
    deriveDefaults(spec.commandLine().getParseResult());
    Map<String, @Nullable Object> report = new LinkedHashMap<>();
    report.put("scenario", spec.name());
    report.put("source", options.usesKafkaSource() ? "kafka" : "http");
    report.put("meter_count", options.workload.meterCount);
    report.put("worker_count", options.workerCount);
    report.put("gateway_count", options.gatewayCount);
    report.put("broker_count", options.brokerCount);
    report.put("fault_tolerance", options.faultTolerance);
    report.put("long_window_ms", options.job.createShape().longWindowMillis());
    report.put("warm_up_ms", warmUp.toMillis());
    try (Testbed testbed = new Testbed(options)) {
      warmUpCluster(testbed);
      report.putAll(runScenario(testbed));
      report.merge("violation_count", warmUpViolationCount, (a, b) -> (Long) a + (Long) b);
    }
    return Progress.printReport(report);
  }

  void warmUpCluster(Testbed testbed) {
    if (warmUp.isPositive()) {
      warmUpViolationCount += runWarmUp(testbed);
    }
  }

  /** Rises from a tenth of the rate to all of it in the first half of the warm-up. */
  final RateProfile createWarmUpRamp(long startMillis) {
    long rate = options.workload.rate;
    long rampMillis = Math.max(1, warmUp.toMillis() / 2);
    return new RateProfile(
        rate / 10.0, rate, startMillis, rampMillis, Long.MAX_VALUE / 2, Long.MAX_VALUE);
  }

  /** Returns the violation count. */
  private long runWarmUp(Testbed testbed) {
    Duration longWindow = options.job.longWindow;
    options.job.longWindow = options.job.shortWindow.multipliedBy(2);
    Duration allowedLateness = options.job.allowedLateness;
    if (options.usesKafkaSource() && allowedLateness == null) {
      // The default would delay the warm-up's final results by minutes.
      options.job.allowedLateness = options.job.shortWindow;
    }
    testbed.submitJob(WARM_UP_JOB);
    long startMillis = Testbed.getNextStartMillis();
    long endMillis = options.job.createShape().findShortWindowEnd(startMillis + warmUp.toMillis());
    RateProfile ramp = createWarmUpRamp(startMillis);
    try (CheckedRun run = testbed.startRun(WARM_UP_JOB, startMillis, endMillis, ramp)) {
      return run.finishRun(Testbed.RECOVERY_TIMEOUT, false).violations().countViolations();
    } finally {
      options.job.longWindow = longWindow;
      options.job.allowedLateness = allowedLateness;
      testbed.getCluster().getGateway(0).deleteJob(WARM_UP_JOB);
      Progress.printLine("the warm-up has ended");
    }
  }

  /** Returns the quotient to four significant digits, or null if the divisor is 0. */
  public static @Nullable BigDecimal computeRatio(double dividend, double divisor) {
    return divisor == 0
        ? null
        : new BigDecimal(new BigDecimal(dividend / divisor, new MathContext(4)).toPlainString());
  }

  static long sumViolations(Map<String, Map<String, @Nullable Object>> reports) {
    return reports.values().stream()
        .mapToLong(report -> (Long) Objects.requireNonNull(report.get("violation_count")))
        .sum();
  }
}
