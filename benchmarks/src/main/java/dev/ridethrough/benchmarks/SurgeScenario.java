package dev.ridethrough.benchmarks;

import dev.ridethrough.benchmarks.UsageMonitor.Counter;
import dev.ridethrough.benchmarks.UsageMonitor.Sample;
import dev.ridethrough.generator.RateProfile;
import dev.ridethrough.verification.Waits;
import dev.ridethrough.verification.cluster.BrokerProbe;
import dev.ridethrough.verification.cluster.LocalCluster;
import dev.ridethrough.verification.run.CheckedRun;
import dev.ridethrough.verification.run.Testbed;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The surge begins 70 s before the long window's end, and each backup mode gets its own window. */
@Command(
    name = "surge",
    description =
        "Quadruple the rate in 30 s. Lose a rack on the ramp, and one silently at the peak.")
final class SurgeScenario extends Scenario {
  private static final long SURGE_LEAD_MILLIS = 70_000;
  private static final long RAMP_MILLIS = 30_000;
  private static final Duration SPAN = Duration.ofSeconds(10);

  @Option(
      names = "--modes",
      split = ",",
      description = "Backup modes. The first gives the top-level figures.")
  private List<String> modes = List.of("adaptive", "fixed_interval", "fixed_divergence");

  @Override
  Map<String, @Nullable Object> runScenario(Testbed testbed) {
    if (options.job.longWindow.toMillis() < SURGE_LEAD_MILLIS + 2 * SPAN.toMillis()) {
      throw new IllegalArgumentException(
          "--long-window=" + options.job.longWindow + " must be at least 90 s");
    }
    Map<String, Map<String, @Nullable Object>> reports = new LinkedHashMap<>();
    modes.forEach(mode -> reports.put(mode, runMode(testbed, mode)));
    Map<String, @Nullable Object> report = new LinkedHashMap<>(reports.values().iterator().next());
    report.put("violation_count", sumViolations(reports));
    report.put("modes", reports);
    return report;
  }

  private Map<String, @Nullable Object> runMode(Testbed testbed, String mode) {
    LocalCluster cluster = testbed.getCluster();
    options.job.defaultSettings.put("backup.mode", mode);
    WindowPlan window =
        WindowPlan.chooseWindow(options.job.createShape(), SURGE_LEAD_MILLIS + SPAN.toMillis());
    long surgeStartMillis = window.endMillis() - SURGE_LEAD_MILLIS;
    long rate = options.workload.rate;
    RateProfile profile =
        new RateProfile(rate, 4.0 * rate, surgeStartMillis, RAMP_MILLIS, 50_000, Long.MAX_VALUE);
    try (UsageMonitor monitor = new UsageMonitor(cluster);
        CheckedRun run = window.startRun(testbed, "surge_" + mode, profile)) {
      Sample first = monitor.takeSample();
      double logBytes = measureLogBytesPerSpan(cluster, surgeStartMillis);
      Sample surgeStart = monitor.takeSample();
      NodeLoss rampLoss =
          NodeLoss.injectLoss(
              testbed, run, cluster.listRackWorkers("rack-0"), false, surgeStartMillis + 19_000);
      rampLoss.waitForExactResults();
      rampLoss.restoreVictims();
      NodeLoss peakLoss =
          NodeLoss.injectLoss(
              testbed, run, cluster.listRackWorkers("rack-1"), true, window.endMillis() - 1_000);
      peakLoss.waitForExactResults();
      peakLoss.restoreVictims();
      Map<String, @Nullable Object> report =
          run.finishRun(Testbed.RECOVERY_TIMEOUT, true).listFields();
      double peakBytes = monitor.findPeakIncrease(Counter.BACKUP_BYTES, SPAN, first);
      report.put("peak_loss_before_window_end_ms", window.endMillis() - peakLoss.startMillis());
      report.put("log_bytes_per_10s", Math.round(logBytes));
      report.put("backup_bytes_peak_per_10s", Math.round(peakBytes));
      report.put("backup_bytes_peak_percent", computeRatio(100 * peakBytes, logBytes));
      // The figure above includes the first transfer of the keys, at the start of the job.
      report.put(
          "surge_backup_bytes_peak_percent",
          computeRatio(
              100 * monitor.findPeakIncrease(Counter.BACKUP_BYTES, SPAN, surgeStart), logBytes));
      cluster.getGateway(0).deleteJob(run.getJobName());
      return report;
    }
  }

  private static double measureLogBytesPerSpan(LocalCluster cluster, long endMillis) {
    BrokerProbe brokers = new BrokerProbe(cluster);
    Waits.sleepUntil(endMillis - SPAN.toMillis());
    long firstBytes = brokers.measureLargestTopicBytes();
    long firstMillis = System.currentTimeMillis();
    Waits.sleepFor(SPAN);
    double growthBytes = brokers.measureLargestTopicBytes() - firstBytes;
    return growthBytes * SPAN.toMillis() / (System.currentTimeMillis() - firstMillis);
  }
}
