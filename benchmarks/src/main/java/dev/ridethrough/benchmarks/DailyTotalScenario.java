package dev.ridethrough.benchmarks;

import dev.ridethrough.benchmarks.UsageMonitor.Counter;
import dev.ridethrough.benchmarks.UsageMonitor.Sample;
import dev.ridethrough.generator.RateProfile;
import dev.ridethrough.verification.Waits;
import dev.ridethrough.verification.cluster.LocalCluster;
import dev.ridethrough.verification.history.DelayChecker;
import dev.ridethrough.verification.history.FaultPeriod;
import dev.ridethrough.verification.job.JobShape;
import dev.ridethrough.verification.run.CheckedRun;
import dev.ridethrough.verification.run.JobStatus;
import dev.ridethrough.verification.run.Progress;
import dev.ridethrough.verification.run.RunReport;
import dev.ridethrough.verification.run.Testbed;
import java.time.Duration;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * Gridwell with running daily totals. The backfill has the live rate in event time, and the day
 * starts with it. Sizes and CPU time are measured over the whole run, both faults included.
 */
@Command(
    name = "daily-total",
    description = "Backfill running daily totals, go live, lose a rack, and restart the cluster.")
final class DailyTotalScenario extends Scenario {
  private static final String JOB_NAME = "daily_total";

  /** Lets the partitions send their backups, which a backfill does not need. */
  private static final long LIVE_LEAD_MILLIS = 30_000;

  @Option(names = "--backfill-readings", description = "Readings before the start of the run.")
  private long backfillCount = 5_000_000_000L;

  DailyTotalScenario() {
    options.gatewayCount = options.rackCount;
  }

  @Override
  Map<String, @Nullable Object> runScenario(Testbed testbed) {
    long rate = options.workload.rate;
    JobShape shape = options.job.createShape();
    long startMillis =
        shape.findLongWindowEnd(System.currentTimeMillis() - 1_000 * backfillCount / rate)
            - shape.longWindowMillis();
    options.job.runningTotal = Duration.ofDays(1);
    options.job.runningTotalStartMillis = startMillis;
    testbed.submitJob(JOB_NAME);

    try (UsageMonitor monitor = new UsageMonitor(testbed.getCluster());
        CheckedRun run =
            testbed.startRun(
                JOB_NAME, startMillis, Long.MAX_VALUE, RateProfile.ofConstantRate(rate))) {
      Sample first = monitor.takeSample();
      double bytesPerReading = measureBytesPerReading(run, monitor);
      run.waitForCatchUp(Duration.ofMillis(System.currentTimeMillis() - startMillis));
      Sample live = monitor.takeSample();
      long backfilledCount = run.getIngestHistory().getAcceptedCount();

      long lossEndMillis = shape.findShortWindowEnd(live.timeMillis() + LIVE_LEAD_MILLIS);
      loseRack(testbed, run, lossEndMillis - 1_000);
      long stopMillis = System.currentTimeMillis();
      restartCluster(testbed, run);

      Sample last = monitor.takeSample();
      JobStatus status = testbed.fetchStatus(JOB_NAME);
      double logBytes = bytesPerReading * run.getIngestHistory().getAcceptedCount();
      RunReport checked = run.finishRun(Testbed.RECOVERY_TIMEOUT, true);

      Map<String, @Nullable Object> report = checked.listFields();
      report.put("recovery_delay_max_ms", findMaxDelay(checked, lossEndMillis, stopMillis));
      report.put("backfilled_count", backfilledCount);
      report.put(
          "backfill_readings_per_second",
          Math.round(backfilledCount / live.getSecondsSince(first)));
      report.put(
          "log_peak_minutes",
          computeRatio(
              measureLogBytes(monitor.findPeak(Counter.LOG_BYTES)), 60 * rate * bytesPerReading));
      report.put("checkpoint_count", status.sumCheckpoints("verified_count"));
      report.put("checkpoint_state_bytes", status.sumCheckpoints("size_bytes"));
      report.put(
          "checkpoint_bytes_percent",
          computeRatio(100.0 * status.sumCheckpoints("written_bytes"), logBytes));
      report.put(
          "checkpoint_cpu_percent",
          computeRatio(
              100 * last.getIncrease(Counter.CHECKPOINT_CPU_SECONDS, first),
              last.getIncrease(Counter.BUSY_SECONDS, first)));
      return report;
    }
  }

  /** Measures halfway through the first long window, before which nothing is trimmed. */
  private double measureBytesPerReading(CheckedRun run, UsageMonitor monitor) {
    long readingCount = options.workload.rate * run.getShape().longWindowMillis() / 2_000;
    Waits.waitUntil(
        "the first readings",
        Testbed.RECOVERY_TIMEOUT,
        () -> run.getIngestHistory().getAcceptedCount() >= readingCount);
    return measureLogBytes(monitor.takeSample().getTotal(Counter.LOG_BYTES))
        / run.getIngestHistory().getAcceptedCount();
  }

  private double measureLogBytes(double allReplicasBytes) {
    return allReplicasBytes / Math.min(3, options.brokerCount);
  }

  private static void loseRack(Testbed testbed, CheckedRun run, long atMillis) {
    NodeLoss loss =
        NodeLoss.injectLoss(
            testbed, run, testbed.getCluster().listRackNodes("rack-1"), false, atMillis);
    loss.waitForExactResults();
    loss.restoreVictims();
  }

  /** The time to exact counts from the start of the command that starts the nodes. */
  private static void restartCluster(Testbed testbed, CheckedRun run) {
    LocalCluster cluster = testbed.getCluster();
    long stopMillis = System.currentTimeMillis();
    cluster.killNodes(cluster.listNodes());
    long launchMillis = System.currentTimeMillis();
    cluster.startAllNodes();
    Progress.printLine("the cluster has restarted");

    long endMillis = run.getShape().findShortWindowEnd(System.currentTimeMillis());
    Waits.pollCondition(Testbed.RECOVERY_TIMEOUT, () -> run.isExactThrough(endMillis));
    testbed.waitForRecovery(run);
    run.addFault(
        new FaultPeriod("restart", stopMillis, launchMillis, System.currentTimeMillis(), true));
  }

  private static @Nullable Long findMaxDelay(RunReport checked, long fromMillis, long toMillis) {
    return DelayChecker.computeUsableDelays(
            checked.delays().timings().stream()
                .filter(timing -> timing.endMillis() >= fromMillis)
                .filter(timing -> timing.endMillis() < toMillis - DelayChecker.NORMAL_LIMIT_MILLIS))
        .max();
  }
}
