package dev.ridethrough.benchmarks;

import dev.ridethrough.generator.RateProfile;
import dev.ridethrough.verification.Waits;
import dev.ridethrough.verification.cluster.LocalCluster;
import dev.ridethrough.verification.cluster.Node;
import dev.ridethrough.verification.cluster.Role;
import dev.ridethrough.verification.history.WindowTiming;
import dev.ridethrough.verification.run.CheckedRun;
import dev.ridethrough.verification.run.RunReport;
import dev.ridethrough.verification.run.Testbed;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;

/**
 * First one rack of ten is lost. Then a job runs on two racks: the first is lost in mid-window, and
 * the second, which by then holds every partition, just before the window's end. Replay is held
 * back throughout, so these windows never become exact and only the oracle can check their bounds.
 */
@Command(
    name = "fan-in",
    description = "One merger over 200 partitions; 20 and then all 200 are restored from backups.")
final class FanInScenario extends Scenario {
  private static final long FIRST_LOSS_LEAD_MILLIS = 30_000;

  FanInScenario() {
    options.workerCount = 10;
    options.rackCount = 10;
    options.workload.solarPercent = 30;
    // With more feeders, a partition's sums are so small that backups keep them exact.
    options.workload.feederCount = 1_000;
    options.job.longWindow = Duration.ofMinutes(1);
    options.job.defaultSettings.put("source.partitions", "200");
    options.job.defaultSettings.put("merge.fan_in", "200");
    options.job.defaultSettings.put("replay.max_records_per_second", "1");
  }

  @Override
  Map<String, @Nullable Object> runScenario(Testbed testbed) {
    LocalCluster cluster = testbed.getCluster();
    Map<String, Map<String, @Nullable Object>> phases = new LinkedHashMap<>();
    phases.put("one_rack", runPhase(testbed, "one_rack", false));
    cluster.startNodes(cluster.listRackWorkers("rack-1"));
    cluster.killNodes(
        cluster.listNodes(Role.WORKER).stream()
            .filter(worker -> !List.of("rack-0", "rack-1").contains(worker.rack()))
            .toList());
    phases.put("all_racks", runPhase(testbed, "all_racks", true));
    Map<String, @Nullable Object> report = new LinkedHashMap<>();
    for (String field :
        List.of(
            "violation_count",
            "unavailable_group_count",
            "near_zero_unavailable_group_count",
            "approximate_window_count")) {
      report.put(
          field,
          phases.values().stream()
              .mapToLong(phase -> (Long) Objects.requireNonNull(phase.get(field)))
              .sum());
    }
    report.put("phases", phases);
    return report;
  }

  private Map<String, @Nullable Object> runPhase(
      Testbed testbed, String jobName, boolean losesBothRacks) {
    LocalCluster cluster = testbed.getCluster();
    WindowPlan window = WindowPlan.chooseLaterWindow(options.job.createShape(), 1);
    try (CheckedRun run =
        window.startRun(testbed, jobName, RateProfile.ofConstantRate(options.workload.rate))) {
      if (losesBothRacks) {
        List<Node> firstVictims = cluster.listRackWorkers("rack-0");
        NodeLoss loss =
            NodeLoss.injectLoss(
                testbed,
                run,
                firstVictims,
                false,
                window.endMillis() - FIRST_LOSS_LEAD_MILLIS + 5_000);
        cluster.startNodes(firstVictims);
        Waits.sleepUntil(window.endMillis() - 3_000);
        loss.recordFault();
      }
      Waits.sleepUntil(window.endMillis() - 3_000);
      List<Node> victims = cluster.listRackWorkers("rack-1");
      long restoredCount = testbed.fetchStatus(jobName).countPartitions(victims);
      NodeLoss loss = NodeLoss.injectLoss(testbed, run, victims, false, window.endMillis() - 1_500);
      run.finishLoad();
      loss.recordFault();
      RunReport checked = run.finishRun(Duration.ZERO, true);
      Map<String, @Nullable Object> report = checked.listFields();
      long unavailableCount =
          checked.delays().timings().stream().mapToLong(WindowTiming::unavailableGroupCount).sum();
      report.put(
          "unavailable_group_count", unavailableCount - checked.countNearZeroUnavailableGroups());
      report.put("restored_partition_count", restoredCount);
      cluster.getGateway(0).deleteJob(jobName);
      return report;
    }
  }
}
