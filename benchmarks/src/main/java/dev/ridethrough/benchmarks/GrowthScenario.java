package dev.ridethrough.benchmarks;

import dev.ridethrough.verification.Waits;
import dev.ridethrough.verification.history.DelayChecker;
import dev.ridethrough.verification.history.WindowTiming;
import dev.ridethrough.verification.job.JobShape;
import dev.ridethrough.verification.run.CheckedRun;
import dev.ridethrough.verification.run.JobUpdater;
import dev.ridethrough.verification.run.JobUpdater.Change;
import dev.ridethrough.verification.run.Progress;
import dev.ridethrough.verification.run.RunReport;
import dev.ridethrough.verification.run.Testbed;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;

/** Multiplies the partitions by 4 inside a long window, and checks that window's result too. */
@Command(name = "growth", description = "Multiply the main job's partitions by 4 under load.")
final class GrowthScenario extends Scenario {
  private static final int BASELINE_WINDOW_COUNT = 3;

  @Override
  Map<String, @Nullable Object> runScenario(Testbed testbed) {
    try (CheckedRun run = testbed.startLiveRun("grown")) {
      JobUpdater updater = new JobUpdater(testbed.getCluster(), options, run);
      JobShape shape = run.getShape();
      long firstEndMillis = shape.findShortWindowEnd(run.getWorkload().startMillis());
      run.ignoreDelaysThrough(firstEndMillis);
      long longEndMillis =
          shape.findLongWindowEnd(
              firstEndMillis
                  + BASELINE_WINDOW_COUNT * shape.shortWindowMillis()
                  + shape.longWindowMillis() / 2);
      long baselineEndMillis =
          shape.findShortWindowEnd(longEndMillis - shape.longWindowMillis() / 2);
      // The new partitions start on a nearly full pane, just before its close.
      Waits.sleepUntil(baselineEndMillis - 400);
      long startMillis = System.currentTimeMillis();
      long replyMillis = updater.sendUpdate(Change.MULTIPLY_PARTITIONS);
      Waits.waitUntil(
          "the previous partitions to stop",
          Testbed.RECOVERY_TIMEOUT.plusMillis(shape.longWindowMillis()),
          updater::hasRetiredPreviousPartitions);
      long changeMillis = System.currentTimeMillis() - startMillis;
      Progress.printLine("the previous partitions have stopped");
      Waits.sleepUntil(
          Math.max(longEndMillis, System.currentTimeMillis()) + shape.shortWindowMillis());
      RunReport runReport = run.finishRun(Testbed.RECOVERY_TIMEOUT, true);

      List<WindowTiming> timings = runReport.delays().timings();
      Map<String, @Nullable Object> report = runReport.listFields();
      report.put("readings_per_second", options.workload.rate);
      report.put("reply_ms", replyMillis);
      report.put("change_ms", changeMillis);
      report.put(
          "delay_before_max_ms",
          DelayChecker.computeUsableDelays(
                  timings.stream().filter(timing -> timing.endMillis() < baselineEndMillis))
              .max());
      report.put(
          "delay_during_max_ms",
          DelayChecker.computeUsableDelays(
                  timings.stream().filter(timing -> timing.endMillis() >= baselineEndMillis))
              .max());
      return report;
    }
  }
}
