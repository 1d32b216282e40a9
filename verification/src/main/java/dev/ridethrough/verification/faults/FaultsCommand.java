package dev.ridethrough.verification.faults;

import dev.ridethrough.generator.BatchFormat;
import dev.ridethrough.generator.DurationConverter;
import dev.ridethrough.generator.RateProfile;
import dev.ridethrough.verification.Waits;
import dev.ridethrough.verification.history.Promise;
import dev.ridethrough.verification.history.RevisionHistory;
import dev.ridethrough.verification.job.JobShape;
import dev.ridethrough.verification.run.CheckedRun;
import dev.ridethrough.verification.run.JobUpdater;
import dev.ridethrough.verification.run.Progress;
import dev.ridethrough.verification.run.RevisionJob;
import dev.ridethrough.verification.run.RunReport;
import dev.ridethrough.verification.run.Testbed;
import dev.ridethrough.verification.run.TestbedOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** Random faults on real processes under uneven load. */
@Command(name = "faults", description = "Inject faults under load, and check the clients' history.")
public final class FaultsCommand implements Callable<Integer> {
  private static final String JOB_NAME = "faults";

  /** How often a rack of workers is killed to obtain a first approximate version. */
  private static final int MAX_ADDED_FAULT_COUNT = 8;

  @Spec private CommandSpec spec;
  @Mixin private final TestbedOptions options = new TestbedOptions();

  @Option(
      names = "--duration",
      converter = DurationConverter.class,
      description = "No fault starts after this time.")
  private Duration duration = Duration.ofHours(1);

  @Option(names = "--once", description = "Stop when each selected fault has been injected once.")
  private boolean once;

  @Option(
      names = "--faults",
      description = "Regular expression that selects faults by name, such as 'kill:|:rack$'.")
  private Pattern selection = Pattern.compile("");

  @Option(
      names = "--max-fault-duration",
      converter = DurationConverter.class,
      description = "A quarter of the faults last this long, the others 10 to 40%% of it.")
  private Duration maxFaultDuration = Duration.ofSeconds(20);

  @Option(
      names = "--ignore-delays",
      description = "Do not check delays or failed requests, for a slow machine.")
  private boolean ignoresDelays;

  @Option(
      names = "--shared-machine",
      description =
          "Hold every window to 15 s, and only the median to 2 s. Without a fault, a minority of"
              + " the requests may fail.")
  private boolean isMachineShared;

  @Option(
      names = "--overlap-percent",
      description = "The share of the faults during which another node is killed or paused.")
  private int overlapPercent = 30;

  @Option(
      names = "--allow-exact-only",
      description = "Pass without an approximate version, as for a job with exact backups.")
  private boolean allowsExactOnly;

  @Option(
      names = "--skip-unsupported",
      description = "Leave out the network faults if the machine permits no network namespace.")
  private boolean skipsUnsupported;

  @Option(names = "--no-updates", description = "Do not update the job every few seconds.")
  private boolean skipsUpdates;

  private final Map<String, Integer> faultCounts = new TreeMap<>();

  public FaultsCommand() {
    options.workload.meterCount = 200_000;
    options.workload.feederCount = 100;
    options.workload.districtCount = 20;
    options.workload.rate = 50_000;
    options.workload.producerCount = 5;
    options.anonymousProducerCount = 1;
    options.unhedgedProducerCount = 1;
    options.workload.formats = List.of(BatchFormat.values());
    options.job.shortWindow = Duration.ofSeconds(2);
    options.job.longWindow = Duration.ofSeconds(12);
    // Few partitions and feeders make sums large enough to be rounded in backups.
    options.job.defaultSettings.put("source.partitions", "24");
    // Slow enough that approximate versions appear, and that faults strike during replay.
    options.job.defaultSettings.put("replay.max_records_per_second", "10000");
    options.pollInterval = Duration.ofMillis(20);
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    Optional<Path> controlFile = Sandbox.findControlFile();
    if (controlFile.isEmpty()) {
      return Sandbox.runCommand(spec.root().commandLine().getParseResult().originalArgs());
    }
    options.applyFaultTolerance();
    List<Fault> selected =
        Fault.listAllFaults().stream()
            .filter(fault -> fault.getRequiredFaultTolerance() <= options.faultTolerance)
            .filter(fault -> selection.matcher(fault.getName()).find())
            .toList();
    List<Fault> faults = selected.stream().filter(FaultsCommand::isSupported).toList();
    List<String> unsupportedNames =
        selected.stream().filter(fault -> !isSupported(fault)).map(Fault::getName).toList();
    if (!unsupportedNames.isEmpty() && !skipsUnsupported) {
      throw new ParameterException(
          spec.commandLine(),
          "faults=%s need a network namespace and tc; pass --skip-unsupported to run without them"
              .formatted(unsupportedNames));
    }
    if (faults.isEmpty()) {
      throw new ParameterException(
          spec.commandLine(),
          "--faults=%s selects no supported fault among %s; those of two racks and partial-reboot need --fault-tolerance=2"
              .formatted(selection, Fault.listAllFaults().stream().map(Fault::getName).toList()));
    }
    Map<String, @Nullable Object> report = runFaults(faults, new ProcessFaults(controlFile.get()));
    report.put("seed", options.workload.seed);
    report.put("faults", faultCounts);
    report.put("unsupported_faults", unsupportedNames);
    return Progress.printReport(report);
  }

  private static boolean isSupported(Fault fault) {
    return !fault.kind().needsNetworkNamespace() || Sandbox.hasNetworkNamespace();
  }

  private Map<String, @Nullable Object> runFaults(List<Fault> faults, ProcessFaults processFaults) {
    try (Testbed testbed = new Testbed(options)) {
      JobShape shape = options.job.createShape();
      options.job.runningTotalStartMillis =
          shape.findLongWindowEnd(System.currentTimeMillis()) - shape.longWindowMillis();
      testbed.submitJob(JOB_NAME);
      long startMillis = Testbed.getNextStartMillis();
      long rate = options.workload.rate;
      RateProfile surges =
          new RateProfile(rate, 4.0 * rate, startMillis + 20_000, 10_000, 5_000, 67_000);
      try (CheckedRun run = testbed.startRun(JOB_NAME, startMillis, Long.MAX_VALUE, surges);
          RevisionJob revisionJob = new RevisionJob(testbed.getCluster(), run.getViolations())) {
        run.setMachineShared(isMachineShared);
        Random random = new Random(options.workload.seed);
        JobUpdater updater = new JobUpdater(testbed.getCluster(), options, run);
        AtomicBoolean areUpdatesDone = new AtomicBoolean(skipsUpdates);
        CompletableFuture<Void> updates =
            CompletableFuture.runAsync(
                () ->
                    updater.sendRandomUpdates(
                        new Random(options.workload.seed), areUpdatesDone::get),
                Thread::startVirtualThread);
        FaultInjector injector =
            new FaultInjector(testbed, run, processFaults, random, options.faultTolerance);
        try {
          if (options.job.runningTotal != null) {
            waitForCheckpoints(testbed, startMillis + shape.shortWindowMillis());
          }
          injectFaults(injector, faults, random);
          if (!allowsExactOnly) {
            requireApproximateVersion(injector, run);
          }
          injector.reportJobFailures();
        } catch (AssertionError | RuntimeException failure) {
          run.getViolations()
              .addViolation(Promise.SERVICE_RECOVERS, "the faults ended early: " + failure);
          return run.finishRun(Duration.ZERO, false).listFields();
        } finally {
          areUpdatesDone.set(true);
        }
        updates.join();
        Map<String, @Nullable Object> fields = finishRun(run, updater, revisionJob);
        fields.put("overlap_count", injector.getOverlapCount());
        return fields;
      }
    }
  }

  private Map<String, @Nullable Object> finishRun(
      CheckedRun run, JobUpdater updater, RevisionJob revisionJob) {
    RevisionHistory revisions = revisionJob.finishLoad();
    long revisionCount = revisions.checkContents();
    RunReport report = run.finishRun(Testbed.RECOVERY_TIMEOUT, !ignoresDelays);
    if (!ignoresDelays) {
      revisions.checkDelays(run.listFaults());
      run.checkRequests();
    }
    updater.checkAddedQueries();
    Map<String, @Nullable Object> fields = report.listFields();
    fields.put("update_count", updater.getUpdateCount());
    fields.put("checked_revision_count", revisionCount);
    fields.put("revision_delay_p50_ms", revisions.computeNormalDelays(run.listFaults()).median());
    return fields;
  }

  /** Waits until only checkpoints have the running totals' input before {@code timeMillis}. */
  private static void waitForCheckpoints(Testbed testbed, long timeMillis) {
    Waits.waitUntil(
        "checkpoints to release the input",
        Testbed.RECOVERY_TIMEOUT,
        () -> testbed.fetchStatus(JOB_NAME).getInputFloorMillis() >= timeMillis);
  }

  /** A run without an approximate version would check no bound. */
  private void requireApproximateVersion(FaultInjector injector, CheckedRun run) {
    Fault fault = new Fault(FaultKind.KILL, FaultKind.Target.RACK_WORKERS);
    for (int count = 0; !run.getResultHistory().hasApproximateRow(); count++) {
      if (count == MAX_ADDED_FAULT_COUNT) {
        run.getViolations()
            .addViolation(
                Promise.APPROXIMATE_RESULT_IS_SERVED,
                "no version had bounds after %d further losses of workers".formatted(count));
        return;
      }
      Waits.sleepUntil(run.getShape().findLongWindowEnd(System.currentTimeMillis() + 5_000) - 500);
      faultCounts.merge(fault.getName(), 1, Integer::sum);
      injector.injectFault(fault, Duration.ofSeconds(2), false);
    }
  }

  /** Two faults in three begin within 2 s before a long window's end, when replay has no time. */
  private long chooseStartMillis(Random random) {
    long earliestMillis = System.currentTimeMillis() + 3_000 + random.nextInt(2_000);
    return random.nextInt(3) == 0
        ? earliestMillis
        : options.job.createShape().findLongWindowEnd(earliestMillis + 2_000)
            - random.nextInt(2_000);
  }

  /** Draws without replacement, so that every fault occurs before any occurs twice. */
  private void injectFaults(FaultInjector injector, List<Fault> faults, Random random) {
    long deadlineMillis = System.currentTimeMillis() + duration.toMillis();
    Random overlapRandom = new Random(~options.workload.seed);
    List<Fault> remaining = new ArrayList<>();
    do {
      if (remaining.isEmpty()) {
        remaining.addAll(faults);
        Collections.shuffle(remaining, random);
      }
      Waits.sleepUntil(chooseStartMillis(random));
      Fault fault = remaining.removeLast();
      int percent = random.nextInt(4) == 0 ? 100 : 10 + random.nextInt(31);
      faultCounts.merge(fault.getName(), 1, Integer::sum);
      injector.restartCrashedNodes();
      injector.injectFault(
          fault,
          maxFaultDuration.multipliedBy(percent).dividedBy(100),
          overlapRandom.nextInt(100) < overlapPercent);
    } while (System.currentTimeMillis() < deadlineMillis && !(once && remaining.isEmpty()));
  }
}
