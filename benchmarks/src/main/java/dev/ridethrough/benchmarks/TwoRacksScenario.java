package dev.ridethrough.benchmarks;

import dev.ridethrough.verification.Waits;
import dev.ridethrough.verification.cluster.BrokerProbe;
import dev.ridethrough.verification.cluster.LocalCluster;
import dev.ridethrough.verification.cluster.Node;
import dev.ridethrough.verification.run.CheckedRun;
import dev.ridethrough.verification.run.Testbed;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * Each four rounds cover all combinations of signal and interval, and each two both kinds of window
 * end. The racks return on empty disks.
 */
@Command(
    name = "two-racks",
    description =
        "Lose two of five racks with all roles and the log's leader, together and 5 s apart.")
final class TwoRacksScenario extends Scenario {
  private static final String JOB_NAME = "two_racks";
  private static final long LOSS_GAP_MILLIS = 5_000;
  private static final long PREPARATION_MILLIS = 2_000;
  private static final long EARLIEST_PHASE_MILLIS = -2_000;
  private static final long LATEST_PHASE_MILLIS = 700;

  @Option(names = "--rounds", description = "Pairs of losses. Half of them are silent.")
  private int roundCount = 8;

  TwoRacksScenario() {
    options.faultTolerance = 2;
    options.workload.rate = 8_000_000;
    options.workerCount = 10;
    options.job.longWindow = Duration.ofSeconds(40);
  }

  @Override
  Map<String, @Nullable Object> runScenario(Testbed testbed) {
    Random random = new Random(options.workload.seed);
    List<Long> redundancyDelaysMillis = new ArrayList<>();
    try (CheckedRun run = testbed.startLiveRun(JOB_NAME);
        FaultMeasurements measurements = new FaultMeasurements(testbed, run)) {
      for (int round = 0; round < roundCount; round++) {
        redundancyDelaysMillis.add(loseRacks(testbed, run, measurements, round, random));
      }
      Map<String, @Nullable Object> report = measurements.finishRun();
      report.put("readings_per_second", options.workload.rate);
      report.put("redundancy_delays_ms", redundancyDelaysMillis);
      return report;
    }
  }

  /** Returns the time from the racks' start until the log can lose two racks again. */
  private long loseRacks(
      Testbed testbed, CheckedRun run, FaultMeasurements measurements, int round, Random random) {
    boolean isSilent = round % 2 == 0;
    long gapMillis = round / 2 % 2 == 0 ? 0 : LOSS_GAP_MILLIS;
    boolean isLongWindow = (round + round / 2 + round / 4) % 2 == 0;
    long phaseMillis = random.nextLong(EARLIEST_PHASE_MILLIS, LATEST_PHASE_MILLIS);
    long earliestMillis = System.currentTimeMillis() + PREPARATION_MILLIS + gapMillis - phaseMillis;
    long endMillis =
        isLongWindow
            ? run.getShape()
                .findLongWindowEnd(earliestMillis + run.getShape().longWindowMillis() / 2)
            : run.getShape().findShortWindowEnd(earliestMillis);
    long lastLossMillis = endMillis + phaseMillis;
    Waits.sleepUntil(lastLossMillis - gapMillis - PREPARATION_MILLIS / 2);

    LocalCluster cluster = testbed.getCluster();
    BrokerProbe probe = new BrokerProbe(cluster);
    List<Node> brokers = probe.listBrokersLeaderFirst();
    List<Node> first = cluster.listRackNodes(brokers.get(random.nextInt(1, brokers.size())).rack());
    List<Node> second = cluster.listRackNodes(brokers.getFirst().rack());
    List<Node> victims = Stream.concat(first.stream(), second.stream()).toList();
    measurements.beginFault();
    long startMillis = lastLossMillis - gapMillis;
    if (gapMillis > 0) {
      NodeLoss.injectLoss(testbed, run, first, isSilent, startMillis);
    }
    NodeLoss.injectLoss(testbed, run, gapMillis > 0 ? second : victims, isSilent, lastLossMillis)
        .waitForExactResults();

    cluster.destroyNodes(victims);
    long returnMillis = System.currentTimeMillis();
    cluster.startNodes(victims);
    Waits.waitUntil(
        "a tolerance of two racks",
        Testbed.RECOVERY_TIMEOUT,
        () -> probe.fetchToleratedRackLosses() == options.faultTolerance);
    long redundancyDelayMillis = System.currentTimeMillis() - returnMillis;
    testbed.waitForRecovery(run);
    new NodeLoss(testbed, run, victims, isSilent, startMillis).recordFault();
    measurements.endFault(
        (isSilent ? "silent" : "kill") + (gapMillis > 0 ? "_in_turn" : "_together"),
        first.getFirst().rack() + "+" + second.getFirst().rack(),
        endMillis,
        startMillis,
        returnMillis);
    return redundancyDelayMillis;
  }
}
