package dev.ridethrough.benchmarks;

import dev.ridethrough.verification.Waits;
import dev.ridethrough.verification.cluster.Node;
import dev.ridethrough.verification.cluster.Role;
import dev.ridethrough.verification.run.CheckedRun;
import dev.ridethrough.verification.run.Testbed;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Workers are drawn without replacement, so that every merger and the root are paused too. */
@Command(name = "stragglers", description = "Pause one worker for 0.3 to 3 s across each close.")
final class StragglersScenario extends Scenario {
  private static final String JOB_NAME = "stragglers";
  private static final long WATERMARK_DELAY_MILLIS = 500;
  private static final long MIN_PAUSE_MILLIS = 300;
  private static final long MAX_PAUSE_MILLIS = 3_000;

  @Option(names = "--pauses", description = "Number of pauses.")
  private int pauseCount = 18;

  StragglersScenario() {
    options.workload.rate = 8_000_000;
    options.job.longWindow = Duration.ofSeconds(40);
  }

  @Override
  Map<String, @Nullable Object> runScenario(Testbed testbed) {
    Random random = new Random(options.workload.seed);
    List<Node> remaining = new ArrayList<>();
    try (CheckedRun run = testbed.startLiveRun(JOB_NAME);
        FaultMeasurements measurements = new FaultMeasurements(testbed, run)) {
      Waits.sleepFor(options.job.shortWindow);
      for (int pauseIndex = 0; pauseIndex < pauseCount; pauseIndex++) {
        if (remaining.isEmpty()) {
          remaining.addAll(testbed.getCluster().listNodes(Role.WORKER));
          Collections.shuffle(remaining, random);
        }
        pauseWorker(testbed, run, measurements, remaining.removeLast(), random);
      }
      Map<String, @Nullable Object> report = measurements.finishRun();
      report.put("readings_per_second", options.workload.rate);
      report.put("pause_count", pauseCount);
      report.put(
          "eviction_count", testbed.fetchStatus(JOB_NAME).json().required("recoveries").size());
      return report;
    }
  }

  private static void pauseWorker(
      Testbed testbed, CheckedRun run, FaultMeasurements measurements, Node worker, Random random) {
    long pauseMillis = random.nextLong(MIN_PAUSE_MILLIS, MAX_PAUSE_MILLIS + 1);
    long endMillis =
        run.getShape().findShortWindowEnd(System.currentTimeMillis() + MAX_PAUSE_MILLIS);
    long atMillis = endMillis + WATERMARK_DELAY_MILLIS - random.nextLong(pauseMillis);
    Waits.sleepUntil(atMillis - 500);
    measurements.beginFault();
    NodeLoss pause = NodeLoss.injectLoss(testbed, run, List.of(worker), true, atMillis);
    long repairMillis = pause.startMillis() + pauseMillis;
    Waits.sleepUntil(repairMillis);
    pause.restoreVictims();
    measurements.endFault(
        "pause",
        worker.id() + "/" + pauseMillis + "ms",
        endMillis,
        pause.startMillis(),
        repairMillis);
  }
}
