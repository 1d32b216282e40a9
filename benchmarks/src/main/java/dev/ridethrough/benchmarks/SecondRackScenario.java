package dev.ridethrough.benchmarks;

import dev.ridethrough.generator.DurationConverter;
import dev.ridethrough.verification.Waits;
import dev.ridethrough.verification.cluster.LocalCluster;
import dev.ridethrough.verification.cluster.Node;
import dev.ridethrough.verification.cluster.Role;
import dev.ridethrough.verification.run.CheckedRun;
import dev.ridethrough.verification.run.Testbed;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The second loss comes just before a long window's end, when new standbys hold nothing yet. */
@Command(
    name = "second-rack",
    description = "Lose a rack of workers, and another one seconds later.")
final class SecondRackScenario extends Scenario {
  private static final String JOB_NAME = "second_rack";
  private static final long SECOND_LOSS_LEAD_MILLIS = 500;
  private static final long DETECTION_MILLIS = 1_500;
  private static final long POLL_MARGIN_MILLIS = 500;
  private static final String PROTECTED_GAUGE = "ridethrough_worker_protected_partitions";
  private static final Duration MAX_UNPROTECTED_TIME = Duration.ofSeconds(90);

  @Option(names = "--rounds", description = "Pairs of losses. Every second pair is silent.")
  private int roundCount = 4;

  @Option(
      names = "--gap",
      converter = DurationConverter.class,
      description = "Time between the two losses.")
  private Duration gap = Duration.ofSeconds(5);

  SecondRackScenario() {
    options.workload.rate = 8_000_000;
    options.workerCount = 12;
    options.rackCount = 6;
    options.job.longWindow = Duration.ofSeconds(40);
  }

  @Override
  Map<String, @Nullable Object> runScenario(Testbed testbed) {
    List<@Nullable Long> unprotectedTimesMillis = new ArrayList<>();
    try (CheckedRun run = testbed.startLiveRun(JOB_NAME);
        FaultMeasurements measurements = new FaultMeasurements(testbed, run)) {
      for (int round = 0; round < roundCount; round++) {
        unprotectedTimesMillis.addAll(loseRacks(testbed, run, measurements, round));
      }
      Map<String, @Nullable Object> report = measurements.finishRun();
      report.put("readings_per_second", options.workload.rate);
      report.put("unprotected_ms", unprotectedTimesMillis);
      return report;
    }
  }

  /** Returns, for both losses, the time until every partition is protected again. */
  private List<@Nullable Long> loseRacks(
      Testbed testbed, CheckedRun run, FaultMeasurements measurements, int round) {
    LocalCluster cluster = testbed.getCluster();
    long endMillis =
        run.getShape()
            .findLongWindowEnd(System.currentTimeMillis() + run.getShape().longWindowMillis() / 2);
    long secondMillis = endMillis - SECOND_LOSS_LEAD_MILLIS;
    List<Node> first = cluster.listRackWorkers("rack-" + round % options.rackCount);
    List<Node> second = cluster.listRackWorkers("rack-" + (round + 1) % options.rackCount);
    List<Node> survivors = new ArrayList<>(cluster.listNodes(Role.WORKER));
    Waits.sleepUntil(secondMillis - gap.toMillis() - 1_000);
    int partitionCount = (int) testbed.fetchStatus(JOB_NAME).countPartitions(survivors);
    boolean silent = round % 2 == 0;
    measurements.beginFault();
    NodeLoss firstLoss =
        NodeLoss.injectLoss(testbed, run, first, silent, secondMillis - gap.toMillis());
    survivors.removeAll(first);
    Long firstMillis =
        measureUnprotectedMillis(
            firstLoss, survivors, partitionCount, secondMillis - POLL_MARGIN_MILLIS);
    NodeLoss secondLoss = NodeLoss.injectLoss(testbed, run, second, silent, secondMillis);
    survivors.removeAll(second);
    Long lastMillis =
        measureUnprotectedMillis(
            secondLoss, survivors, partitionCount, secondMillis + MAX_UNPROTECTED_TIME.toMillis());
    secondLoss.waitForExactResults();
    long returnMillis = System.currentTimeMillis();
    List<Node> victims = Stream.concat(first.stream(), second.stream()).toList();
    new NodeLoss(testbed, run, victims, silent, firstLoss.startMillis()).restoreVictims();
    measurements.endFault(
        silent ? "silent" : "kill",
        first.getFirst().rack() + "+" + second.getFirst().rack(),
        endMillis,
        firstLoss.startMillis(),
        returnMillis);
    return Arrays.asList(firstMillis, lastMillis);
  }

  /** Returns null if a partition is still unprotected at {@code deadlineMillis}. */
  private static @Nullable Long measureUnprotectedMillis(
      NodeLoss loss, List<Node> survivors, int partitionCount, long deadlineMillis) {
    LocalCluster cluster = loss.testbed().getCluster();
    // By then the survivors count no copy on a victim.
    Waits.sleepUntil(loss.startMillis() + DETECTION_MILLIS);
    boolean isProtected =
        Waits.pollCondition(
            Duration.ofMillis(deadlineMillis - System.currentTimeMillis()),
            () -> sumGauge(cluster, survivors, PROTECTED_GAUGE) >= partitionCount);
    return isProtected ? System.currentTimeMillis() - loss.startMillis() : null;
  }

  private static double sumGauge(LocalCluster cluster, List<Node> workers, String name) {
    return workers.stream()
        .map(worker -> cluster.getClient(worker).fetchMetrics())
        .mapToDouble(metrics -> Objects.requireNonNull(metrics.get(name)))
        .sum();
  }
}
