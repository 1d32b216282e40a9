package dev.ridethrough.benchmarks;

import dev.ridethrough.generator.DurationConverter;
import dev.ridethrough.verification.Waits;
import dev.ridethrough.verification.cluster.BrokerProbe;
import dev.ridethrough.verification.cluster.LocalCluster;
import dev.ridethrough.verification.cluster.Node;
import dev.ridethrough.verification.faults.NetworkFaults;
import dev.ridethrough.verification.faults.ProcessFaults;
import dev.ridethrough.verification.faults.Sandbox;
import dev.ridethrough.verification.history.FaultPeriod;
import dev.ridethrough.verification.run.CheckedRun;
import dev.ridethrough.verification.run.Progress;
import dev.ridethrough.verification.run.Testbed;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Each failure is injected twice: once at the log's leader, and once at followers only. */
@Command(
    name = "gray-failures",
    description = "A slow disk, packet loss at a broker, and a broken link between two racks.")
final class GrayFailuresScenario extends Scenario {
  enum Failure {
    SLOW_DISK,
    PACKET_LOSS,
    BROKEN_LINK
  }

  @Option(names = "--failures", split = ",", description = "Any of ${COMPLETION-CANDIDATES}.")
  private List<Failure> failures = List.of(Failure.values());

  @Option(
      names = "--failure-duration",
      converter = DurationConverter.class,
      description = "How long each failure lasts.")
  private Duration failureDuration = Duration.ofSeconds(25);

  @Option(
      names = "--sync-delay",
      converter = DurationConverter.class,
      description = "What the slow disk adds to each fsync.")
  private Duration syncDelay = Duration.ofSeconds(1);

  @Option(names = "--loss-percent", description = "Packets that are lost, in each direction.")
  private int lossPercent = 20;

  GrayFailuresScenario() {
    options.gatewayCount = options.rackCount;
    options.job.longWindow = Duration.ofSeconds(40);
  }

  @Override
  boolean needsSandbox() {
    return true;
  }

  @Override
  Map<String, @Nullable Object> runScenario(Testbed testbed) {
    Random random = new Random(options.workload.seed);
    try (CheckedRun run = testbed.startLiveRun("gray_failures");
        FaultMeasurements measurements = new FaultMeasurements(testbed, run)) {
      Waits.sleepFor(options.job.shortWindow);
      for (Failure failure : failures) {
        runFailure(testbed, run, measurements, failure, true, random);
        runFailure(testbed, run, measurements, failure, false, random);
      }
      Map<String, @Nullable Object> report = measurements.finishRun();
      report.put("readings_per_second", options.workload.rate);
      report.put("sync_delay_ms", syncDelay.toMillis());
      report.put("loss_percent", lossPercent);
      return report;
    }
  }

  private void runFailure(
      Testbed testbed,
      CheckedRun run,
      FaultMeasurements measurements,
      Failure failure,
      boolean includesLeader,
      Random random) {
    long endMillis = run.getShape().findShortWindowEnd(System.currentTimeMillis() + 3_000);
    long atMillis = endMillis - random.nextLong(2_000);
    Waits.sleepUntil(atMillis - 1_000);
    List<Node> brokers = new BrokerProbe(testbed.getCluster()).listBrokersLeaderFirst();
    Node broker = brokers.get(includesLeader ? 0 : 1);
    String kind =
        failure.name().toLowerCase(Locale.ROOT) + (includesLeader ? "_leader" : "_follower");
    measurements.beginFault();
    Waits.sleepUntil(atMillis);
    long startMillis = System.currentTimeMillis();
    Runnable repair = injectFailure(testbed.getCluster(), failure, broker, brokers.getLast());
    Progress.printLine(kind + " " + broker.id());
    Waits.sleepFor(failureDuration);
    repair.run();
    long repairMillis = System.currentTimeMillis();
    testbed.waitForRecovery(run);
    run.addFault(
        new FaultPeriod(kind, startMillis, startMillis, System.currentTimeMillis(), false));
    measurements.endFault(kind, broker.id(), endMillis, startMillis, repairMillis);
  }

  /** Returns the repair, which throws AssertionError if the failure has had no effect. */
  private Runnable injectFailure(
      LocalCluster cluster, Failure failure, Node broker, Node otherBroker) {
    return switch (failure) {
      case SLOW_DISK -> {
        ProcessFaults faults = new ProcessFaults(Sandbox.findControlFile().orElseThrow());
        faults.delaySyncs(broker, syncDelay);
        yield () -> faults.clearFaults(true);
      }
      case PACKET_LOSS -> {
        NetworkFaults.dropPackets(List.of(broker), lossPercent);
        yield NetworkFaults::healNetwork;
      }
      case BROKEN_LINK -> {
        NetworkFaults.breakLink(
            cluster.listRackNodes(broker.rack()), cluster.listRackNodes(otherBroker.rack()));
        yield NetworkFaults::healNetwork;
      }
    };
  }
}
