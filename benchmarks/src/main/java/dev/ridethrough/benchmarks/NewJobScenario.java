package dev.ridethrough.benchmarks;

import dev.ridethrough.benchmarks.UsageMonitor.Sample;
import dev.ridethrough.generator.RateProfile;
import dev.ridethrough.verification.Waits;
import dev.ridethrough.verification.cluster.LocalCluster;
import dev.ridethrough.verification.cluster.Node;
import dev.ridethrough.verification.job.JobShape;
import dev.ridethrough.verification.run.CheckedRun;
import dev.ridethrough.verification.run.Progress;
import dev.ridethrough.verification.run.RunReport;
import dev.ridethrough.verification.run.Testbed;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The first windows of jobs whose keys all arrive at once, on workers that share a few cores. */
@Command(
    name = "new-job",
    description = "New jobs at the whole rate, on warm and on restarted workers.")
final class NewJobScenario extends Scenario {
  private static final int WINDOW_COUNT = 2;
  private static final long SUBMISSION_MILLIS = 3_000;

  @Option(
      names = "--restarted-racks",
      split = ",",
      description = "For each job, the number of racks whose workers restart just before it.")
  private List<Integer> restartedRackCounts = List.of(0, 1, 3);

  @Option(names = "--worker-cores", description = "Cores that all workers share.")
  private int workerCoreCount = 2;

  NewJobScenario() {
    options.workerCount = 3;
    options.brokerCount = 1;
    options.workload.rate = 8_000_000;
  }

  @Override
  Map<String, @Nullable Object> runScenario(Testbed testbed) {
    LocalCluster cluster = testbed.getCluster();
    Map<String, Map<String, @Nullable Object>> jobs = new LinkedHashMap<>();
    for (int rackCount : restartedRackCounts) {
      restartRacks(cluster, rackCount);
      TradeScenario.confineWorkers(cluster, workerCoreCount);
      String jobName = "job_%d_restarted_%d".formatted(jobs.size(), rackCount);
      jobs.put(jobName, runJob(testbed, jobName));
      Progress.printLine("job=" + jobName + " " + jobs.get(jobName));
      cluster.getGateway(0).deleteJob(jobName);
    }
    Map<String, @Nullable Object> report = new LinkedHashMap<>();
    report.put("violation_count", sumViolations(jobs));
    report.put("readings_per_second", options.workload.rate);
    report.put("worker_core_count", workerCoreCount);
    report.put("jobs", jobs);
    return report;
  }

  private static void restartRacks(LocalCluster cluster, int rackCount) {
    List<Node> workers = new ArrayList<>();
    for (int rackIndex = 0; rackIndex < rackCount; rackIndex++) {
      workers.addAll(cluster.listRackWorkers("rack-" + rackIndex));
    }
    if (!workers.isEmpty()) {
      cluster.killNodes(workers);
      cluster.startNodes(workers);
    }
  }

  private Map<String, @Nullable Object> runJob(Testbed testbed, String jobName) {
    JobShape shape = options.job.createShape();
    long startMillis = shape.findShortWindowEnd(System.currentTimeMillis() + SUBMISSION_MILLIS);
    long endMillis = startMillis + WINDOW_COUNT * shape.shortWindowMillis();
    Waits.sleepUntil(startMillis - SUBMISSION_MILLIS);
    testbed.submitJob(jobName);
    RateProfile rate = RateProfile.ofConstantRate(options.workload.rate);
    try (UsageMonitor monitor = new UsageMonitor(testbed.getCluster());
        CheckedRun run = testbed.startRun(jobName, startMillis, endMillis, rate)) {
      List<@Nullable BigDecimal> loadPercents = new ArrayList<>();
      Waits.sleepUntil(startMillis);
      Sample first = monitor.takeSample();
      for (int count = 1; count <= WINDOW_COUNT; count++) {
        Waits.sleepUntil(startMillis + count * shape.shortWindowMillis());
        Sample last = monitor.takeSample();
        loadPercents.add(TradeScenario.computeLoadPercent(first, last, workerCoreCount));
        first = last;
      }
      RunReport runReport = run.finishRun(Testbed.RECOVERY_TIMEOUT, true);
      Map<String, @Nullable Object> report = new LinkedHashMap<>();
      report.put("violation_count", runReport.violations().countViolations());
      report.put("delays_ms", ColdStartScenario.listDelays(runReport));
      report.put("load_percents", loadPercents);
      report.put("acknowledgement_max_ms", runReport.ingest().getLatencies().max());
      return report;
    }
  }
}
