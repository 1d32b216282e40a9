package dev.ridethrough.cli.job;

import dev.ridethrough.client.RidethroughClient;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.runtime.config.ConfigurationException;
import dev.ridethrough.sql.ClusterSize;
import dev.ridethrough.sql.JobFileException;
import dev.ridethrough.sql.JobPlanner;
import dev.ridethrough.sql.PlanExplainer;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/** The commands that manage jobs. */
@Command(
    name = "job",
    description = "Submit, update, inspect and cancel jobs.",
    subcommands = ResetSourceCommand.class)
public final class JobCommand {
  private static final ClusterSize DEFAULT_CLUSTER_SIZE = new ClusterSize(3, 3);
  private static final Duration TOPIC_CHANGE_TIMEOUT = Duration.ofSeconds(15);
  private static final String FILE_DESCRIPTION = "The job file, or - for standard input.";

  private final PrintWriter output = TextTable.openStandardOutput();

  /** Plans a job for the default cluster. {@code origin} names the text in an error message. */
  static JobPlan planJob(String origin, String jobFileText) {
    try {
      return JobPlanner.planJob(jobFileText, DEFAULT_CLUSTER_SIZE);
    } catch (JobFileException cause) {
      throw new ConfigurationException(origin + ": " + cause.getMessage(), cause);
    }
  }

  @Command(name = "submit", description = "Start a job, and return once it accepts records.")
  void submitJob(
      @Parameters(paramLabel = "FILE", description = FILE_DESCRIPTION) Path file,
      @Mixin GatewayOptions gateways) {
    String text = GatewayOptions.readTextFile(file);
    String name = planJob(file.toString(), text).name();
    createTopicClient(gateways).submitJob(name, text);
    printLine("Submitted job " + name + ".");
  }

  @Command(name = "update", description = "Change a running job, and keep its input and results.")
  void updateJob(
      @Parameters(paramLabel = "FILE", description = FILE_DESCRIPTION) Path file,
      @Option(
              names = "--discard",
              paramLabel = "QUERY",
              description =
                  "Stop a query that the file removes or redefines at once, and delete its"
                      + " results.")
          @Nullable List<String> discardedQueries,
      @Option(
              names = "--effective-at",
              paramLabel = "TIME",
              description =
                  "Accept that a record far ahead delays the update until this ISO 8601 time.")
          @Nullable Instant effectiveAt,
      @Mixin GatewayOptions gateways) {
    String text = GatewayOptions.readTextFile(file);
    String name = planJob(file.toString(), text).name();
    JsonNode reply =
        createTopicClient(gateways)
            .updateJob(
                name, text, Objects.requireNonNullElse(discardedQueries, List.of()), effectiveAt);
    printLine(
        (reply.path("updates").isEmpty()
                ? "Job %s already runs this file, as version %s."
                : "Updated job %s to version %s.")
            .formatted(name, reply.path("version").asString()));
    new UpdatePrinter(output).printUpdates(reply.path("updates"));
  }

  @Command(name = "explain", description = "Check a job file, and print its operator graph.")
  void explainJob(@Parameters(paramLabel = "FILE", description = FILE_DESCRIPTION) Path file) {
    JobPlan plan = planJob(file.toString(), GatewayOptions.readTextFile(file));
    printLine(PlanExplainer.explainPlan(plan).stripTrailing());
  }

  @Command(name = "list", description = "List the jobs of a cluster.")
  void listJobs(@Mixin GatewayOptions gateways) {
    TextTable table = new TextTable(output, List.of("NAME", "STATE", "QUERIES"));
    for (JsonNode job : gateways.createClient().listJobs()) {
      table.addRow(
          List.of(
              job.path("name").asString(),
              job.path("state").asString(),
              StatusPrinter.joinStrings(job.path("queries"))));
    }
    table.flushRows();
  }

  @Command(name = "status", description = "Show a job's progress, recoveries and backup policies.")
  void showStatus(
      @Parameters(paramLabel = "NAME") String name,
      @Option(names = "--json", description = "Print the gateway's whole reply.") boolean json,
      @Mixin GatewayOptions gateways) {
    JsonNode status = gateways.createClient().getJobStatus(name);
    if (json) {
      printLine(status.toPrettyString());
    } else {
      new StatusPrinter(output, status).printStatus();
    }
  }

  @Command(name = "cancel", description = "Stop a job, and delete its input and results.")
  void cancelJob(@Parameters(paramLabel = "NAME") String name, @Mixin GatewayOptions gateways) {
    createTopicClient(gateways).deleteJob(name);
    printLine("Cancelled job " + name + ".");
  }

  /** Creating or deleting topics takes longer than other requests. */
  private static RidethroughClient createTopicClient(GatewayOptions gateways) {
    return gateways.createClient(
        options ->
            options
                .setRequestTimeout(TOPIC_CHANGE_TIMEOUT)
                .setRetryTimeout(TOPIC_CHANGE_TIMEOUT.plusSeconds(1)));
  }

  private void printLine(String line) {
    output.println(line);
    output.flush();
  }
}
