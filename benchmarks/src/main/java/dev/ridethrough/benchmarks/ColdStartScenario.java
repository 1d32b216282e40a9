package dev.ridethrough.benchmarks;

import dev.ridethrough.generator.DurationConverter;
import dev.ridethrough.generator.RateProfile;
import dev.ridethrough.verification.Waits;
import dev.ridethrough.verification.history.WindowTiming;
import dev.ridethrough.verification.job.JobShape;
import dev.ridethrough.verification.run.CheckedRun;
import dev.ridethrough.verification.run.Progress;
import dev.ridethrough.verification.run.RunReport;
import dev.ridethrough.verification.run.Testbed;
import dev.ridethrough.verification.run.TestbedOptions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The first windows of new clusters. In the first cluster's run, the clients are cold too. */
@Command(
    name = "cold-start",
    description = "New clusters, each given the whole rate shortly before a window's end.")
final class ColdStartScenario implements Callable<Integer> {
  private static final String JOB_NAME = "cold_start";
  private static final int WINDOW_COUNT = 3;
  private static final long SUBMISSION_MILLIS = 3_000;

  /** {@code delaysMs} has the slowest query's delay for each window end. */
  private record ClusterReport(
      long readyMs,
      List<Long> delaysMs,
      @Nullable Long acknowledgementMaxMs,
      long violationCount) {}

  @Mixin private final TestbedOptions options = new TestbedOptions();

  @Option(names = "--clusters", description = "Number of clusters, started one after another.")
  private int clusterCount = 3;

  @Option(
      names = "--lead-time",
      converter = DurationConverter.class,
      description = "From the start of the load to the first window's end.")
  private Duration leadTime = Duration.ofSeconds(5);

  @Override
  public Integer call() {
    List<ClusterReport> clusters = new ArrayList<>();
    while (clusters.size() < clusterCount) {
      clusters.add(measureCluster());
      Progress.printLine(clusters.getLast().toString());
    }
    Map<String, Object> report = new LinkedHashMap<>();
    report.put("scenario", "cold-start");
    report.put("readings_per_second", options.workload.rate);
    report.put("clusters", clusters);
    report.put("violation_count", clusters.stream().mapToLong(ClusterReport::violationCount).sum());
    return Progress.printReport(report);
  }

  private ClusterReport measureCluster() {
    JobShape shape = options.job.createShape();
    long launchMillis = System.currentTimeMillis();
    try (Testbed testbed = new Testbed(options)) {
      long readyAtMillis = System.currentTimeMillis();
      long firstEndMillis =
          shape.findShortWindowEnd(readyAtMillis + SUBMISSION_MILLIS + leadTime.toMillis());
      long startMillis = firstEndMillis - leadTime.toMillis();
      Waits.sleepUntil(startMillis - SUBMISSION_MILLIS);
      testbed.submitJob(JOB_NAME);
      startMillis = Math.max(startMillis, System.currentTimeMillis());
      long endMillis = firstEndMillis + (WINDOW_COUNT - 1) * shape.shortWindowMillis();
      RateProfile rate = RateProfile.ofConstantRate(options.workload.rate);
      try (CheckedRun run = testbed.startRun(JOB_NAME, startMillis, endMillis, rate)) {
        RunReport report = run.finishRun(Testbed.RECOVERY_TIMEOUT, true);
        return new ClusterReport(
            readyAtMillis - launchMillis,
            listDelays(report),
            report.ingest().getLatencies().max(),
            report.violations().countViolations());
      }
    }
  }

  static List<Long> listDelays(RunReport report) {
    Map<Long, Long> delaysByEnd = new TreeMap<>();
    for (WindowTiming timing : report.delays().timings()) {
      timing
          .usableAtMillis()
          .ifPresent(
              at -> delaysByEnd.merge(timing.endMillis(), at - timing.endMillis(), Math::max));
    }
    return List.copyOf(delaysByEnd.values());
  }
}
