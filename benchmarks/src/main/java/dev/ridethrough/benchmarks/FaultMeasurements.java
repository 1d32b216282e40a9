package dev.ridethrough.benchmarks;

import dev.ridethrough.benchmarks.UsageMonitor.Counter;
import dev.ridethrough.benchmarks.UsageMonitor.Sample;
import dev.ridethrough.verification.Waits;
import dev.ridethrough.verification.history.DelayChecker;
import dev.ridethrough.verification.history.Distribution;
import dev.ridethrough.verification.run.CheckedRun;
import dev.ridethrough.verification.run.Progress;
import dev.ridethrough.verification.run.Testbed;
import java.time.Instant;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The delays of each fault of a run, and the nodes' CPU time between the faults. */
final class FaultMeasurements implements AutoCloseable {
  private final CheckedRun run;
  private final UsageMonitor monitor;
  private final Sample firstSample;
  private final Map<Counter, Double> faultFreeTotals = new EnumMap<>(Counter.class);
  private final Map<String, List<@Nullable Long>> delaysByKind = new TreeMap<>();
  private final List<@Nullable Long> returnDelays = new ArrayList<>();
  private Sample faultFreeStart;
  private double faultFreeSeconds;
  private int firstLatencyIndex;

  /** Blocks until the load has started. */
  FaultMeasurements(Testbed testbed, CheckedRun run) {
    this.run = run;
    Waits.sleepUntil(run.getWorkload().startMillis());
    monitor = new UsageMonitor(testbed.getCluster());
    firstSample = monitor.takeSample();
    faultFreeStart = firstSample;
  }

  /** Ends a fault-free period. Call it shortly before the injection. */
  void beginFault() {
    Sample sample = monitor.takeSample();
    for (Counter counter : Counter.values()) {
      faultFreeTotals.merge(counter, sample.getIncrease(counter, faultFreeStart), Double::sum);
    }
    faultFreeSeconds += sample.getSecondsSince(faultFreeStart);
    firstLatencyIndex = run.getIngestHistory().getLatencies().count();
  }

  /**
   * Prints one line for a fault from which the cluster has recovered. Windows that end before
   * {@code repairMillis} count towards its result delay, and later ones towards its return delay.
   *
   * @param windowEndMillis the window end that {@code startMillis} was chosen relative to
   */
  void endFault(
      String kind, String target, long windowEndMillis, long startMillis, long repairMillis) {
    long nowMillis = System.currentTimeMillis();
    long lastEndMillis = nowMillis - nowMillis % run.getShape().shortWindowMillis();
    Waits.pollCondition(Testbed.RECOVERY_TIMEOUT, () -> run.isUsableThrough(lastEndMillis));
    Long resultDelay = findResultDelay(windowEndMillis, repairMillis);
    Long returnDelay = findResultDelay(repairMillis, lastEndMillis);
    delaysByKind.computeIfAbsent(kind, _ -> new ArrayList<>()).add(resultDelay);
    returnDelays.add(returnDelay);

    Map<String, @Nullable Object> fields = new LinkedHashMap<>();
    fields.put("fault", returnDelays.size());
    fields.put("kind", kind);
    fields.put("target", target);
    fields.put(
        "window", windowEndMillis % run.getShape().longWindowMillis() == 0 ? "long" : "short");
    fields.put("end", Instant.ofEpochMilli(windowEndMillis));
    fields.put("phase_ms", startMillis - windowEndMillis);
    fields.put("close_delay_ms", findCloseDelay(windowEndMillis, repairMillis));
    fields.put("result_delay_ms", resultDelay);
    fields.put("return_delay_ms", returnDelay);
    fields.put(
        "acknowledgement_max_ms", run.getIngestHistory().getLatencies(firstLatencyIndex).max());
    Progress.printLine(
        fields.entrySet().stream().map(Object::toString).collect(Collectors.joining(" ")));
    faultFreeStart = monitor.takeSample();
  }

  /** Ends the run with all checks, and returns its report with these measurements added. */
  Map<String, @Nullable Object> finishRun() {
    Sample lastSample = monitor.takeSample();
    Map<String, @Nullable Object> report =
        run.finishRun(Testbed.RECOVERY_TIMEOUT, true).listFields();
    report.put(
        "return_delay_max_ms",
        returnDelays.stream().filter(Objects::nonNull).max(Long::compare).orElse(null));
    report.put("result_delays_ms", delaysByKind);
    // Replay adds busy time, so the share in the fault-free periods is the one to quote.
    report.put(
        "live_backup_cpu_percent",
        Scenario.computeRatio(
            100 * getTotal(Counter.BACKUP_CPU_SECONDS), getTotal(Counter.BUSY_SECONDS)));
    report.put(
        "whole_run_backup_cpu_percent",
        Scenario.computeRatio(
            100 * lastSample.getIncrease(Counter.BACKUP_CPU_SECONDS, firstSample),
            lastSample.getIncrease(Counter.BUSY_SECONDS, firstSample)));
    report.put("broker_cores", computeCores(Counter.BROKER_CPU_SECONDS));
    report.put("gateway_cores", computeCores(Counter.GATEWAY_CPU_SECONDS));
    report.put("worker_cores", computeCores(Counter.WORKER_CPU_SECONDS));
    return report;
  }

  @Override
  public void close() {
    monitor.close();
  }

  private double getTotal(Counter counter) {
    return faultFreeTotals.getOrDefault(counter, 0.0);
  }

  private @Nullable Number computeCores(Counter counter) {
    return Scenario.computeRatio(getTotal(counter), faultFreeSeconds);
  }

  private @Nullable Long findResultDelay(long firstEndMillis, long lastEndMillis) {
    return DelayChecker.computeUsableDelays(
            run.getResultHistory().listTimings().stream()
                .filter(timing -> timing.endMillis() >= firstEndMillis)
                .filter(timing -> timing.endMillis() <= lastEndMillis))
        .max();
  }

  private @Nullable Long findCloseDelay(long firstEndMillis, long lastEndMillis) {
    return Distribution.ofValues(
            run.getShape().listQueries().stream()
                .flatMap(query -> run.getResultHistory().listCurrentVersions(query).stream())
                .filter(result -> result.endMillis() >= firstEndMillis)
                .filter(result -> result.endMillis() <= lastEndMillis)
                .mapToLong(result -> result.closedAtMillis() - result.endMillis()))
        .max();
  }
}
