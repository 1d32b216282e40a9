package dev.ridethrough.cli.job;

import dev.ridethrough.client.SourceResetOptions;
import java.io.PrintWriter;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/** {@code job reset-source}. */
@Command(
    name = "reset-source",
    description = "Resume a paused Kafka source, and accept the loss of any skipped messages.")
final class ResetSourceCommand implements Runnable {
  /** Exactly one of the options is set. */
  static final class Position {
    @Option(
        names = "--to",
        required = true,
        paramLabel = "POSITION",
        description =
            "earliest, latest or a time such as 2027-01-06T18:00:00Z. In the same topic, no"
                + " message is read again.")
    private @Nullable String name;

    @Option(
        names = "--offset",
        required = true,
        paramLabel = "PARTITION=OFFSET",
        description = "The next offset to read in a partition.")
    private @Nullable Map<Integer, Long> offsets;
  }

  @Parameters(paramLabel = "NAME")
  private String jobName = "";

  @ArgGroup(multiplicity = "1")
  private Position position = new Position();

  @Option(
      names = "--topic-id",
      paramLabel = "ID",
      description = "Confirms a topic that the job has not read. The source error names its ID.")
  private @Nullable String topicId;

  @Mixin private final GatewayOptions gateways = new GatewayOptions();

  @Override
  public void run() {
    JsonNode reply =
        gateways
            .createClient()
            .resetSource(jobName, new SourceResetOptions(position.name, position.offsets, topicId));
    PrintWriter output = TextTable.openStandardOutput();
    output.printf("Reset the source of job %s.%n", jobName);
    if (reply.hasNonNull("last_gap")) {
      output.printf("Last gap: %s%n", reply.path("last_gap").asString());
    }
    output.flush();
  }
}
