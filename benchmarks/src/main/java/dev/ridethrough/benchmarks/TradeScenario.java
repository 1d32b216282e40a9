package dev.ridethrough.benchmarks;

import dev.ridethrough.benchmarks.UsageMonitor.Counter;
import dev.ridethrough.benchmarks.UsageMonitor.Sample;
import dev.ridethrough.benchmarks.support.CpuSet;
import dev.ridethrough.generator.DurationConverter;
import dev.ridethrough.generator.RateProfile;
import dev.ridethrough.verification.Waits;
import dev.ridethrough.verification.cluster.LocalCluster;
import dev.ridethrough.verification.cluster.Node;
import dev.ridethrough.verification.cluster.Role;
import dev.ridethrough.verification.run.CheckedRun;
import dev.ridethrough.verification.run.Progress;
import dev.ridethrough.verification.run.Testbed;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * The cost and the recovery delay of each backup mode, with all workers confined to the same few
 * cores. An unpaced backfill saturates them. A live run over one long window then gives the backup
 * traffic, and the delay after a rack is killed 1 s before the window's end.
 */
@Command(name = "trade", description = "Backup cost against recovery delay, for each backup mode.")
final class TradeScenario extends Scenario {
  private static final int COMPILATION_ROUND_COUNT = 5;

  /** {@code EXACT} is the adaptive mode with no error budget. */
  enum Mode {
    ADAPTIVE(Map.of()),
    NONE(Map.of("backup.mode", "none")),
    FULL_3S(Map.of("backup.mode", "full", "backup.interval", "3s")),
    FULL_60S(Map.of("backup.mode", "full", "backup.interval", "60s")),
    EXACT(Map.of());

    private final Map<String, String> settings;

    Mode(Map<String, String> settings) {
      this.settings = settings;
    }

    String getName() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  @Option(names = "--modes", split = ",", description = "Any of ${COMPLETION-CANDIDATES}.")
  private List<Mode> modes = List.of(Mode.values());

  @Option(
      names = "--worker-cores",
      description =
          "Cores that all workers share. Choose them, or --rate, for a load_percent near 50.")
  private int workerCoreCount = 2;

  @Option(
      names = "--mode-cores",
      description =
          "Replaces --worker-cores in one mode's live run, such as full_3s=3, so that a costly mode"
              + " has the same rate and load as the others.")
  private Map<Mode, Integer> coreCountByMode = new HashMap<>();

  @Option(
      names = "--saturation-span",
      converter = DurationConverter.class,
      description = "Event time of the backfill. 0s leaves out the saturation runs.")
  private Duration saturationSpan = Duration.ofSeconds(40);

  @Option(
      names = "--second-window",
      description =
          "Measure each live job's second long window, in which the controller knows the first"
              + " one's results.")
  private boolean usesSecondWindow;

  @Option(names = "--saturation-only", description = "Leave out the live runs.")
  private boolean saturationOnly;

  private final Map<Mode, Double> backupBytesPerReading = new HashMap<>();

  TradeScenario() {
    options.workerCount = 3;
    options.brokerCount = 1;
    options.workload.rate = 8_000_000;
    options.job.longWindow = Duration.ofMinutes(2);
  }

  @Override
  Map<String, @Nullable Object> runScenario(Testbed testbed) {
    BigDecimal budgetPercent = options.job.relativeErrorPercent;
    Map<String, Map<String, @Nullable Object>> saturationReports = new LinkedHashMap<>();
    Map<String, Map<String, @Nullable Object>> liveReports = new LinkedHashMap<>();
    if (saturationSpan.isPositive()) {
      // Unreported: on a shared core the JIT compiler takes minutes, which the first modes would
      // pay.
      for (int round = 0; round < COMPILATION_ROUND_COUNT; round++) {
        runSaturation(testbed, "compilation_" + round, saturationSpan);
      }
      for (Mode mode : modes) {
        selectMode(mode, budgetPercent);
        saturationReports.put(
            mode.getName(), runSaturation(testbed, "saturation_" + mode.getName(), saturationSpan));
      }
    }
    for (Mode mode : saturationOnly ? List.<Mode>of() : modes) {
      selectMode(mode, budgetPercent);
      if (!liveReports.isEmpty()) {
        // The previous mode's victims have restarted, and every mode must start equally warm.
        warmUpCluster(testbed);
      }
      liveReports.put(mode.getName(), runLive(testbed, mode));
    }
    Map<String, @Nullable Object> report = new LinkedHashMap<>();
    report.put("violation_count", sumViolations(saturationReports) + sumViolations(liveReports));
    report.put("readings_per_second", options.workload.rate);
    report.put("worker_core_count", workerCoreCount);
    report.put(
        "backup_cpu_percent",
        saturationReports.getOrDefault("adaptive", Map.of()).get("backup_cpu_percent"));
    report.put("full_to_adaptive_bytes_ratio", compareToAdaptive(Mode.FULL_3S));
    report.put("exact_to_adaptive_bytes_ratio", compareToAdaptive(Mode.EXACT));
    report.put(
        "recovery_delay_max_ms",
        liveReports.getOrDefault("adaptive", Map.of()).get("recovery_delay_max_ms"));
    report.put("saturation", saturationReports);
    report.put("live", liveReports);
    return report;
  }

  private void selectMode(Mode mode, BigDecimal budgetPercent) {
    options.job.defaultSettings.clear();
    options.job.defaultSettings.putAll(mode.settings);
    options.job.relativeErrorPercent = mode == Mode.EXACT ? BigDecimal.ZERO : budgetPercent;
  }

  private @Nullable BigDecimal compareToAdaptive(Mode mode) {
    Double bytes = backupBytesPerReading.get(mode);
    return bytes == null
        ? null
        : computeRatio(bytes, backupBytesPerReading.getOrDefault(Mode.ADAPTIVE, 0.0));
  }

  private Map<String, @Nullable Object> runSaturation(
      Testbed testbed, String jobName, Duration span) {
    confineWorkers(testbed.getCluster(), workerCoreCount);
    testbed.submitJob(jobName);
    long endMillis =
        options
            .job
            .createShape()
            .findLongWindowEnd(System.currentTimeMillis() - Duration.ofDays(1).toMillis());
    try (UsageMonitor monitor = new UsageMonitor(testbed.getCluster())) {
      Sample first = monitor.takeSample();
      try (CheckedRun run =
          testbed.startRun(
              jobName,
              endMillis - span.toMillis(),
              endMillis,
              RateProfile.ofConstantRate(options.workload.rate))) {
        run.finishLoad();
        testbed.getCluster().getGateway(0).postWatermark(jobName, endMillis).requireStatus(200);
        Waits.pollCondition(Testbed.RECOVERY_TIMEOUT, () -> run.isExactThrough(endMillis));
        Sample last = monitor.takeSample();
        Map<String, @Nullable Object> report = new LinkedHashMap<>();
        report.put(
            "violation_count",
            run.finishRun(Testbed.RECOVERY_TIMEOUT, false).violations().countViolations());
        addCosts(report, first, last, run.getIngestHistory().getAcceptedCount());
        report.put("load_percent", computeLoadPercent(first, last, workerCoreCount));
        return finishJob(testbed, run, report);
      }
    }
  }

  private Map<String, @Nullable Object> runLive(Testbed testbed, Mode mode) {
    LocalCluster cluster = testbed.getCluster();
    int coreCount = coreCountByMode.getOrDefault(mode, workerCoreCount);
    confineWorkers(cluster, coreCount);
    WindowPlan window =
        usesSecondWindow
            ? WindowPlan.chooseSecondWindow(options.job.createShape())
            : WindowPlan.chooseWindow(
                options.job.createShape(), options.job.longWindow.toMillis() / 4);
    Waits.sleepUntil(window.startMillis() - 3_000);
    try (UsageMonitor monitor = new UsageMonitor(cluster)) {
      Sample first = monitor.takeSample();
      try (CheckedRun run =
          window.startRun(
              testbed,
              "live_" + mode.getName(),
              RateProfile.ofConstantRate(options.workload.rate))) {
        long firstCount = 0;
        if (usesSecondWindow) {
          Waits.sleepUntil(window.endMillis() - options.job.longWindow.toMillis());
          first = monitor.takeSample();
          firstCount = run.getIngestHistory().getAcceptedCount();
        }
        Sample caughtUp = monitor.takeSample();
        Waits.sleepUntil(window.endMillis() - 1_500);
        Sample last = monitor.takeSample();
        long readingCount = run.getIngestHistory().getAcceptedCount() - firstCount;
        List<Node> victims = cluster.listRackWorkers("rack-0");
        NodeLoss loss =
            NodeLoss.injectLoss(testbed, run, victims, false, window.endMillis() - 1_000);
        loss.waitForExactResults();
        run.finishLoad();
        loss.recordFault();
        Map<String, @Nullable Object> report =
            run.finishRun(Testbed.RECOVERY_TIMEOUT, true).listFields();
        addCosts(report, first, last, readingCount);
        report.put("worker_core_count", coreCount);
        report.put("load_percent", computeLoadPercent(caughtUp, last, coreCount));
        backupBytesPerReading.put(
            mode, last.getIncrease(Counter.BACKUP_BYTES, first) / readingCount);
        finishJob(testbed, run, report);
        cluster.startNodes(victims);
        return report;
      }
    }
  }

  private static void addCosts(
      Map<String, @Nullable Object> report, Sample first, Sample last, long readingCount) {
    double cpuSeconds = last.getIncrease(Counter.WORKER_CPU_SECONDS, first);
    report.put("worker_cpu_ns_per_reading", computeRatio(1e9 * cpuSeconds, readingCount));
    report.put(
        "backup_cpu_percent",
        // Both are elapsed time on the event loop, so that waiting for a shared core cancels out.
        computeRatio(
            100 * last.getIncrease(Counter.BACKUP_CPU_SECONDS, first),
            last.getIncrease(Counter.BUSY_SECONDS, first)));
    report.put(
        "backup_bytes_per_reading",
        computeRatio(last.getIncrease(Counter.BACKUP_BYTES, first), readingCount));
    report.put("replayed_row_count", Math.round(last.getIncrease(Counter.REPLAY_ROWS, first)));
  }

  static @Nullable BigDecimal computeLoadPercent(Sample first, Sample last, int coreCount) {
    return computeRatio(
        100 * last.getIncrease(Counter.WORKER_CPU_SECONDS, first),
        coreCount * last.getSecondsSince(first));
  }

  private static Map<String, @Nullable Object> finishJob(
      Testbed testbed, CheckedRun run, Map<String, @Nullable Object> report) {
    Progress.printLine("job=" + run.getJobName() + " " + report);
    testbed.getCluster().getGateway(0).deleteJob(run.getJobName());
    return report;
  }

  static void confineWorkers(LocalCluster cluster, int coreCount) {
    CpuSet.readAllowedCpus().selectLast(coreCount).confineNodes(cluster.listNodes(Role.WORKER));
  }
}
