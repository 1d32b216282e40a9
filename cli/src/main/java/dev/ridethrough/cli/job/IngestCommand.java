package dev.ridethrough.cli.job;

import dev.ridethrough.cli.load.FileLoader;
import dev.ridethrough.cli.load.InputFile;
import dev.ridethrough.cli.load.PreparedInput;
import dev.ridethrough.cli.load.ProgressDirectory;
import dev.ridethrough.cli.load.RejectionSummary;
import dev.ridethrough.client.RidethroughClient;
import dev.ridethrough.core.plan.InputPlans;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.LatenessPlan;
import dev.ridethrough.core.plan.SourceMode;
import dev.ridethrough.formats.InputFormat;
import dev.ridethrough.runtime.config.ConfigurationException;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Base64;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/** Loads files into a job. */
@Command(
    name = "ingest",
    description = {
      "Load files in any order of event time. Running it again resumes, and counts nothing twice.",
      "The exit status is 3 if some records were rejected and the others loaded."
    })
public final class IngestCommand implements Callable<Integer> {
  private static final int REJECTIONS_EXIT_CODE = 3;
  private static final Duration RESULT_TIMEOUT = Duration.ofMinutes(5);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  @Parameters(index = "0", paramLabel = "JOB")
  private String job;

  @Parameters(
      index = "1..*",
      arity = "1..*",
      paramLabel = "FILE",
      description = "Files, optionally gzipped, or - for standard input. They are sorted together.")
  private List<Path> paths;

  @Option(
      names = "--format",
      paramLabel = "FORMAT",
      description = "csv, ndjson, json or arrow. Default: by extension.")
  private @Nullable InputFormat format;

  @Option(
      names = "--close-windows",
      fallbackValue = "true",
      description =
          "Afterwards, close every window that holds a loaded record and wait for its result."
              + " Records sent later for those windows are late, unless the job has an"
              + " allowed_lateness.")
  private boolean closeWindows;

  @Option(
      names = "--trust-times",
      fallbackValue = "true",
      description =
          "Close windows during the load, although the job has source.mode: backfill."
              + " --close-windows implies it.")
  private boolean trustsTimes;

  @Option(
      names = "--dry-run",
      fallbackValue = "true",
      description = "Report the invalid records, and send nothing.")
  private boolean dryRun;

  @Option(
      names = "--allow-overlap",
      fallbackValue = "true",
      description = "Load the input although some of its records may be counted twice.")
  private boolean allowOverlap;

  @Option(
      names = "--list-limit",
      paramLabel = "N",
      description = "How many rejected records to list for each reason, at most 1000.")
  private int listLimit = 10;

  @Option(
      names = "--state-dir",
      paramLabel = "DIR",
      defaultValue = "${env:XDG_STATE_HOME:-${sys:user.home}/.local/state}/ridethrough/ingest",
      description = "Where the progress of each load is kept.")
  private Path stateDirectory;

  @Option(
      names = "--temp-dir",
      paramLabel = "DIR",
      defaultValue = "${env:TMPDIR:-${sys:java.io.tmpdir}}",
      description = "Where large input is sorted.")
  private Path temporaryDirectory;

  @Mixin private GatewayOptions gateways;

  private final PrintWriter output = TextTable.openStandardOutput();

  @Override
  public Integer call() throws InterruptedException {
    List<InputFile> files = paths.stream().map(path -> InputFile.fromPath(path, format)).toList();
    if (paths.stream().map(path -> path.toAbsolutePath().normalize()).distinct().count()
        < paths.size()) {
      throw new ConfigurationException("a file is listed twice, and would be counted twice");
    }
    JsonNode definition = gateways.createClient().getJobPlans(job, InputPlans.FORMAT_VERSION);
    InputPlans plans = readPlans(definition);
    UUID jobId = UUID.fromString(definition.path("id").asString());
    ProgressDirectory progressDirectory =
        new ProgressDirectory(stateDirectory.resolve(jobId.toString()));
    JobPlan plan = plans.current();
    try (PreparedInput input =
        new PreparedInput(plans.submitted(), plan, temporaryDirectory, dryRun)) {
      if (dryRun) {
        input.readFiles(files);
      } else {
        input.readFiles(files, progressDirectory);
      }
      input
          .listWarnings()
          .forEach(warning -> System.err.println(TextTable.escapeText("Warning: " + warning)));
      if (dryRun) {
        if (!allowOverlap) {
          input.checkFileOverlap();
        }
        output.printf(Locale.ROOT, "%,d records are valid.%n", input.checkBatches());
        return printRejections(input.getInvalidSummary(), files);
      }
      RidethroughClient client = gateways.createClient(_ -> {}).withJobId(jobId);
      FileLoader loader =
          new FileLoader(
              client,
              gateways.createClient().withJobId(jobId),
              job,
              input,
              files,
              progressDirectory,
              trustsTimes || closeWindows);
      if (!allowOverlap) {
        loader.checkOverlap();
      }
      FileLoader.Report report = loader.loadInput();
      printAcceptedCount(report);
      int exitCode = printRejections(report.rejections(), files);
      if (report.progress().acceptedCount() > 0) {
        finishWindows(client, plan, report.progress().acceptedRange().endMillis() - 1);
      }
      return exitCode;
    } catch (IOException | UncheckedIOException cause) {
      throw new ConfigurationException("the load failed: " + cause, cause);
    } finally {
      output.flush();
    }
  }

  static InputPlans readPlans(JsonNode definition) {
    if (!definition.has("plans")) {
      throw new ConfigurationException(
          "the gateway runs an earlier release; upgrade all gateways, or use the command of that"
              + " release");
    }
    return InputPlans.decodePlans(Base64.getDecoder().decode(definition.path("plans").asString()));
  }

  private void printAcceptedCount(FileLoader.Report report) {
    long count = report.progress().acceptedCount();
    output.printf(Locale.ROOT, "Accepted %,d %s", count, count == 1 ? "record" : "records");
    if (report.resumedCount() > 0) {
      output.printf(Locale.ROOT, ", %,d of them in an earlier run", report.resumedCount());
    }
    output.println(".");
  }

  /** Returns the exit code. */
  private int printRejections(RejectionSummary summary, List<InputFile> files) {
    for (Map.Entry<String, Long> entry : summary.counts().entrySet()) {
      String reason = entry.getKey();
      output.printf(Locale.ROOT, "%,d %s:%n", entry.getValue(), reason);
      List<RejectionSummary.Example> examples =
          summary.examples().stream()
              .filter(example -> example.reason().equals(reason))
              .limit(Math.max(0, listLimit))
              .toList();
      for (RejectionSummary.Example example : examples) {
        InputFile file = files.get(Math.min(example.fileIndex(), files.size() - 1));
        output.println(
            TextTable.escapeText(
                "  %s: %s".formatted(file.describeLine(example.line()), example.message())));
      }
      if (examples.size() < entry.getValue()) {
        output.printf(Locale.ROOT, "  and %,d more%n", entry.getValue() - examples.size());
      }
    }
    if (summary.counts().containsKey("late")) {
      output.println(
          "Late records were not added by this load; an earlier load with another --state-dir may"
              + " have added them. Give files of one period in one command.");
    }
    return summary.counts().isEmpty() ? 0 : REJECTIONS_EXIT_CODE;
  }

  private void finishWindows(RidethroughClient client, JobPlan plan, long lastTimeMillis)
      throws InterruptedException {
    Instant end = Instant.ofEpochMilli(plan.findLastActiveEnd(lastTimeMillis));
    if (!closeWindows) {
      output.printf(
          "Any window up to %s that is still open closes when later records %s. If none"
              + " will, run this command again with --close-windows.%n",
          end,
          plan.source().mode() == SourceMode.BACKFILL ? "are loaded with --trust-times" : "arrive");
      return;
    }
    output.flush();
    boolean endsInFuture = end.isAfter(Instant.now());
    client.closeWindows(job, end);
    if (endsInFuture) {
      output.printf("Windows that end after now, up to %s, close by the clock.%n", end);
      return;
    }
    if (!waitUntilExact(() -> client.getJobStatus(job), end, InstantSource.system())) {
      throw new ConfigurationException(
          "the windows are closed, but none has become exact for %d minutes; see `job status %s`"
              .formatted(RESULT_TIMEOUT.toMinutes(), job));
    }
    output.printf("Every window up to %s is closed and exact.%n", end);
    LatenessPlan lateness = plan.source().lateness();
    if (lateness != null && lateness.allowedMillis() > 0) {
      output.printf(
          "Late records are added by revisions, and all of those windows are final once the"
              + " watermark has reached %s.%n",
          end.plusMillis(lateness.allowedMillis()));
    }
  }

  /** Returns false once {@code exact_until} has not advanced for the timeout. */
  static boolean waitUntilExact(Supplier<JsonNode> statuses, Instant end, InstantSource clock)
      throws InterruptedException {
    Instant progressTime = clock.instant();
    JsonNode status = statuses.get();
    while (!isExactUntil(status, end)) {
      if (clock.instant().isAfter(progressTime.plus(RESULT_TIMEOUT))) {
        return false;
      }
      Thread.sleep(POLL_INTERVAL);
      JsonNode previous = status;
      status = statuses.get();
      if (!status.path("exact_until").equals(previous.path("exact_until"))) {
        progressTime = clock.instant();
      }
    }
    return true;
  }

  private static boolean isExactUntil(JsonNode status, Instant end) {
    if (!status.hasNonNull("exact_until")) {
      return false;
    }
    Instant exactUntil = Instant.parse(status.path("exact_until").asString());
    // A query that an update has added may have no window that ends at the given time.
    return !exactUntil.isBefore(end)
        || (status.path("version").asInt(0) > 0
            && status.path("exact_until").equals(status.path("closed_until")));
  }
}
