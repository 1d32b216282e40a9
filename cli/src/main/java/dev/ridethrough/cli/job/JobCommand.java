package dev.ridethrough.cli.job;

import dev.ridethrough.client.RidethroughClient;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.runtime.config.ConfigurationException;
import dev.ridethrough.sql.ClusterSize;
import dev.ridethrough.sql.JobDefinition;
import dev.ridethrough.sql.JobFileException;
import dev.ridethrough.sql.JobPlanner;
import dev.ridethrough.sql.PlanExplainer;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import org.apache.commons.io.file.PathUtils;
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
  private static final String FILE_DESCRIPTION =
      "The job file or SQL script, or - for standard input.";

  private final PrintWriter output = TextTable.openStandardOutput();

  /** {@code text} is that of the file, with the name that a script may lack. */
  private record PlannedFile(String text, JobPlan plan) {}

  /** Plans a job for the default cluster, and prints its warnings. */
  private static PlannedFile planFile(Path file, boolean isUpdate) {
    try {
      JobDefinition definition = JobDefinition.parseText(GatewayOptions.readTextFile(file));
      if (!file.toString().equals("-")) {
        definition = definition.withDefaultName(PathUtils.getBaseName(file));
      }
      JobPlan plan = JobPlanner.planJob(definition, DEFAULT_CLUSTER_SIZE);
      // An update keeps the partition key, whatever this plan has chosen.
      for (String warning :
          isUpdate
              ? JobPlanner.listUpdateWarnings(definition, plan)
              : JobPlanner.listWarnings(definition, plan)) {
        System.err.println(TextTable.escapeText("Warning: " + warning));
      }
      return new PlannedFile(definition.sourceText(), plan);
    } catch (JobFileException cause) {
      throw new ConfigurationException(file + ": " + cause.getMessage(), cause);
    }
  }

  @Command(name = "submit", description = "Start a job, and return once it accepts records.")
  void submitJob(
      @Parameters(paramLabel = "FILE", description = FILE_DESCRIPTION) Path file,
      @Mixin GatewayOptions gateways) {
    PlannedFile planned = planFile(file, false);
    String name = planned.plan.name();
    createTopicClient(gateways).submitJob(name, planned.text);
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
    PlannedFile planned = planFile(file, true);
    String name = planned.plan.name();
    JsonNode reply =
        createTopicClient(gateways)
            .updateJob(
                name,
                planned.text,
                Objects.requireNonNullElse(discardedQueries, List.of()),
                effectiveAt);
    printLine(
        (reply.path("updates").isEmpty()
                ? "Job %s already runs this file, as version %s."
                : "Updated job %s to version %s.")
            .formatted(name, reply.path("version").asString()));
    new UpdatePrinter(output).printUpdates(reply.path("updates"));
  }

  @Command(name = "explain", description = "Check a job file, and print its operator graph.")
  void explainJob(@Parameters(paramLabel = "FILE", description = FILE_DESCRIPTION) Path file) {
    JobPlan plan = planFile(file, false).plan;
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
      @Option(
              names = "--json",
              fallbackValue = "true",
              description = "Print the gateway's whole reply.")
          boolean json,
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
