package dev.ridethrough.benchmarks;

import dev.ridethrough.benchmarks.UsageMonitor.Counter;
import dev.ridethrough.benchmarks.UsageMonitor.Sample;
import dev.ridethrough.generator.RateProfile;
import dev.ridethrough.verification.Waits;
import dev.ridethrough.verification.cluster.BrokerProbe;
import dev.ridethrough.verification.job.JobShape;
import dev.ridethrough.verification.run.CheckedRun;
import dev.ridethrough.verification.run.Progress;
import dev.ridethrough.verification.run.Testbed;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;

/** The cost of late readings: the main job without faults, to run with and without them. */
@Command(
    name = "lateness",
    description =
        "CPU and log size over one long window. Compare a run with --allowed-lateness 2m"
            + " --late-percent 3 to one without.")
final class LatenessScenario extends Scenario {
  private static final long SAMPLE_INTERVAL_MILLIS = 2_000;

  /** The measured span starts once readings of every delay arrive, and has a whole long window. */
  @Override
  Map<String, @Nullable Object> runScenario(Testbed testbed) {
    JobShape shape = options.job.createShape();
    long loadStartMillis = shape.findLongWindowEnd(Testbed.getNextStartMillis() + 5_000);
    long closeMillis = loadStartMillis + shape.longWindowMillis();
    long startMillis =
        shape.findShortWindowEnd(loadStartMillis + options.workload.maxLateness.toMillis() + 1);
    long endMillis = startMillis + shape.longWindowMillis();
    if (startMillis >= closeMillis) {
      throw new IllegalArgumentException(
          "--max-lateness must be shorter than --long-window by a short window");
    }
    Progress.printLine("the measured span ends at " + Instant.ofEpochMilli(endMillis));
    Waits.sleepUntil(loadStartMillis - 5_000);
    testbed.submitJob("lateness");
    RateProfile rate = RateProfile.ofConstantRate(options.workload.rate);
    BrokerProbe probe = new BrokerProbe(testbed.getCluster());
    try (UsageMonitor monitor = new UsageMonitor(testbed.getCluster());
        CheckedRun run = testbed.startRun("lateness", loadStartMillis, endMillis, rate)) {
      run.ignoreDelaysThrough(startMillis);
      Waits.sleepUntil(startMillis);
      Sample first = monitor.takeSample();
      long firstCount = run.getIngestHistory().getAcceptedCount();
      long firstBytes = probe.measureLargestTopicBytes();
      // The log is not trimmed before the first long window has ended.
      Waits.sleepUntil(closeMillis);
      long peakBytes = probe.measureLargestTopicBytes();
      BigDecimal bytesPerReading =
          computeRatio(
              peakBytes - firstBytes, run.getIngestHistory().getAcceptedCount() - firstCount);
      for (long atMillis = closeMillis; atMillis <= endMillis; atMillis += SAMPLE_INTERVAL_MILLIS) {
        Waits.sleepUntil(atMillis);
        peakBytes = Math.max(peakBytes, probe.measureLargestTopicBytes());
      }
      Sample last = monitor.takeSample();
      double readingCount = run.getIngestHistory().getAcceptedCount() - firstCount;

      Map<String, @Nullable Object> report =
          run.finishRun(Testbed.RECOVERY_TIMEOUT, true).listFields();
      double seconds = last.getSecondsSince(first);
      report.put("late_percent", options.workload.latePercent);
      report.put("allowed_lateness_ms", shape.allowedLatenessMillis());
      report.put("readings_per_second", Math.round(readingCount / seconds));
      report.put(
          "broker_cores",
          computeRatio(last.getIncrease(Counter.BROKER_CPU_SECONDS, first), seconds));
      report.put(
          "gateway_cores",
          computeRatio(last.getIncrease(Counter.GATEWAY_CPU_SECONDS, first), seconds));
      report.put(
          "worker_cores",
          computeRatio(last.getIncrease(Counter.WORKER_CPU_SECONDS, first), seconds));
      report.put(
          "replayed_rows_per_reading",
          computeRatio(last.getIncrease(Counter.REPLAY_ROWS, first), readingCount));
      report.put("log_bytes_per_reading", bytesPerReading);
      report.put("peak_log_bytes", peakBytes);
      return report;
    }
  }
}
