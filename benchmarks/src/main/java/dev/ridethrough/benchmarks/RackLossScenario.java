package dev.ridethrough.benchmarks;

import dev.ridethrough.generator.RateProfile;
import dev.ridethrough.verification.Waits;
import dev.ridethrough.verification.cluster.LocalCluster;
import dev.ridethrough.verification.cluster.Node;
import dev.ridethrough.verification.job.JobShape;
import dev.ridethrough.verification.run.CheckedRun;
import dev.ridethrough.verification.run.Testbed;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Repeated losses of one rack at peak load. The victims stay down until the results are exact. */
@Command(
    name = "rack-loss",
    description = "Lose racks of workers: half silently, half at a long window's end.")
class RackLossScenario extends Scenario {
  private static final String JOB_NAME = "rack_loss";
  private static final long EARLIEST_PHASE_MILLIS = -2_000;
  private static final long LATEST_PHASE_MILLIS = 700;
  private static final long PREPARATION_MILLIS = 1_000;

  /** Victims return at most this long before a window's end, so that the return can delay it. */
  private static final long MAX_RETURN_LEAD_MILLIS = 4_000;

  @Option(names = "--losses", description = "Number of losses.")
  int lossCount = 20;

  @Option(names = "--window-end-only", description = "Put every loss at the end of a long window.")
  private boolean windowEndOnly;

  @Option(names = "--kill-standbys", description = "Lose the victims' standbys too, for 5 s.")
  private boolean killsStandbys;

  @Option(
      names = "--base-rate",
      description =
          "To save disk space, send this rate and reach --rate only 45 s before each long window's"
              + " end.")
  private @Nullable Long baseRate;

  RackLossScenario() {
    options.workload.rate = 8_000_000;
    options.job.longWindow = Duration.ofSeconds(40);
  }

  /** Returns the nodes of one loss. */
  List<Node> selectVictims(LocalCluster cluster, int lossIndex, Random random) {
    return cluster.listRackWorkers(
        "rack-" + lossIndex % Math.min(options.rackCount, options.workerCount));
  }

  String formatKind(int lossIndex) {
    return isSilent(lossIndex) ? "silent" : "kill";
  }

  @Override
  final Map<String, @Nullable Object> runScenario(Testbed testbed) {
    JobShape shape = options.job.createShape();
    testbed.submitJob(JOB_NAME);
    long startMillis = Testbed.getNextStartMillis();
    long firstWholeEndMillis = shape.findLongWindowEnd(startMillis) + shape.longWindowMillis();
    Random random = new Random(options.workload.seed);
    try (CheckedRun run =
            testbed.startRun(
                JOB_NAME, startMillis, Long.MAX_VALUE, createProfile(shape, firstWholeEndMillis));
        FaultMeasurements measurements = new FaultMeasurements(testbed, run)) {
      List<Long> phasesMillis = choosePhases(random);
      for (int lossIndex = 0; lossIndex < lossCount; lossIndex++) {
        long phaseMillis = phasesMillis.get(lossIndex);
        long earliestEndMillis = System.currentTimeMillis() + PREPARATION_MILLIS - phaseMillis;
        long endMillis =
            isAtWindowEnd(lossIndex)
                ? Math.max(firstWholeEndMillis, shape.findLongWindowEnd(earliestEndMillis))
                : findShortOnlyEnd(shape, earliestEndMillis);
        runLoss(testbed, run, measurements, lossIndex, endMillis, phaseMillis, random);
      }
      Map<String, @Nullable Object> report = measurements.finishRun();
      report.put("peak_readings_per_second", options.workload.rate);
      report.put("base_readings_per_second", baseRate == null ? options.workload.rate : baseRate);
      report.put("loss_count", lossCount);
      report.put(
          "silent_loss_count",
          IntStream.range(0, lossCount).filter(RackLossScenario::isSilent).count());
      report.put(
          "window_end_loss_count",
          IntStream.range(0, lossCount).filter(this::isAtWindowEnd).count());
      report.put("standbys_killed", killsStandbys);
      return report;
    }
  }

  /** Returns each loss's time after its window's end: one from each equal part of the range. */
  private List<Long> choosePhases(Random random) {
    double stepMillis = (double) (LATEST_PHASE_MILLIS - EARLIEST_PHASE_MILLIS) / lossCount;
    List<Long> phasesMillis = new ArrayList<>();
    for (int index = 0; index < lossCount; index++) {
      phasesMillis.add(
          EARLIEST_PHASE_MILLIS + Math.round((index + random.nextDouble()) * stepMillis));
    }
    Collections.shuffle(phasesMillis, random);
    return phasesMillis;
  }

  private static long findShortOnlyEnd(JobShape shape, long earliestMillis) {
    long endMillis = shape.findShortWindowEnd(earliestMillis);
    return endMillis % shape.longWindowMillis() == 0
        ? endMillis + shape.shortWindowMillis()
        : endMillis;
  }

  private boolean isAtWindowEnd(int lossIndex) {
    return windowEndOnly || lossIndex % 2 == 0;
  }

  /** Each four losses cover all combinations with {@link #isAtWindowEnd}. */
  private static boolean isSilent(int lossIndex) {
    return lossIndex % 4 == 0 || lossIndex % 4 == 3;
  }

  private RateProfile createProfile(JobShape shape, long firstEndMillis) {
    long rate = options.workload.rate;
    return baseRate == null
        ? RateProfile.ofConstantRate(rate)
        : new RateProfile(
            baseRate,
            rate,
            firstEndMillis - shape.longWindowMillis() - 60_000,
            15_000,
            55_000,
            shape.longWindowMillis());
  }

  private void runLoss(
      Testbed testbed,
      CheckedRun run,
      FaultMeasurements measurements,
      int lossIndex,
      long endMillis,
      long phaseMillis,
      Random random) {
    long atMillis = endMillis + phaseMillis;
    LocalCluster cluster = testbed.getCluster();
    Waits.sleepUntil(atMillis - PREPARATION_MILLIS);
    List<Node> rack = selectVictims(cluster, lossIndex, random);
    Set<String> standbyIds =
        killsStandbys ? testbed.fetchStatus(JOB_NAME).listStandbyIds(rack) : Set.of();
    List<Node> victims =
        Stream.concat(rack.stream(), standbyIds.stream().map(cluster::getNode)).toList();
    measurements.beginFault();
    NodeLoss loss = NodeLoss.injectLoss(testbed, run, victims, isSilent(lossIndex), atMillis);
    if (killsStandbys) {
      // Standbys are scattered, so there may be no survivor.
      Waits.sleepFor(Duration.ofSeconds(5));
    } else {
      loss.waitForExactResults();
      long leadMillis = random.nextLong(MAX_RETURN_LEAD_MILLIS);
      Waits.sleepUntil(
          run.getShape().findShortWindowEnd(System.currentTimeMillis() + leadMillis) - leadMillis);
    }
    long returnMillis = System.currentTimeMillis();
    loss.restoreVictims();
    measurements.endFault(
        formatKind(lossIndex), rack.getFirst().rack(), endMillis, loss.startMillis(), returnMillis);
  }
}
