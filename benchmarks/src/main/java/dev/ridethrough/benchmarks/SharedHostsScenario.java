package dev.ridethrough.benchmarks;

import dev.ridethrough.benchmarks.support.CpuSet;
import dev.ridethrough.generator.DurationConverter;
import dev.ridethrough.verification.Waits;
import dev.ridethrough.verification.cluster.BrokerProbe;
import dev.ridethrough.verification.history.DelayChecker;
import dev.ridethrough.verification.history.Distribution;
import dev.ridethrough.verification.http.Json;
import dev.ridethrough.verification.run.CheckedRun;
import dev.ridethrough.verification.run.Progress;
import dev.ridethrough.verification.run.Testbed;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParseResult;

/** A fleet of small workers on shared hosts, scaled to one machine. See journal/shared-hosts.md. */
@Command(
    name = "shared-hosts",
    description =
        "Run many small workers in racks that lose CPU time, and then lose racks. Needs root.")
final class SharedHostsScenario extends Scenario {
  /** Which rack has the high steal time. */
  private enum Phase {
    NO_SLOW_RACK,
    SLOW_RACK,
    SLOW_ROOT
  }

  private static final String JOB_NAME = "shared_hosts";
  private static final int METERS_PER_WORKER = 15_000;
  private static final int WORKERS_PER_LOG_PARTITION = 5;
  private static final int WORKERS_PER_CORE = 8;
  private static final int MIN_OTHER_CORE_COUNT = 2;
  private static final long LOSS_LEAD_MILLIS = 300;

  @Option(names = "--worker-rate", description = "Readings per second for each worker.")
  private long workerRate = 6_600;

  @Option(names = "--rack-cores", description = "CPUs of a rack (default: 1 for 8 workers).")
  private int rackCoreCount;

  @Option(names = "--slow-steal-percent", description = "Steal time of the slow rack.")
  private int slowStealPercent = 60;

  @Option(names = "--steal-percent", description = "Steal time of the other racks.")
  private int stealPercent = 15;

  @Option(
      names = "--steal-slot",
      converter = DurationConverter.class,
      description = "The unit of time that is stolen at random.")
  private Duration stealSlot = Duration.ofMillis(20);

  @Option(names = "--phases", split = ",", description = "${COMPLETION-CANDIDATES}.")
  private List<Phase> phases = List.of(Phase.values());

  @Option(names = "--closes", description = "Short windows in each phase.")
  private int closeCount = 8;

  @Option(
      names = "--losses",
      description = "Silent losses of all roles, in turn of the root's rack and the Raft leader's.")
  private int lossCount = 3;

  SharedHostsScenario() {
    options.workerCount = 80;
    options.rackCount = 5;
    options.gatewayCount = 2;
    options.workload.producerCount = 4;
    options.usesTls = true;
    options.skipsLauncherWarmUp = true;
    options.workerJavaOptions = "-Xmx96m";
    options.job.shortWindow = Duration.ofSeconds(5);
    options.job.longWindow = Duration.ofSeconds(40);
  }

  @Override
  void deriveDefaults(ParseResult arguments) {
    int workerCount = options.workerCount;
    int rackWorkerCount = Math.ceilDiv(workerCount, options.rackCount);
    if (!arguments.hasMatchedOption("--meters")) {
      options.workload.meterCount = METERS_PER_WORKER * workerCount;
    }
    if (!arguments.hasMatchedOption("--rate")) {
      options.workload.rate = workerRate * workerCount;
    }
    if (rackCoreCount == 0) {
      rackCoreCount = Math.ceilDiv(rackWorkerCount, WORKERS_PER_CORE);
    }
    int requiredCoreCount = options.rackCount * rackCoreCount + MIN_OTHER_CORE_COUNT;
    int coreCount = CpuSet.readAllowedCpus().cpus().size();
    if (coreCount < requiredCoreCount) {
      throw new IllegalArgumentException(
          "racks=%d with rack-cores=%d need %d cores, but there are %d; lower --workers"
              .formatted(options.rackCount, rackCoreCount, requiredCoreCount, coreCount));
    }
    Map<String, String> settings = options.job.defaultSettings;
    settings.put("source.partitions", Integer.toString(workerCount));
    settings.put(
        "source.log_partitions",
        Integer.toString(Math.ceilDiv(workerCount, WORKERS_PER_LOG_PARTITION)));
    settings.put("merge.fan_in", Integer.toString(Math.max(2, rackWorkerCount)));
  }

  /** The measured job warms up by itself, so that its own mergers are compiled. */
  @Override
  void warmUpCluster(Testbed testbed) {}

  @Override
  Map<String, @Nullable Object> runScenario(Testbed testbed) {
    // The first request to a worker loads its HTTP server's classes.
    CloseCosts.measureTotals(testbed.getCluster());
    testbed.submitJob(JOB_NAME);
    try (SharedHosts hosts = new SharedHosts(testbed.getCluster(), rackCoreCount);
        CheckedRun run = startRun(testbed)) {
      Waits.sleepUntil(run.getWorkload().startMillis() + warmUp.toMillis());
      run.waitForCatchUp(Testbed.RECOVERY_TIMEOUT);
      hosts.endWarmUp(stealSlot, options.workload.seed);
      run.ignoreDelaysThrough(waitForMidWindow(run));
      Progress.printLine("the warm-up has ended");
      List<Map<String, @Nullable Object>> phaseReports = new ArrayList<>();
      for (Phase phase : phases) {
        phaseReports.add(printFields(runPhase(testbed, run, hosts, phase)));
      }
      List<Map<String, @Nullable Object>> lossReports = new ArrayList<>();
      for (int lossIndex = 0; lossIndex < lossCount; lossIndex++) {
        lossReports.add(printFields(runLoss(testbed, run, hosts, lossIndex)));
      }
      Map<String, @Nullable Object> report =
          run.finishRun(Testbed.RECOVERY_TIMEOUT, true).listFields();
      report.put("readings_per_second", options.workload.rate);
      report.put("slow_steal_percent", slowStealPercent);
      report.put("steal_percent", stealPercent);
      report.put("phases", phaseReports);
      report.put("losses", lossReports);
      return report;
    }
  }

  private CheckedRun startRun(Testbed testbed) {
    long startMillis = Testbed.getNextStartMillis();
    return testbed.startRun(JOB_NAME, startMillis, Long.MAX_VALUE, createWarmUpRamp(startMillis));
  }

  /** Starts and ends in the middle of a window, where requests for metrics delay no close. */
  private Map<String, @Nullable Object> runPhase(
      Testbed testbed, CheckedRun run, SharedHosts hosts, Phase phase) {
    long windowMillis = run.getShape().shortWindowMillis();
    long firstEndMillis = run.getShape().findShortWindowEnd(System.currentTimeMillis());
    long lastEndMillis = firstEndMillis + (closeCount - 1) * windowMillis;
    String rootRack = fetchRootRack(testbed);
    List<String> slowRacks =
        switch (phase) {
          case NO_SLOW_RACK -> List.of();
          case SLOW_RACK -> List.of(selectOtherRack(hosts, List.of(rootRack)));
          case SLOW_ROOT -> List.of(rootRack);
        };
    CloseCosts startCosts = CloseCosts.measureTotals(testbed.getCluster());
    hosts.setStealPercents(slowRacks, slowStealPercent, stealPercent);
    Waits.sleepUntil(lastEndMillis + windowMillis / 2);
    Waits.pollCondition(Testbed.RECOVERY_TIMEOUT, () -> run.isUsableThrough(lastEndMillis));
    hosts.setStealPercents(List.of(), slowStealPercent, stealPercent);
    CloseCosts endCosts = CloseCosts.measureTotals(testbed.getCluster());

    Distribution delays = computeDelays(run, firstEndMillis, lastEndMillis);
    Map<String, @Nullable Object> fields = new LinkedHashMap<>();
    fields.put("phase", phase.name().toLowerCase(Locale.ROOT));
    fields.put("delay_p50_ms", delays.median());
    fields.put("delay_p99_ms", delays.p99());
    fields.put("delay_max_ms", delays.max());
    fields.putAll(endCosts.listFields(startCosts, closeCount, windowMillis, options.workerCount));
    fields.put("root_left_rack", !fetchRootRack(testbed).equals(rootRack));
    fields.put("close_delays_ms", listCloseDelays(run, firstEndMillis, lastEndMillis));
    return fields;
  }

  /** One surviving rack is slow from a whole window before the loss. */
  private Map<String, @Nullable Object> runLoss(
      Testbed testbed, CheckedRun run, SharedHosts hosts, int lossIndex) {
    String rootRack = fetchRootRack(testbed);
    String leaderRack = new BrokerProbe(testbed.getCluster()).findControllerRack();
    String rack = lossIndex % 2 == 0 ? rootRack : leaderRack;
    hosts.setStealPercents(
        List.of(selectOtherRack(hosts, List.of(rack, rootRack))), slowStealPercent, stealPercent);
    long endMillis =
        run.getShape()
            .findShortWindowEnd(System.currentTimeMillis() + run.getShape().shortWindowMillis());
    NodeLoss loss =
        NodeLoss.injectLoss(
            testbed,
            run,
            testbed.getCluster().listRackNodes(rack),
            true,
            endMillis - LOSS_LEAD_MILLIS);
    loss.waitForExactResults();
    long lastEndMillis = endMillis + run.getShape().shortWindowMillis();
    Waits.pollCondition(Testbed.RECOVERY_TIMEOUT, () -> run.isUsableThrough(lastEndMillis));
    hosts.setStealPercents(List.of(), slowStealPercent, stealPercent);
    loss.restoreVictims();

    Map<String, @Nullable Object> fields = new LinkedHashMap<>();
    fields.put("has_root", rack.equals(rootRack));
    fields.put("has_leader", rack.equals(leaderRack));
    fields.put("delay_max_ms", computeDelays(run, endMillis, lastEndMillis).max());
    fields.put("close_delays_ms", listCloseDelays(run, endMillis, System.currentTimeMillis()));
    return fields;
  }

  private static long waitForMidWindow(CheckedRun run) {
    long halfMillis = run.getShape().shortWindowMillis() / 2;
    long midMillis =
        run.getShape().findShortWindowEnd(System.currentTimeMillis() - halfMillis) + halfMillis;
    Waits.sleepUntil(midMillis);
    return midMillis;
  }

  private static String fetchRootRack(Testbed testbed) {
    return testbed.getCluster().getNode(testbed.fetchStatus(JOB_NAME).getRootMergerId()).rack();
  }

  private static String selectOtherRack(SharedHosts hosts, List<String> excludedRacks) {
    return hosts.listRacks().reversed().stream()
        .filter(rack -> !excludedRacks.contains(rack))
        .findFirst()
        .orElseThrow();
  }

  private static Distribution computeDelays(CheckedRun run, long fromMillis, long toMillis) {
    return DelayChecker.computeUsableDelays(
        run.getResultHistory().listTimings().stream()
            .filter(timing -> timing.endMillis() >= fromMillis && timing.endMillis() <= toMillis));
  }

  /** Returns the delay of the slowest query at each window end. */
  private static List<@Nullable Long> listCloseDelays(
      CheckedRun run, long fromMillis, long toMillis) {
    long windowMillis = run.getShape().shortWindowMillis();
    return LongStream.iterate(fromMillis, end -> end <= toMillis, end -> end + windowMillis)
        .mapToObj(endMillis -> computeDelays(run, endMillis, endMillis))
        .filter(delays -> delays.count() > 0)
        .map(Distribution::max)
        .toList();
  }

  private static Map<String, @Nullable Object> printFields(Map<String, @Nullable Object> fields) {
    Progress.printLine(Json.MAPPER.writeValueAsString(fields));
    return fields;
  }
}
