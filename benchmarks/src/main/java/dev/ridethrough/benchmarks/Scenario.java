package dev.ridethrough.benchmarks;

import dev.ridethrough.verification.run.Progress;
import dev.ridethrough.verification.run.Testbed;
import dev.ridethrough.verification.run.TestbedOptions;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** A benchmark on a new local cluster. It prints its configuration and its figures as JSON. */
abstract class Scenario implements Callable<Integer> {
  @Mixin final TestbedOptions options = new TestbedOptions();
  @Spec private CommandSpec spec;

  /** Returns the figures, {@code violation_count} among them. */
  abstract Map<String, @Nullable Object> runScenario(Testbed testbed);

  @Override
  public final Integer call() {
    Map<String, @Nullable Object> report = new LinkedHashMap<>();
    report.put("scenario", spec.name());
    report.put("meter_count", options.workload.meterCount);
    report.put("worker_count", options.workerCount);
    report.put("gateway_count", options.gatewayCount);
    report.put("broker_count", options.brokerCount);
    report.put("long_window_ms", options.job.createShape().longWindowMillis());
    try (Testbed testbed = new Testbed(options)) {
      report.putAll(runScenario(testbed));
    }
    return Progress.printReport(report);
  }

  /** Returns the quotient to four significant digits, or null if the divisor is 0. */
  static @Nullable BigDecimal computeRatio(double dividend, double divisor) {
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
