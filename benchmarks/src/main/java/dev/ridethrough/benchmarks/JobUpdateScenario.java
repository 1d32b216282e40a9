package dev.ridethrough.benchmarks;

import dev.ridethrough.verification.Waits;
import dev.ridethrough.verification.history.DelayChecker;
import dev.ridethrough.verification.history.WindowTiming;
import dev.ridethrough.verification.run.CheckedRun;
import dev.ridethrough.verification.run.JobUpdater;
import dev.ridethrough.verification.run.JobUpdater.Change;
import dev.ridethrough.verification.run.RunReport;
import dev.ridethrough.verification.run.Testbed;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;

/** The reply time of each kind of update, and the submitted queries' delays before and after. */
@Command(name = "job-update", description = "Updates of the main job under load.")
final class JobUpdateScenario extends Scenario {
  private static final int BASELINE_WINDOW_COUNT = 3;
  private static final int FINAL_WINDOW_COUNT = 3;
  private static final List<Change> CHANGES =
      List.of(
          Change.SETTINGS,
          Change.ADD_RANKING,
          Change.ADD_LONGER_SUM,
          Change.REMOVE_QUERY,
          Change.ADD_SHORTER_SUM,
          Change.REMOVE_QUERY,
          Change.REMOVE_QUERY,
          Change.SETTINGS);

  @Override
  Map<String, @Nullable Object> runScenario(Testbed testbed) {
    try (CheckedRun run = testbed.startLiveRun("updated")) {
      JobUpdater updater = new JobUpdater(testbed.getCluster(), options, run);
      long windowMillis = run.getShape().shortWindowMillis();
      long firstEndMillis = run.getShape().findShortWindowEnd(run.getWorkload().startMillis());
      long baselineEndMillis = firstEndMillis + BASELINE_WINDOW_COUNT * windowMillis;
      run.ignoreDelaysThrough(firstEndMillis);
      List<Long> replyMillis = new ArrayList<>();
      long endMillis = baselineEndMillis;
      for (Change change : CHANGES) {
        // The updates fall from 0.4 s before a window's end to just after its close.
        endMillis += windowMillis;
        Waits.sleepUntil(endMillis - 400 + 150L * replyMillis.size());
        replyMillis.add(updater.sendUpdate(change));
      }
      Waits.sleepUntil(endMillis + (FINAL_WINDOW_COUNT - 1) * windowMillis);
      RunReport runReport = run.finishRun(Testbed.RECOVERY_TIMEOUT, true);
      updater.checkAddedQueries();
      Map<Boolean, List<WindowTiming>> timingsByPhase =
          runReport.delays().timings().stream()
              .collect(Collectors.partitioningBy(timing -> timing.endMillis() > baselineEndMillis));
      Map<String, @Nullable Object> report = runReport.listFields();
      report.put("readings_per_second", options.workload.rate);
      report.put("reply_ms", replyMillis);
      report.put(
          "delay_before_max_ms", findMaxDelay(timingsByPhase.getOrDefault(false, List.of())));
      report.put("delay_during_max_ms", findMaxDelay(timingsByPhase.getOrDefault(true, List.of())));
      return report;
    }
  }

  private static @Nullable Long findMaxDelay(List<WindowTiming> timings) {
    return DelayChecker.computeUsableDelays(timings.stream()).max();
  }
}
