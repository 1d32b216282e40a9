package dev.ridethrough.sql;

import dev.ridethrough.core.plan.Column;
import dev.ridethrough.core.plan.ColumnType;
import dev.ridethrough.core.plan.ColumnType.Kind;
import dev.ridethrough.core.plan.LatenessPlan;
import dev.ridethrough.core.plan.SourceMode;
import dev.ridethrough.core.plan.SourcePlan;
import dev.ridethrough.core.plan.TextFormat;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads the {@code source} section of the job file. */
final class SourceSection {
  private static final long DEFAULT_WATERMARK_DELAY_MILLIS = 500;
  private static final long DEFAULT_PRODUCER_TIMEOUT_MILLIS = 10_000;
  private static final long DEFAULT_MAX_LOG_BYTES = 64L << 30;
  private static final long DEFAULT_KAFKA_LATENESS_MILLIS = 120_000;
  private static final int DEFAULT_REVISION_COUNT = 4;
  private static final long MIN_REVISION_INTERVAL_MILLIS = 1_000;
  private static final long MAX_DEFAULT_REVISION_INTERVAL_MILLIS = 60_000;
  private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();
  private static final Pattern DECIMAL_TYPE =
      Pattern.compile("DECIMAL *\\( *(\\d{1,3}) *(?:, *(\\d{1,3}) *)?\\)");

  private SourceSection() {}

  /**
   * Reads the source of a submission, or of an update.
   *
   * @param running the source that is updated, whose columns come first, in their order
   */
  static SourcePlan readSource(DefinitionValue source, @Nullable SourcePlan running) {
    source.checkKeys(
        "name",
        "columns",
        "partition_key",
        "event_time",
        "mode",
        "watermark_delay",
        "allowed_lateness",
        "revision_interval",
        "producer_timeout",
        "partitions",
        "log_partitions",
        "max_log_size",
        "csv_separator",
        "csv_decimal_separator",
        "csv_event_time_fields",
        "csv_null_values",
        "csv_currency_symbol",
        "csv_row_names",
        "json_records_key",
        "rounded_columns",
        "optional_columns",
        "timestamp_format",
        "time_zone",
        "kafka");
    List<Column> leadingColumns = running == null ? List.of() : running.columns();
    List<Column> fileColumns = readColumns(source.getChild("columns"));
    List<Column> columns =
        Stream.concat(leadingColumns.stream().filter(fileColumns::contains), fileColumns.stream())
            .distinct()
            .toList();
    DefinitionValue eventTime = source.getChild("event_time");
    int eventTimeIndex = readColumnIndex(eventTime, columns);
    if (columns.get(eventTimeIndex).type().kind() != Kind.TIMESTAMP) {
      throw eventTime.createError(
          "the column is %s, and must be TIMESTAMP".formatted(columns.get(eventTimeIndex).type()));
    }
    TextFormat textFormat = TextFormatSection.readTextFormat(source, columns);
    if (running == null
        || !Objects.equals(textFormat.timestampFormat(), running.textFormat().timestampFormat())) {
      source
          .findChild("timestamp_format")
          .ifPresent(value -> TextFormatSection.checkPattern(value, textFormat));
    }
    Optional<DefinitionValue> key = source.findChild("partition_key");
    return new SourcePlan(
        Settings.checkName(source.getChild("name").readText(), source.getChild("name")),
        columns,
        key.map(value -> readColumnIndex(value, columns))
            .orElse(running == null ? eventTimeIndex : running.partitionKeyIndex()),
        eventTimeIndex,
        source
            .findChild("watermark_delay")
            .map(value -> Settings.readMillis(value, 0, Limits.MAX_WINDOW_MILLIS))
            .orElse(DEFAULT_WATERMARK_DELAY_MILLIS),
        source
            .findChild("producer_timeout")
            .map(value -> Settings.readMillis(value, 100, DAY_MILLIS))
            .orElse(DEFAULT_PRODUCER_TIMEOUT_MILLIS),
        source
            .findChild("max_log_size")
            .map(value -> Settings.readBytes(value, 1 << 20, 1L << 50))
            .orElse(DEFAULT_MAX_LOG_BYTES),
        textFormat,
        source.findChild("kafka").map(Settings::readKafkaSource).orElse(null),
        readLateness(source),
        source
            .findChild("mode")
            .map(value -> Settings.readChoice(value, SourceMode.values()))
            .orElse(null),
        readOptionalColumns(source, columns),
        running == null ? key.isEmpty() : running.allowsNullKey());
  }

  /** Returns the names in the order of the columns, so that the list's order is no change. */
  private static List<String> readOptionalColumns(DefinitionValue source, List<Column> columns) {
    Set<Integer> indexes = new TreeSet<>();
    for (DefinitionValue element :
        source.findChild("optional_columns").map(DefinitionValue::readElements).orElse(List.of())) {
      int index = readColumnIndex(element, columns);
      for (String key : List.of("partition_key", "event_time")) {
        if (source.findChild(key).isPresent()
            && index == readColumnIndex(source.getChild(key), columns)) {
          throw element.createError(
              "the column %s is the %s, which every record needs"
                  .formatted(columns.get(index).name(), key));
        }
      }
      indexes.add(index);
    }
    return indexes.stream().map(index -> columns.get(index).name()).toList();
  }

  /** A Kafka producer never learns that its record was late, so its source has a default. */
  static @Nullable LatenessPlan readLateness(DefinitionValue source) {
    long allowedMillis =
        source
            .findChild("allowed_lateness")
            .map(value -> Settings.readMillis(value, 0, Limits.MAX_WINDOW_MILLIS))
            .orElse(source.findChild("kafka").isPresent() ? DEFAULT_KAFKA_LATENESS_MILLIS : 0);
    Optional<DefinitionValue> interval = source.findChild("revision_interval");
    if (allowedMillis == 0) {
      if (interval.isPresent()) {
        throw interval.get().createError("it needs an allowed_lateness above 0");
      }
      return null;
    }
    return new LatenessPlan(
        allowedMillis,
        interval
            .map(value -> Settings.readMillis(value, MIN_REVISION_INTERVAL_MILLIS, DAY_MILLIS))
            .orElse(
                Math.clamp(
                    allowedMillis / DEFAULT_REVISION_COUNT,
                    MIN_REVISION_INTERVAL_MILLIS,
                    MAX_DEFAULT_REVISION_INTERVAL_MILLIS)));
  }

  static List<Column> readColumns(DefinitionValue section) {
    Map<String, DefinitionValue> entries = section.readEntries();
    if (entries.size() > Limits.MAX_COLUMN_COUNT) {
      throw section.createError(
          "%d columns exceed the limit of %d".formatted(entries.size(), Limits.MAX_COLUMN_COUNT));
    }
    Set<String> names = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    List<Column> columns = new ArrayList<>();
    entries.forEach(
        (name, value) -> {
          if (name.length() > Limits.MAX_NAME_LENGTH || !name.equals(name.strip())) {
            throw value.createError(
                "a column name has at most %d characters, and no space at either end"
                    .formatted(Limits.MAX_NAME_LENGTH));
          }
          if (WindowFunction.COLUMN_NAMES.contains(name.toLowerCase(Locale.ROOT))) {
            throw value.createError("the name is reserved for a column that TUMBLE and HOP add");
          }
          if (!names.add(name)) {
            throw value.createError("the name differs from another only in letter case");
          }
          columns.add(new Column(name, readType(value)));
        });
    return List.copyOf(columns);
  }

  private static ColumnType readType(DefinitionValue value) {
    String text = value.readText().toUpperCase(Locale.ROOT);
    Matcher decimal = DECIMAL_TYPE.matcher(text);
    if (decimal.matches()) {
      int precision = Integer.parseInt(decimal.group(1));
      int scale = decimal.group(2) == null ? 0 : Integer.parseInt(decimal.group(2));
      if (precision < 1 || precision > Limits.MAX_STORED_PRECISION || scale > precision) {
        throw value.createError(
            "%s needs a precision from 1 to %d, and a scale of at most the precision"
                .formatted(text, Limits.MAX_STORED_PRECISION));
      }
      return new ColumnType(Kind.DECIMAL, precision, scale);
    }
    return switch (text) {
      case "INT", "INTEGER" -> ColumnType.of(Kind.INT);
      case "VARCHAR", "STRING" -> ColumnType.of(Kind.VARCHAR);
      case "TIMESTAMP", "TIMESTAMP(3)" -> ColumnType.of(Kind.TIMESTAMP);
      case "BIGINT", "BOOLEAN" -> ColumnType.of(Kind.valueOf(text));
      case "DOUBLE", "DOUBLE PRECISION", "FLOAT", "REAL" -> ColumnType.of(Kind.DOUBLE);
      default ->
          throw value.createError(
              "the type '%s' is not one of INT, BIGINT, DECIMAL(p,s), %s"
                  .formatted(value.readText(), "DOUBLE, VARCHAR, BOOLEAN, TIMESTAMP"));
    };
  }

  static int readColumnIndex(DefinitionValue value, List<Column> columns) {
    String name = value.readText();
    return IntStream.range(0, columns.size())
        .filter(index -> columns.get(index).name().equalsIgnoreCase(name))
        .findFirst()
        .orElseThrow(
            () ->
                value.createError(
                    "'%s' is not in %s.columns"
                        .formatted(
                            name, value.getLocation().path().replaceFirst("\\.[^.]*$", ""))));
  }
}
