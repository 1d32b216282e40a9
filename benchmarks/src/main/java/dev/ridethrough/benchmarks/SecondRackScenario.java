package dev.ridethrough.benchmarks;

import dev.ridethrough.verification.Waits;
import dev.ridethrough.verification.cluster.LocalCluster;
import dev.ridethrough.verification.cluster.Node;
import dev.ridethrough.verification.cluster.Role;
import dev.ridethrough.verification.run.CheckedRun;
import dev.ridethrough.verification.run.Testbed;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The second loss comes just before a long window's end, when new standbys hold nothing yet. */
@Command(name = "second-rack", description = "Lose a rack of workers, and another one 5 s later.")
final class SecondRackScenario extends Scenario {
  private static final String JOB_NAME = "second_rack";
  private static final long LOSS_GAP_MILLIS = 5_000;
  private static final long SECOND_LOSS_LEAD_MILLIS = 500;
  private static final Duration MAX_UNBACKED_TIME = Duration.ofSeconds(90);

  /**
   * The partitions count as backed up again once the standbys hold this share of their former
   * bytes.
   */
  private static final double BACKED_SHARE = 0.9;

  @Option(names = "--rounds", description = "Pairs of losses. Every second pair is silent.")
  private int roundCount = 4;

  SecondRackScenario() {
    options.workload.rate = 8_000_000;
    options.workerCount = 12;
    options.rackCount = 6;
    options.job.longWindow = Duration.ofSeconds(40);
  }

  @Override
  Map<String, @Nullable Object> runScenario(Testbed testbed) {
    List<@Nullable Long> unbackedTimesMillis = new ArrayList<>();
    try (CheckedRun run = testbed.startLiveRun(JOB_NAME);
        FaultMeasurements measurements = new FaultMeasurements(testbed, run)) {
      for (int round = 0; round < roundCount; round++) {
        unbackedTimesMillis.add(loseRacks(testbed, run, measurements, round));
      }
      Map<String, @Nullable Object> report = measurements.finishRun();
      report.put("readings_per_second", options.workload.rate);
      report.put("unbacked_ms", unbackedTimesMillis);
      return report;
    }
  }

  /**
   * Returns the time from the first loss until the survivors hold the backups, or null if they
   * never do.
   */
  private @Nullable Long loseRacks(
      Testbed testbed, CheckedRun run, FaultMeasurements measurements, int round) {
    LocalCluster cluster = testbed.getCluster();
    long endMillis =
        run.getShape()
            .findLongWindowEnd(System.currentTimeMillis() + run.getShape().longWindowMillis() / 2);
    long secondMillis = endMillis - SECOND_LOSS_LEAD_MILLIS;
    List<Node> first = cluster.listRackWorkers("rack-" + round % options.rackCount);
    List<Node> second = cluster.listRackWorkers("rack-" + (round + 1) % options.rackCount);
    List<Node> survivors = new ArrayList<>(cluster.listNodes(Role.WORKER));
    Waits.sleepUntil(secondMillis - LOSS_GAP_MILLIS - 1_000);
    double backedBytes = BACKED_SHARE * measureStandbyBytes(cluster, survivors);
    survivors.removeAll(first);
    survivors.removeAll(second);

    boolean silent = round % 2 == 0;
    measurements.beginFault();
    NodeLoss firstLoss =
        NodeLoss.injectLoss(testbed, run, first, silent, secondMillis - LOSS_GAP_MILLIS);
    NodeLoss.injectLoss(testbed, run, second, silent, secondMillis).waitForExactResults();
    boolean isBacked =
        Waits.pollCondition(
            MAX_UNBACKED_TIME, () -> measureStandbyBytes(cluster, survivors) >= backedBytes);
    long returnMillis = System.currentTimeMillis();
    List<Node> victims = Stream.concat(first.stream(), second.stream()).toList();
    new NodeLoss(testbed, run, victims, silent, firstLoss.startMillis()).restoreVictims();
    measurements.endFault(
        silent ? "silent" : "kill",
        first.getFirst().rack() + "+" + second.getFirst().rack(),
        endMillis,
        firstLoss.startMillis(),
        returnMillis);
    return isBacked ? returnMillis - firstLoss.startMillis() : null;
  }

  private static double measureStandbyBytes(LocalCluster cluster, List<Node> workers) {
    return workers.stream()
        .map(worker -> cluster.getClient(worker).fetchMetrics())
        .mapToDouble(
            metrics -> Objects.requireNonNull(metrics.get("ridethrough_worker_standby_bytes")))
        .sum();
  }
}
