package dev.ridethrough.benchmarks;

import dev.ridethrough.benchmarks.UsageMonitor.Sample;
import dev.ridethrough.generator.RateProfile;
import dev.ridethrough.verification.Waits;
import dev.ridethrough.verification.cluster.Node;
import dev.ridethrough.verification.history.DelayChecker;
import dev.ridethrough.verification.job.JobShape;
import dev.ridethrough.verification.run.CheckedRun;
import dev.ridethrough.verification.run.JobStatus;
import dev.ridethrough.verification.run.RunReport;
import dev.ridethrough.verification.run.Testbed;
import dev.ridethrough.verification.run.TestbedOptions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One live job of the trade. Its first long window sends the keys and gives the controller its
 * history, the second has the rehearsals of the first backups that omit values, and a whole period
 * up to the third's last pane gives the cost. Racks are lost from the end of that window on.
 */
record TradeRun(Testbed testbed, TestbedOptions options, int coreCount) {
  /** A loss at {@code offsetMillis} after the end of a window. */
  private record Phase(long offsetMillis, boolean silent, boolean longWindow) {}

  private record Loss(Phase phase, long windowEndMillis, @Nullable Long expectedDelayMillis) {}

  /** The first loss is the hardest: silent, and just before the early partials are sent. */
  private static final List<Phase> PHASES =
      List.of(
          new Phase(100, true, true),
          new Phase(-2_000, true, false),
          new Phase(-1_000, false, true),
          new Phase(600, false, false),
          new Phase(450, true, true),
          new Phase(100, false, false));

  /** The cost is sampled at this time from a window's end, between the backups of two panes. */
  private static final long SAMPLE_OFFSET_MILLIS = -6_000;

  /** The expected delay is requested this long before a loss. */
  private static final long STATUS_LEAD_MILLIS = 150;

  /** Returns the report of a new job. {@code lossPause} separates a recovery from the next loss. */
  Map<String, @Nullable Object> runJob(String jobName, int lossCount, Duration lossPause) {
    TradeScenario.confineWorkers(testbed.getCluster(), coreCount);
    JobShape shape = options.job.createShape();
    WindowPlan window = WindowPlan.chooseLaterWindow(shape, 2);
    try (UsageMonitor monitor = new UsageMonitor(testbed.getCluster());
        ScheduledExecutorService poller = Executors.newSingleThreadScheduledExecutor();
        CheckedRun run =
            window.startRun(testbed, jobName, RateProfile.ofConstantRate(options.workload.rate))) {
      // The dashboard does the same.
      ScheduledFuture<?> polling =
          poller.scheduleWithFixedDelay(() -> testbed.fetchStatus(jobName), 2, 2, TimeUnit.SECONDS);
      Waits.sleepUntil(window.endMillis() - shape.longWindowMillis() + SAMPLE_OFFSET_MILLIS);
      Sample first = monitor.takeSample();
      long firstCount = run.getIngestHistory().getAcceptedCount();
      Waits.sleepUntil(window.endMillis() + SAMPLE_OFFSET_MILLIS);
      Sample last = monitor.takeSample();
      long readingCount = run.getIngestHistory().getAcceptedCount() - firstCount;
      List<Loss> losses = new ArrayList<>();
      long earliestMillis = window.endMillis() - 1;
      for (int index = 0; index < lossCount; index++) {
        losses.add(loseRack(run, index, earliestMillis));
        earliestMillis = System.currentTimeMillis() + lossPause.toMillis();
      }
      polling.cancel(false);
      RunReport checked = run.finishRun(Testbed.RECOVERY_TIMEOUT, true);
      Map<String, @Nullable Object> report = checked.listFields();
      TradeScenario.addCosts(report, first, last, readingCount);
      report.put("worker_core_count", coreCount);
      report.put("load_percent", TradeScenario.computeLoadPercent(first, last, coreCount));
      report.put("losses", losses.stream().map(loss -> describeLoss(loss, checked)).toList());
      return TradeScenario.finishJob(testbed, run, report);
    }
  }

  private Loss loseRack(CheckedRun run, int lossIndex, long earliestMillis) {
    Phase phase = PHASES.get(lossIndex % PHASES.size());
    long afterMillis = earliestMillis + Math.max(0, STATUS_LEAD_MILLIS - phase.offsetMillis());
    long endMillis =
        phase.longWindow()
            ? run.getShape().findLongWindowEnd(afterMillis)
            : run.getShape().findShortWindowEnd(afterMillis);
    long lossMillis = endMillis + phase.offsetMillis();
    List<Node> victims =
        testbed
            .getCluster()
            .listRackWorkers(
                "rack-" + lossIndex % Math.min(options.rackCount, options.workerCount));
    Waits.sleepUntil(lossMillis - STATUS_LEAD_MILLIS);
    CompletableFuture<JobStatus> status =
        CompletableFuture.supplyAsync(
            () -> testbed.fetchStatus(run.getJobName()), Thread::startVirtualThread);
    NodeLoss loss = NodeLoss.injectLoss(testbed, run, victims, phase.silent(), lossMillis);
    loss.waitForExactResults();
    loss.restoreVictims();
    TradeScenario.confineWorkers(testbed.getCluster(), coreCount);
    return new Loss(phase, endMillis, findExpectedDelayMillis(status.join()));
  }

  private static @Nullable Long findExpectedDelayMillis(JobStatus status) {
    return status
        .json()
        .required("operators")
        .valueStream()
        .map(operator -> operator.required("if_rack_fails").required("delay_millis").asLong())
        .max(Long::compare)
        .orElse(null);
  }

  private static Map<String, @Nullable Object> describeLoss(Loss loss, RunReport checked) {
    Map<String, @Nullable Object> fields = new LinkedHashMap<>();
    fields.put("after_window_end_ms", loss.phase().offsetMillis());
    fields.put("silent", loss.phase().silent());
    fields.put("long_window", loss.phase().longWindow());
    fields.put("expected_delay_ms", loss.expectedDelayMillis());
    fields.put(
        "delay_ms",
        DelayChecker.computeUsableDelays(
                checked.delays().timings().stream()
                    .filter(timing -> timing.endMillis() == loss.windowEndMillis()))
            .max());
    return fields;
  }
}
