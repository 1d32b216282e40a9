package dev.ridethrough.benchmarks;

import dev.ridethrough.generator.RateProfile;
import dev.ridethrough.verification.Waits;
import dev.ridethrough.verification.cluster.LocalCluster;
import dev.ridethrough.verification.cluster.Node;
import dev.ridethrough.verification.job.JobShape;
import dev.ridethrough.verification.run.CheckedRun;
import dev.ridethrough.verification.run.Testbed;
import java.time.Duration;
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
    description =
        "Lose racks of workers: half silently, half within 2 s before a long window's end.")
class RackLossScenario extends Scenario {
  private static final String JOB_NAME = "rack_loss";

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
  List<Node> selectVictims(LocalCluster cluster, int lossIndex) {
    return cluster.listRackWorkers(
        "rack-" + lossIndex % Math.min(options.rackCount, options.workerCount));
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
            JOB_NAME, startMillis, Long.MAX_VALUE, createProfile(shape, firstWholeEndMillis))) {
      for (int lossIndex = 0; lossIndex < lossCount; lossIndex++) {
        long earliestMillis = System.currentTimeMillis() + 1_000;
        long atMillis =
            isAtWindowEnd(lossIndex)
                ? shape.findLongWindowEnd(Math.max(firstWholeEndMillis, earliestMillis + 2_000))
                    - 100
                    - random.nextInt(1_900)
                : earliestMillis + random.nextLong(shape.shortWindowMillis());
        runLoss(testbed, run, lossIndex, atMillis);
      }
      Map<String, @Nullable Object> report =
          run.finishRun(Testbed.RECOVERY_TIMEOUT, true).listFields();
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

  private void runLoss(Testbed testbed, CheckedRun run, int lossIndex, long atMillis) {
    LocalCluster cluster = testbed.getCluster();
    Waits.sleepUntil(atMillis - 1_000);
    List<Node> rack = selectVictims(cluster, lossIndex);
    Set<String> standbyIds =
        killsStandbys ? testbed.fetchStatus(JOB_NAME).listStandbyIds(rack) : Set.of();
    List<Node> victims =
        Stream.concat(rack.stream(), standbyIds.stream().map(cluster::getNode)).toList();
    NodeLoss loss = NodeLoss.injectLoss(testbed, run, victims, isSilent(lossIndex), atMillis);
    if (killsStandbys) {
      // Standbys are scattered, so there may be no survivor.
      Waits.sleepFor(Duration.ofSeconds(5));
    } else {
      loss.waitForExactResults();
    }
    loss.restoreVictims();
  }
}
