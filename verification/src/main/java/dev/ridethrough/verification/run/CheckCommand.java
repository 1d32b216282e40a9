package dev.ridethrough.verification.run;

import dev.ridethrough.generator.Delivery;
import dev.ridethrough.generator.DurationConverter;
import dev.ridethrough.generator.LoadOptions;
import dev.ridethrough.generator.Workload;
import dev.ridethrough.verification.Waits;
import dev.ridethrough.verification.history.DelayChecker;
import dev.ridethrough.verification.history.FaultPeriod;
import dev.ridethrough.verification.history.WindowTiming;
import dev.ridethrough.verification.http.ApiClient;
import dev.ridethrough.verification.job.JobOptions;
import dev.ridethrough.verification.job.JobShape;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Checks a cluster that runs elsewhere, and whose faults something else injects. */
@Command(
    name = "check",
    description = {
      "Load and check a running cluster.",
      "With --shard-count, run `ridethrough generate` or `check` with the same options for each"
          + " other shard. The oracle assumes that they had no rejection, which their reports must"
          + " confirm."
    })
public final class CheckCommand implements Callable<Integer> {
  @Mixin private LoadOptions load;
  @Mixin private JobOptions job;

  @Option(
      names = "--duration",
      required = true,
      converter = DurationConverter.class,
      description = "Event time to generate. It must reach the end of a short window.")
  private Duration duration;

  @Option(names = "--submit", description = "Submit the job first.")
  private boolean submitsJob;

  @Option(names = "--ignore-delays", description = "Do not check delays, as for a backfill.")
  private boolean ignoresDelays;

  @Option(
      names = "--fault-log",
      description =
          "Read when the load ends. One fault a line: NAME START REPAIRED END STOPS_INGEST, with"
              + " times in epoch milliseconds and true or false.")
  private @Nullable Path faultLog;

  @Option(
      names = "--warm-up",
      converter = DurationConverter.class,
      description = "Windows that end this soon after the start are checked for values only.")
  private Duration warmUp = Duration.ZERO;

  @Option(names = "--timing-file", description = "Write each window's delays to this CSV file.")
  private @Nullable Path timingFile;

  @Override
  public Integer call() throws IOException {
    Workload workload = load.createWorkload();
    Delivery delivery = load.createDelivery();
    JobShape shape = job.createShape();
    long endMillis = shape.findShortWindowEnd(workload.startMillis() + duration.toMillis());
    long alignedMillis = endMillis - workload.startMillis();
    boolean hasOtherShards = delivery.shardCount() > 1 || delivery.shardIndex() > 0;
    // `ridethrough generate` would stop inside the last window, whose rows the oracle expects.
    if (hasOtherShards && alignedMillis != duration.toMillis()) {
      throw new IllegalArgumentException(
          "--duration=%dms ends inside a short window; give every shard --duration=%dms"
              .formatted(duration.toMillis(), alignedMillis));
    }
    ApiClient gateway = new ApiClient(delivery.gatewayUrls().getFirst(), delivery.credentials());
    if (submitsJob) {
      gateway
          .submitJob(job.formatYaml(delivery.job(), workload.population().schema()))
          .requireStatus(201);
    }
    try (CheckedRun run =
        new CheckedRun(workload, delivery, shape, endMillis, Duration.ofSeconds(1), null)) {
      run.ignoreDelaysThrough(workload.startMillis() + warmUp.toMillis());
      Waits.sleepUntil(endMillis);
      run.finishLoad();
      if (faultLog != null) {
        Files.readAllLines(faultLog).stream().map(CheckCommand::parseFault).forEach(run::addFault);
      }
      RunReport report =
          run.finishRun(Duration.ofMillis(DelayChecker.EXACT_LIMIT_MILLIS), !ignoresDelays);
      if (!ignoresDelays) {
        run.checkRequests();
      }
      new RecoveryChecker(gateway, delivery.job(), run.getViolations())
          .checkRecovery(run.listFaults(), Testbed.RECOVERY_TIMEOUT);
      if (timingFile != null) {
        Files.write(timingFile, formatTimings(report.delays().timings()));
      }
      return Progress.printReport(report.listFields());
    }
  }

  private static List<String> formatTimings(List<WindowTiming> timings) {
    List<String> lines = new ArrayList<>();
    lines.add("query,window_end_ms,usable_delay_ms,exact_delay_ms,unavailable_group_count");
    for (WindowTiming timing : timings) {
      lines.add(
          "%s,%d,%s,%s,%d"
              .formatted(
                  timing.query().getName(),
                  timing.endMillis(),
                  formatDelay(timing.usableAtMillis(), timing.endMillis()),
                  formatDelay(timing.exactAtMillis(), timing.endMillis()),
                  timing.unavailableGroupCount()));
    }
    return lines;
  }

  private static String formatDelay(OptionalLong receivedAtMillis, long endMillis) {
    return receivedAtMillis.isPresent()
        ? Long.toString(receivedAtMillis.getAsLong() - endMillis)
        : "";
  }

  private static FaultPeriod parseFault(String line) {
    String[] fields = line.strip().split("\\s+");
    if (fields.length != 5) {
      throw new IllegalArgumentException(
          "--fault-log has line='" + line + "', which needs 5 fields");
    }
    return new FaultPeriod(
        fields[0],
        Long.parseLong(fields[1]),
        Long.parseLong(fields[2]),
        Long.parseLong(fields[3]),
        Boolean.parseBoolean(fields[4]));
  }
}
