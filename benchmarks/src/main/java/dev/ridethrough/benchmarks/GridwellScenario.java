package dev.ridethrough.benchmarks;

import dev.ridethrough.benchmarks.UsageMonitor.Counter;
import dev.ridethrough.benchmarks.UsageMonitor.Sample;
import dev.ridethrough.verification.Waits;
import dev.ridethrough.verification.cluster.BrokerProbe;
import dev.ridethrough.verification.cluster.Node;
import dev.ridethrough.verification.cluster.Role;
import dev.ridethrough.verification.run.CheckedRun;
import dev.ridethrough.verification.run.Progress;
import dev.ridethrough.verification.run.Testbed;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;

/** The main job. Throughput and CPU are measured over one whole long window, loss included. */
@Command(
    name = "gridwell",
    description = "One whole long window, with a rack of workers killed 1 s before its end.")
final class GridwellScenario extends Scenario {
  @Override
  Map<String, @Nullable Object> runScenario(Testbed testbed) {
    try (UsageMonitor monitor = new UsageMonitor(testbed.getCluster());
        CheckedRun run = testbed.startLiveRun("gridwell")) {
      long startMillis = run.getShape().findLongWindowEnd(run.getWorkload().startMillis());
      long endMillis = startMillis + run.getShape().longWindowMillis();
      Progress.printLine("the measured window ends at " + Instant.ofEpochMilli(endMillis));
      Waits.sleepUntil(startMillis);
      Sample first = monitor.takeSample();
      long firstCount = run.getIngestHistory().getAcceptedCount();
      // Only a source depends on a particular gateway, so with one, the rack's gateway dies too.
      List<Node> victims =
          testbed.getCluster().listRackNodes("rack-0").stream()
              .filter(
                  node ->
                      node.role() == Role.WORKER
                          || (node.role() == Role.GATEWAY && options.usesKafkaSource()))
              .toList();
      NodeLoss loss = NodeLoss.injectLoss(testbed, run, victims, false, endMillis - 1_000);
      long logBytes = new BrokerProbe(testbed.getCluster()).measureLargestTopicBytes();
      Waits.sleepUntil(endMillis);
      Sample last = monitor.takeSample();
      double readingCount = run.getIngestHistory().getAcceptedCount() - firstCount;
      loss.waitForExactResults();
      run.finishLoad();
      loss.recordFault();
      testbed
          .getCluster()
          .startNodes(victims.stream().filter(node -> node.role() == Role.GATEWAY).toList());

      Map<String, @Nullable Object> report =
          run.finishRun(Testbed.RECOVERY_TIMEOUT, true).listFields();
      double seconds = last.getSecondsSince(first);
      double brokerSeconds = last.getIncrease(Counter.BROKER_CPU_SECONDS, first);
      double gatewaySeconds = last.getIncrease(Counter.GATEWAY_CPU_SECONDS, first);
      double workerSeconds = last.getIncrease(Counter.WORKER_CPU_SECONDS, first);
      report.put("readings_per_second", Math.round(readingCount / seconds));
      report.put(
          "readings_per_cpu_second",
          Math.round(readingCount / (brokerSeconds + gatewaySeconds + workerSeconds)));
      report.put("broker_cores", computeRatio(brokerSeconds, seconds));
      report.put("gateway_cores", computeRatio(gatewaySeconds, seconds));
      report.put("worker_cores", computeRatio(workerSeconds, seconds));
      if (options.usesKafkaSource()) {
        report.put(
            "kafka_cores",
            computeRatio(last.getIncrease(Counter.KAFKA_CPU_SECONDS, first), seconds));
      }
      report.put("log_bytes_per_reading", computeRatio(logBytes, readingCount));
      report.put(
          "backup_bytes_per_reading",
          computeRatio(last.getIncrease(Counter.BACKUP_BYTES, first), readingCount));
      return report;
    }
  }
}
