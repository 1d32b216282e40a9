package dev.ridethrough.benchmarks.interfaces;

import dev.ridethrough.verification.cluster.ClusterOptions;
import dev.ridethrough.verification.cluster.Commands;
import dev.ridethrough.verification.cluster.KafkaUse;
import dev.ridethrough.verification.cluster.LocalCluster;
import dev.ridethrough.verification.http.Json;
import dev.ridethrough.verification.run.Progress;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

/** Times every way in and out on one cluster, on small and large inputs, and checks the answers. */
@Command(name = "interfaces", description = "Times every way in and out, and scaling at 10x.")
public final class InterfacesCommand implements Callable<Integer> {
  enum Section {
    FORMATS,
    SINGLE_RECORDS,
    CLIENTS,
    KAFKA_FORMATS,
    OUTPUTS,
    SUBSCRIBERS,
    /** Starts a second cluster, whose gateway has a small heap. */
    STALLED_SUBSCRIBERS,
    SCALING,
    /** Inputs and queries of other shapes than the Gridwell job. */
    SHAPES,
    /** The benchmarks {@code formats} and {@code operators speed}, which need no cluster. */
    ONE_CORE
  }

  @Option(names = "--sections", split = ",", description = "Any of ${COMPLETION-CANDIDATES}.")
  private List<Section> sections = List.of(Section.values());

  @Option(names = "--base-port", description = "First port (default: a free range).")
  private @Nullable Integer basePort;

  @Option(names = "--data-dir", description = "Where the cluster's temporary directory is created.")
  private Path parentDirectory = ClusterOptions.DEFAULT.parentDirectory();

  @Override
  public Integer call() throws IOException {
    CaseReport report = new CaseReport();
    try (LocalCluster cluster =
        LocalCluster.startCluster(
            new ClusterOptions(3, 3, 1, 3, basePort, parentDirectory, List.of())
                .withKafka(KafkaUse.ENDPOINTS))) {
      InputCases inputs = new InputCases(cluster, report);
      inputs.runWarmUp();
      for (Section section : sections) {
        switch (section) {
          case FORMATS -> inputs.measureFormats();
          case SINGLE_RECORDS -> inputs.measureSingleRecords();
          case CLIENTS -> inputs.measureClients();
          case KAFKA_FORMATS -> new KafkaFormatCases(cluster, report).measureFormats();
          case OUTPUTS -> new OutputCases(cluster, report).measureOutputs();
          case SUBSCRIBERS -> new SubscriberCase(cluster, report).measureSubscribers();
          case STALLED_SUBSCRIBERS ->
              new StalledSubscriberCase(
                      new ClusterOptions(3, 3, 1, 3, null, parentDirectory, List.of()), report)
                  .measureStalledSubscribers();
          case SCALING -> new ScalingCases(cluster, report).measureScaling();
          case SHAPES -> new ShapeCases(cluster, report).measureShapes();
          case ONE_CORE -> measureOneCore(report);
        }
      }
    }
    Map<String, Object> fields = new LinkedHashMap<>(Map.of("scenario", "interfaces"));
    fields.putAll(report.listFields());
    return Progress.printReport(fields);
  }

  private static void measureOneCore(CaseReport report) {
    report.addCase("formats", runBenchmark("formats"));
    report.addCase("operators", runBenchmark("operators", "speed", "--panes=6"));
    report.addCase(
        "operators_string_ids", runBenchmark("operators", "speed", "--panes=6", "--string-ids"));
  }

  /** Uses a new JVM, whose compiled code the other cases have not shaped. A wrong answer throws. */
  private static JsonNode runBenchmark(String... arguments) {
    List<String> command = new ArrayList<>(List.of(arguments));
    command.addFirst(Commands.findRepositoryRoot().resolve("benchmarks/run").toString());
    return Json.MAPPER.readTree(
        Commands.runCommand(command, Map.of())
            .requireSuccess()
            .stdout()
            .lines()
            .toList()
            .getLast());
  }
}
