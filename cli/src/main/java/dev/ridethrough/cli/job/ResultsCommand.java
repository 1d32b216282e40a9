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
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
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
  /** Precedes every window. Event times start in 1970, but their windows may start earlier. */
  private static final Instant MIN_WINDOW_START = Instant.parse("1900-01-01T00:00:00Z");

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
      fallbackValue = "true",
      description = "Keep printing new windows, and new versions of earlier ones.")
  private boolean follow;

  @Option(names = "--latest", fallbackValue = "true", description = "Start at the newest window.")
  private boolean latest;

  @Option(
      names = "--from",
      paramLabel = "TIME",
      converter = TimeConverter.class,
      description = "Earliest window start: ISO 8601 with an offset, or epoch milliseconds.")
  private @Nullable Instant from;

  @Option(
      names = "--to",
      paramLabel = "TIME",
      converter = TimeConverter.class,
      description = "Exclusive limit on window starts.")
  private @Nullable Instant to;

  @Option(
      names = "--key",
      paramLabel = "COLUMN=VALUE",
      converter = KeyConverter.class,
      description = "Print only the groups with this key value, or with any given for the column.")
  private List<KeyCondition> keys = new ArrayList<>();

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
    ResultSelection selection = createSelection(client);
    if (follow) {
      try (Subscriber subscriber = gateways.createClient(_ -> {}).createSubscriber(selection)) {
        checkQueryUnchanged(client, status);
        followResults(subscriber, printer);
      }
    } else {
      Stream<QueryResult> results = client.streamResults(selection, to);
      checkQueryUnchanged(client, status);
      printResults(results, printer, status);
    }
  }

  private ResultSelection createSelection(RidethroughClient client) {
    Instant start = Objects.requireNonNullElse(from, MIN_WINDOW_START);
    ResultSelection selection = new ResultSelection(job, query);
    for (KeyCondition key : keys) {
      selection = selection.withKey(key.column, key.value);
    }
    if (latest) {
      selection =
          selection.withEndFrom(
              client.findLatestResult(selection).map(QueryResult::windowEnd).orElse(null));
    }
    return selection.withFrom(start);
  }

  /**
   * Covers the time until the stream or first page. The subscriber or the cursor covers the rest.
   */
  private void checkQueryUnchanged(RidethroughClient client, JsonNode status) {
    JsonNode expectedId = findQuery(status).path("id");
    JsonNode currentId = findQuery(client.getJobStatus(job)).path("id");
    if (expectedId.isString() && currentId.isString() && !expectedId.equals(currentId)) {
      throw new ConfigurationException(
          "query=%s of job=%s was replaced; run the command again".formatted(query, job));
    }
  }

  private JsonNode findQuery(JsonNode status) {
    List<JsonNode> queries =
        Stream.of("queries", "removed_queries")
            .flatMap(field -> status.path(field).valueStream())
            .toList();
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

  private void followResults(Subscriber subscriber, ResultPrinter printer) {
    while (!output.checkError()) {
      printer.printResult(subscriber.takeResult().orElseThrow());
      printer.flushOutput();
    }
  }

  record KeyCondition(String column, String value) {}

  /** Parses {@code COLUMN=VALUE}. */
  static final class KeyConverter implements ITypeConverter<KeyCondition> {
    @Override
    public KeyCondition convert(String text) {
      String[] parts = text.split("=", 2);
      if (parts.length < 2) {
        throw new TypeConversionException("'" + text + "' is not of the form COLUMN=VALUE");
      }
      return new KeyCondition(parts[0], parts[1]);
    }
  }

  /** Parses a time as the HTTP API does. */
  static final class TimeConverter implements ITypeConverter<Instant> {
    @Override
    public Instant convert(String text) {
      try {
        return text.matches("-?\\d{1,15}")
            ? Instant.ofEpochMilli(Long.parseLong(text))
            : OffsetDateTime.parse(text).toInstant();
      } catch (DateTimeParseException cause) {
        throw new TypeConversionException(
            "'" + text + "' is neither ISO 8601 with an offset nor epoch milliseconds");
      }
    }
  }
}
