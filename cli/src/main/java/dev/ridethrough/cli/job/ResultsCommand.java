package dev.ridethrough.cli.job;

import dev.ridethrough.client.QueryResult;
import dev.ridethrough.client.ResultSelection;
import dev.ridethrough.client.RidethroughClient;
import dev.ridethrough.client.Subscriber;
import dev.ridethrough.runtime.config.ConfigurationException;
import java.io.PrintWriter;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.TypeConversionException;
import tools.jackson.databind.JsonNode;

/** Prints or follows the results of one query. */
@Command(name = "results", description = "Print the results of a query, oldest window first.")
public final class ResultsCommand implements Runnable {
  @Parameters(index = "0", paramLabel = "JOB")
  private String job;

  @Parameters(index = "1", paramLabel = "QUERY")
  private String query;

  @Option(
      names = "--format",
      paramLabel = "FORMAT",
      description = "table, csv, json or ndjson. With --follow, json prints as ndjson.")
  private ResultPrinter.Format format = ResultPrinter.Format.TABLE;

  @Option(
      names = {"-f", "--follow"},
      description = "Keep printing new windows, and new versions of earlier ones.")
  private boolean follow;

  @Option(names = "--latest", description = "Start at the newest window.")
  private boolean latest;

  @Option(
      names = "--from",
      paramLabel = "TIME",
      converter = TimeConverter.class,
      description = "Earliest window start: ISO 8601 with an offset, or epoch milliseconds.")
  private Instant from = Instant.EPOCH;

  @Option(
      names = "--to",
      paramLabel = "TIME",
      converter = TimeConverter.class,
      description = "Exclusive limit on window starts.")
  private @Nullable Instant to;

  @Option(
      names = "--key",
      paramLabel = "COLUMN=VALUE",
      description = "Print only the groups with this key value.")
  private Map<String, String> keys = new HashMap<>();

  @Mixin private GatewayOptions gateways;

  private final PrintWriter output = TextTable.openStandardOutput();

  @Override
  public void run() {
    if (to != null && (follow || latest)) {
      throw new ConfigurationException("--to cannot be combined with --follow or --latest");
    }
    RidethroughClient client = gateways.createClient();
    JsonNode status = client.getJobStatus(job);
    ResultPrinter printer =
        ResultPrinter.createPrinter(
            follow && format == ResultPrinter.Format.JSON ? ResultPrinter.Format.NDJSON : format,
            output,
            findQuery(status),
            status.at("/source/allowed_lateness_millis").asLong(0) > 0);
    ResultSelection selection = new ResultSelection(job, query, from, keys);
    if (latest) {
      selection =
          selection.withFrom(
              client
                  .findLatestResult(selection)
                  .map(QueryResult::windowStart)
                  .filter(from::isBefore)
                  .orElse(from));
    }
    if (follow) {
      followResults(selection, printer);
    } else {
      printResults(client.streamResults(selection, to), printer, status);
    }
  }

  private JsonNode findQuery(JsonNode status) {
    List<JsonNode> queries = status.path("queries").valueStream().toList();
    List<String> names = queries.stream().map(entry -> entry.path("name").asString()).toList();
    if (!names.contains(query)) {
      throw new ConfigurationException(
          "job=%s has no query=%s; it has %s".formatted(job, query, String.join(", ", names)));
    }
    return queries.get(names.indexOf(query));
  }

  private void printResults(Stream<QueryResult> results, ResultPrinter printer, JsonNode status) {
    Iterator<QueryResult> iterator = results.iterator();
    boolean isEmpty = !iterator.hasNext();
    while (iterator.hasNext() && !output.checkError()) {
      printer.printResult(iterator.next());
    }
    printer.finishOutput();
    if (isEmpty && status.path("mode").asString("").equals("backfill")) {
      System.err.println(
          "No results. A window has one once it closes; see `job status` and `ingest"
              + " --close-windows`.");
    }
  }

  private void followResults(ResultSelection selection, ResultPrinter printer) {
    try (Subscriber subscriber = gateways.createClient(_ -> {}).createSubscriber(selection)) {
      while (!output.checkError()) {
        printer.printResult(subscriber.takeResult().orElseThrow());
        printer.flushOutput();
      }
    }
  }

  /** Parses a time as the HTTP API does. */
  static final class TimeConverter implements ITypeConverter<Instant> {
    @Override
    public Instant convert(String text) {
      try {
        return text.matches("\\d{1,15}")
            ? Instant.ofEpochMilli(Long.parseLong(text))
            : OffsetDateTime.parse(text).toInstant();
      } catch (DateTimeParseException cause) {
        throw new TypeConversionException(
            "'" + text + "' is neither ISO 8601 with an offset nor epoch milliseconds");
      }
    }
  }
}
