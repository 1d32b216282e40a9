package dev.ridethrough.benchmarks;

import dev.ridethrough.benchmarks.UsageMonitor.Counter;
import dev.ridethrough.benchmarks.UsageMonitor.Sample;
import dev.ridethrough.benchmarks.support.CpuSet;
import dev.ridethrough.generator.DurationConverter;
import dev.ridethrough.generator.RateProfile;
import dev.ridethrough.verification.Waits;
import dev.ridethrough.verification.cluster.LocalCluster;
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
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParseResult;

/**
 * The cost and the recovery delay of each backup mode, with all workers confined to the same few
 * cores at about half load. Each mode is one {@link TradeRun}. An unpaced backfill can also give
 * the cost at saturation.
 */
@Command(name = "trade", description = "Backup cost against recovery delay, for each backup mode.")
final class TradeScenario extends Scenario {
  private static final int COMPILATION_ROUND_COUNT = 5;
  private static final int LARGE_METER_COUNT = 25_000_000;
  private static final double TARGET_LOAD_PERCENT = 50;
  private static final double LOAD_TOLERANCE_PERCENT = 3;
  private static final int MAX_CALIBRATION_COUNT = 3;

  /** {@code EXACT} is the adaptive mode with no error budget. */
  enum Mode {
    ADAPTIVE(1, Map.of()),
    EXACT(1, Map.of()),
    NONE(1, Map.of("backup.mode", "none")),
    FULL_3S(2, Map.of("backup.mode", "full", "backup.interval", "3s")),
    FULL_60S(1, Map.of("backup.mode", "full", "backup.interval", "60s")),
    DUPLICATE(2, Map.of("backup.mode", "duplicate"));

    /** Multiplies the cores of a costly mode, which then has the others' rate at a similar load. */
    private final int coreFactor;

    private final Map<String, String> settings;

    Mode(int coreFactor, Map<String, String> settings) {
      this.coreFactor = coreFactor;
      this.settings = settings;
    }

    String getName() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  @Option(names = "--modes", split = ",", description = "Any of ${COMPLETION-CANDIDATES}.")
  private List<Mode> modes = List.of(Mode.values());

  @Option(
      names = "--other-targets",
      split = ",",
      converter = DurationConverter.class,
      description = "Further delay targets for adaptive and exact, such as 2s,4s.")
  private List<Duration> otherTargets = List.of();

  @Option(names = "--losses", description = "Rack losses in each mode.")
  private int lossCount = 5;

  @Option(
      names = "--loss-pause",
      converter = DurationConverter.class,
      description = "The least time from a recovery to the next loss, in which standbys get keys.")
  private Duration lossPause = Duration.ofSeconds(20);

  @Option(names = "--worker-cores", description = "Cores that all workers share.")
  private int workerCoreCount = 2;

  @Option(
      names = "--mode-cores",
      description = "The cores of one mode's live run, such as full_3s=3.")
  private Map<Mode, Integer> coreCountByMode = new HashMap<>();

  @Option(
      names = "--max-rate",
      description = "Without --rate, the rate that gives half load is measured, up to this one.")
  private long maxRate = 16_000_000;

  @Option(
      names = "--saturation-span",
      converter = DurationConverter.class,
      description = "Event time of a backfill that saturates the workers. 0s leaves it out.")
  private Duration saturationSpan = Duration.ZERO;

  @Option(names = "--saturation-only", description = "Leave out the live runs.")
  private boolean saturationOnly;

  private boolean calibratesRate;
  private long calibrationViolationCount;

  TradeScenario() {
    options.workerCount = 3;
    options.brokerCount = 1;
    options.workload.rate = 10_000_000;
    options.job.longWindow = Duration.ofMinutes(1);
  }

  @Override
  void deriveDefaults(ParseResult arguments) {
    calibratesRate = !arguments.hasMatchedOption("--rate") && !saturationOnly;
    if (options.workload.meterCount >= LARGE_METER_COUNT) {
      options.workerCount = arguments.matchedOptionValue("--workers", 6);
      workerCoreCount = arguments.matchedOptionValue("--worker-cores", 3);
    }
  }

  @Override
  Map<String, @Nullable Object> runScenario(Testbed testbed) {
    BigDecimal budgetPercent = options.job.relativeErrorPercent;
    if (calibratesRate) {
      calibrateRate(testbed);
    }
    Map<String, Map<String, @Nullable Object>> saturationReports =
        saturationSpan.isPositive() ? runSaturations(testbed, budgetPercent) : Map.of();
    Map<String, Map<String, @Nullable Object>> live =
        saturationOnly ? Map.of() : runLiveModes(testbed, budgetPercent);
    live.forEach(
        (name, modeReport) -> {
          BigDecimal ratio = compareModes(live, name, "none", "worker_cpu_ns_per_reading");
          modeReport.put(
              "process_cpu_over_none_percent",
              ratio == null ? null : ratio.subtract(BigDecimal.ONE).movePointRight(2));
        });
    Map<String, @Nullable Object> adaptive = live.getOrDefault("adaptive", Map.of());
    Map<String, @Nullable Object> report = new LinkedHashMap<>();
    report.put(
        "violation_count",
        calibrationViolationCount + sumViolations(saturationReports) + sumViolations(live));
    report.put("readings_per_second", options.workload.rate);
    report.put("worker_core_count", workerCoreCount);
    report.put("load_percent", adaptive.get("load_percent"));
    report.put("recovery_delay_max_ms", adaptive.get("recovery_delay_max_ms"));
    report.put("live_backup_cpu_percent", adaptive.get("backup_cpu_percent"));
    report.put("process_cpu_over_none_percent", adaptive.get("process_cpu_over_none_percent"));
    report.put(
        "exact_to_adaptive_cpu_ratio",
        compareModes(live, "exact", "adaptive", "backup_cpu_ns_per_reading"));
    report.put(
        "exact_to_adaptive_bytes_ratio",
        compareModes(live, "exact", "adaptive", "backup_bytes_per_reading"));
    report.put(
        "full_to_adaptive_bytes_ratio",
        compareModes(live, "full_3s", "adaptive", "backup_bytes_per_reading"));
    report.put("saturation", saturationReports);
    report.put("live", live);
    return report;
  }

  private Map<String, Map<String, @Nullable Object>> runLiveModes(
      Testbed testbed, BigDecimal budgetPercent) {
    Map<String, Map<String, @Nullable Object>> reports = new LinkedHashMap<>();
    for (Mode mode : modes) {
      selectMode(mode, budgetPercent);
      runLive(testbed, mode, mode.getName(), reports);
      if (mode == Mode.ADAPTIVE || mode == Mode.EXACT) {
        for (Duration target : otherTargets) {
          String setting = target.toMillis() + "ms";
          options.job.defaultSettings.put("recovery.delay_target", setting);
          runLive(testbed, mode, mode.getName() + "_" + setting, reports);
        }
      }
    }
    return reports;
  }

  private void runLive(
      Testbed testbed, Mode mode, String name, Map<String, Map<String, @Nullable Object>> reports) {
    int coreCount = coreCountByMode.getOrDefault(mode, mode.coreFactor * workerCoreCount);
    if (!reports.isEmpty() || calibratesRate || saturationSpan.isPositive()) {
      // Compilers still improve code after minutes, so every mode gets new processes.
      testbed.getCluster().stopAllNodes();
      testbed.getCluster().startAllNodes();
      warmUpCluster(testbed);
    }
    reports.put(
        name,
        new TradeRun(testbed, options, coreCount).runJob("live_" + name, lossCount, lossPause));
  }

  private void selectMode(Mode mode, BigDecimal budgetPercent) {
    options.job.defaultSettings.clear();
    options.job.defaultSettings.putAll(mode.settings);
    options.job.relativeErrorPercent = mode == Mode.EXACT ? BigDecimal.ZERO : budgetPercent;
  }

  /** Returns the quotient of {@code field} in two modes, or null if one of them did not run. */
  private static @Nullable BigDecimal compareModes(
      Map<String, Map<String, @Nullable Object>> reports,
      String dividendMode,
      String divisorMode,
      String field) {
    return reports.getOrDefault(dividendMode, Map.of()).get(field) instanceof BigDecimal dividend
            && reports.getOrDefault(divisorMode, Map.of()).get(field) instanceof BigDecimal divisor
        ? computeRatio(dividend.doubleValue(), divisor.doubleValue())
        : null;
  }

  /** Sets the rate at which the adaptive mode takes about half of the workers' cores. */
  private void calibrateRate(Testbed testbed) {
    Duration longWindow = options.job.longWindow;
    options.job.longWindow = options.job.shortWindow.multipliedBy(3);
    for (int round = 0; round < MAX_CALIBRATION_COUNT; round++) {
      Map<String, @Nullable Object> report =
          new TradeRun(testbed, options, workerCoreCount)
              .runJob("calibration_" + round, 0, lossPause);
      calibrationViolationCount += sumViolations(Map.of("calibration", report));
      double loadPercent =
          ((BigDecimal) Objects.requireNonNull(report.get("load_percent"))).doubleValue();
      long rate =
          Math.min(maxRate, (long) (options.workload.rate * TARGET_LOAD_PERCENT / loadPercent));
      if (Math.abs(loadPercent - TARGET_LOAD_PERCENT) <= LOAD_TOLERANCE_PERCENT
          || rate == options.workload.rate) {
        break;
      }
      options.workload.rate = rate;
    }
    options.job.longWindow = longWindow;
  }

  private Map<String, Map<String, @Nullable Object>> runSaturations(
      Testbed testbed, BigDecimal budgetPercent) {
    // Unreported: on a shared core the JIT compiler takes minutes, which the first modes would pay.
    for (int round = 0; round < COMPILATION_ROUND_COUNT; round++) {
      runSaturation(testbed, "compilation_" + round, saturationSpan);
    }
    Map<String, Map<String, @Nullable Object>> reports = new LinkedHashMap<>();
    for (Mode mode : modes) {
      selectMode(mode, budgetPercent);
      reports.put(
          mode.getName(), runSaturation(testbed, "saturation_" + mode.getName(), saturationSpan));
    }
    return reports;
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

  static void addCosts(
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
        "backup_cpu_ns_per_reading",
        computeRatio(1e9 * last.getIncrease(Counter.BACKUP_CPU_SECONDS, first), readingCount));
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

  static Map<String, @Nullable Object> finishJob(
      Testbed testbed, CheckedRun run, Map<String, @Nullable Object> report) {
    Progress.printLine("job=" + run.getJobName() + " " + report);
    testbed.getCluster().getGateway(0).deleteJob(run.getJobName());
    return report;
  }

  static void confineWorkers(LocalCluster cluster, int coreCount) {
    CpuSet.readAllowedCpus().selectLast(coreCount).confineNodes(cluster.listNodes(Role.WORKER));
  }
}
