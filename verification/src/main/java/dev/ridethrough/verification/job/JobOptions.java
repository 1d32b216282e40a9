package dev.ridethrough.verification.job;

import dev.ridethrough.generator.DurationConverter;
import dev.ridethrough.generator.ReadingSchema;
import dev.ridethrough.generator.TopologyWriter;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The command-line options that determine the job file. The defaults give the Gridwell job. */
public final class JobOptions {
  private static final String TOPOLOGY_JOIN =
      "WITH readings AS (SELECT r.*, m.feeder_id, m.district_id FROM readings AS r"
          + " JOIN meters AS m ON r.meter_id = m.meter_id) ";

  @Option(
      names = "--short-window",
      converter = DurationConverter.class,
      description = "Length of the short windows.")
  public Duration shortWindow = Duration.ofSeconds(10);

  @Option(
      names = "--long-window",
      converter = DurationConverter.class,
      description = "Length of the long windows.")
  public Duration longWindow = Duration.ofMinutes(5);

  @Option(names = "--relative-error-percent", description = "Relative error budget.")
  public BigDecimal relativeErrorPercent = ErrorBudget.DEFAULT.relativePercent();

  @Option(names = "--absolute-error", description = "Absolute error budget.")
  public long absoluteError;

  @Option(
      names = "--allowed-lateness",
      converter = DurationConverter.class,
      description =
          "The job's source.allowed_lateness, at least --max-lateness if readings are late.")
  public @Nullable Duration allowedLateness;

  @Option(
      names = "--running-total",
      converter = DurationConverter.class,
      description = "Adds totals by feeder and by meter over this period, at each short window.")
  public @Nullable Duration runningTotal;

  /** The start of any period of {@link #runningTotal}. */
  public long runningTotalStartMillis;

  /** What the job must allow if its file has no {@code allowed_lateness}. */
  public Duration defaultLateness = Duration.ZERO;

  /** Job file settings by dotted name. They take precedence over {@link #defaultSettings}. */
  @Option(
      names = "--set",
      description = "A job file setting, such as backup.mode=full or source.partitions=64.")
  public Map<String, String> settings = new LinkedHashMap<>();

  /** The settings that a scenario chooses. */
  public final Map<String, String> defaultSettings = new LinkedHashMap<>();

  public JobShape createShape() {
    return new JobShape(
        shortWindow.toMillis(),
        longWindow.toMillis(),
        new ErrorBudget(relativeErrorPercent, absoluteError),
        Objects.requireNonNullElse(allowedLateness, defaultLateness).toMillis(),
        runningTotal == null
            ? null
            : new TotalPeriod(
                runningTotal.toMillis(), runningTotalStartMillis % runningTotal.toMillis()));
  }

  /** Adds a query to the six that the window lengths imply. */
  public void addQuery(Query query) {
    putQuery(settings, query);
  }

  public String formatYaml(String jobName, ReadingSchema schema) {
    return formatYaml(jobName, schema, List.of(), Map.of());
  }

  /** Formats an update, with further INT columns, and settings that replace all others. */
  public String formatYaml(
      String jobName,
      ReadingSchema schema,
      List<String> addedColumns,
      Map<String, String> overrides) {
    JobShape shape = createShape();
    Map<String, String> allSettings = new TreeMap<>();
    allSettings.put("source.name", "readings");
    allSettings.put(
        "source.columns",
        "{%s%s}"
            .formatted(
                schema.formatColumns(),
                addedColumns.stream()
                    .map(name -> ", " + name + ": INT")
                    .collect(Collectors.joining())));
    if (!addedColumns.isEmpty()) {
      allSettings.put("source.optional_columns", addedColumns.toString());
    }
    allSettings.put("source.partition_key", "meter_id");
    allSettings.put("source.event_time", "ts");
    allSettings.put("source.watermark_delay", "500ms");
    if (allowedLateness != null) {
      allSettings.put("source.allowed_lateness", allowedLateness.toMillis() + "ms");
    }
    shape.listQueries().forEach(query -> putQuery(allSettings, query));
    allSettings.putAll(defaultSettings);
    allSettings.putAll(settings);
    allSettings.putAll(overrides);
    if (schema == ReadingSchema.TOPOLOGY) {
      allSettings.put("tables.meters", TopologyWriter.TABLE_YAML);
      allSettings.replaceAll((_, value) -> value.replace("{sql: \"", "{sql: \"" + TOPOLOGY_JOIN));
    }
    return "name: %s\nerror_budget: %s\n%s"
        .formatted(jobName, shape.budget().formatYaml(), formatSections(allSettings));
  }

  private static void putQuery(Map<String, String> settings, Query query) {
    settings.put("queries." + query.getName(), "{sql: \"" + query.formatSql() + "\"}");
  }

  private static String formatSections(Map<String, String> sortedSettings) {
    StringBuilder yaml = new StringBuilder();
    String section = "";
    for (Map.Entry<String, String> setting : sortedSettings.entrySet()) {
      String[] path = setting.getKey().split("\\.", 2);
      if (path.length != 2) {
        throw new IllegalArgumentException(
            "setting=" + setting.getKey() + " must have the form section.name");
      }
      if (!path[0].equals(section)) {
        section = path[0];
        yaml.append(section).append(":\n");
      }
      yaml.append("  ").append(path[1]).append(": ").append(setting.getValue()).append('\n');
    }
    return yaml.toString();
  }
}
