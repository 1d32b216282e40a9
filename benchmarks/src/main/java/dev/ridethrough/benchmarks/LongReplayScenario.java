package dev.ridethrough.benchmarks;

import dev.ridethrough.generator.DurationConverter;
import dev.ridethrough.verification.Waits;
import dev.ridethrough.verification.cluster.LocalCluster;
import dev.ridethrough.verification.cluster.Node;
import dev.ridethrough.verification.cluster.Role;
import dev.ridethrough.verification.history.DelayChecker;
import dev.ridethrough.verification.history.FaultPeriod;
import dev.ridethrough.verification.history.WindowTiming;
import dev.ridethrough.verification.run.CheckedRun;
import dev.ridethrough.verification.run.Progress;
import dev.ridethrough.verification.run.RunReport;
import dev.ridethrough.verification.run.Testbed;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The workers have returned when the last {@code cluster start-node} has. */
@Command(
    name = "long-replay",
    description = "All workers are down while ingest goes on, and then replay the backlog.")
final class LongReplayScenario extends Scenario {
  private static final long GRACE_MILLIS = 10_000;

  @Option(
      names = "--outage",
      converter = DurationConverter.class,
      description = "How long the workers are down.")
  private Duration outage = Duration.ofMinutes(10);

  LongReplayScenario() {
    // Three replicas of the outage's input would take over 54 GB.
    options.brokerCount = 1;
  }

  @Override
  Map<String, @Nullable Object> runScenario(Testbed testbed) {
    LocalCluster cluster = testbed.getCluster();
    try (CheckedRun run = testbed.startLiveRun("long_replay")) {
      List<Node> workers = cluster.listNodes(Role.WORKER);
      long lossMillis =
          NodeLoss.injectLoss(
                  testbed, run, workers, false, run.getWorkload().startMillis() + 15_000)
              .startMillis();
      Waits.sleepFor(outage);
      long launchMillis = System.currentTimeMillis();
      cluster.startNodes(workers);
      long returnMillis = System.currentTimeMillis();
      Progress.printLine("the workers have returned");
      long firstLiveEndMillis = run.getShape().findShortWindowEnd(returnMillis + GRACE_MILLIS);
      Waits.pollCondition(Testbed.RECOVERY_TIMEOUT, () -> run.isExactThrough(firstLiveEndMillis));
      testbed.waitForRecovery(run);
      run.addFault(
          new FaultPeriod(
              "all workers", lossMillis, returnMillis, System.currentTimeMillis(), false));

      RunReport checked = run.finishRun(Testbed.RECOVERY_TIMEOUT, true);
      List<WindowTiming> timings = checked.delays().timings();
      Map<String, @Nullable Object> report = checked.listFields();
      report.put("readings_per_second", options.workload.rate);
      report.put("outage_ms", launchMillis - lossMillis);
      report.put("worker_start_ms", returnMillis - launchMillis);
      long lastLateEndMillis = findLastLateEnd(timings);
      // Every window that ends later than this after the return was on time.
      report.put("live_on_time_after_ms", Math.max(0, lastLateEndMillis - returnMillis));
      report.put(
          "first_on_time_window_end_ms",
          run.getShape().findShortWindowEnd(Math.max(lastLateEndMillis + 1, returnMillis))
              - returnMillis);
      report.put(
          "live_delay_p99_ms",
          DelayChecker.computeUsableDelays(
                  timings.stream().filter(timing -> timing.endMillis() >= firstLiveEndMillis))
              .p99());
      return report;
    }
  }

  private static long findLastLateEnd(List<WindowTiming> timings) {
    return timings.stream()
        .filter(
            timing ->
                timing.usableAtMillis().orElse(Long.MAX_VALUE)
                    > timing.endMillis() + DelayChecker.NORMAL_LIMIT_MILLIS)
        .mapToLong(WindowTiming::endMillis)
        .reduce(0, Math::max);
  }
}
