package dev.ridethrough.sql;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A CREATE TABLE statement, which becomes the source, a table or a sink. */
final class ScriptTable {
  /** {@code delay} is a duration in the job file's spelling. */
  record Watermark(String columnName, String delay, int lineNumber) {}

  private static final Pattern DELAY =
      Pattern.compile(
          "- INTERVAL '(\\d{1,9}(?:\\.\\d{1,3})?)' (SECOND|MINUTE|HOUR|DAY)S?(?: \\([\\d ,]+\\))?");
  private static final Map<String, Long> UNIT_MILLIS =
      Map.of("SECOND", 1_000L, "MINUTE", 60_000L, "HOUR", 3_600_000L, "DAY", 86_400_000L);

  private final String name;
  private final int lineNumber;
  private final List<ScriptColumn> columns = new ArrayList<>();
  private final List<String> primaryKey = new ArrayList<>();
  private final List<ScriptOption> options = new ArrayList<>();
  private @Nullable Watermark watermark;

  /** Reads the part of the statement that follows the name. */
  ScriptTable(String name, ScriptTokens statement) {
    this.name = name;
    lineNumber = statement.getLineNumber();
    statement.readElements().forEach(this::readElement);
    skipComment(statement);
    if (statement.tryConsume("WITH")) {
      statement.readElements().stream().map(ScriptOption::readOption).forEach(options::add);
    }
    if (statement.hasNext()) {
      throw statement.createSyntaxError("WITH or a semicolon");
    }
  }

  static void skipComment(ScriptTokens tokens) {
    if (tokens.tryConsume("COMMENT")) {
      tokens.readString();
    }
  }

  String getName() {
    return name;
  }

  int getLineNumber() {
    return lineNumber;
  }

  List<ScriptColumn> getColumns() {
    return columns;
  }

  List<String> getPrimaryKey() {
    return primaryKey;
  }

  List<ScriptOption> getOptions() {
    return options;
  }

  Optional<Watermark> findWatermark() {
    return Optional.ofNullable(watermark);
  }

  Optional<ScriptOption> findOption(String key) {
    return options.stream().filter(option -> option.key().equals(key)).findFirst();
  }

  ScriptColumn getColumn(String columnName) {
    return columns.stream()
        .filter(column -> column.name().equalsIgnoreCase(columnName))
        .findFirst()
        .orElseThrow(() -> createError("it has no column " + columnName));
  }

  JobFileException createError(String cause) {
    return new JobFileException(
        SqlErrorCode.INVALID_SETTING, lineNumber, "table " + name + ": " + cause);
  }

  private void readElement(ScriptTokens element) {
    if (element.tryConsume("WATERMARK FOR")) {
      readWatermark(element);
      return;
    }
    if (element.startsWith("CONSTRAINT") || element.startsWith("PRIMARY KEY")) {
      readConstraint(element, null);
    } else {
      ScriptColumn column = ScriptColumn.readColumn(element);
      columns.add(column);
      readConstraint(element, column.name());
      skipComment(element);
    }
    element.checkEnd();
  }

  /** {@code columnName} is null unless the constraint follows a column's type. */
  private void readConstraint(ScriptTokens element, @Nullable String columnName) {
    if (element.tryConsume("CONSTRAINT")) {
      element.readName();
    }
    if (element.tryConsume("PRIMARY KEY")) {
      primaryKey.addAll(columnName == null ? element.readNames() : List.of(columnName));
      element.tryConsume("NOT ENFORCED");
    }
  }

  private void readWatermark(ScriptTokens element) {
    int watermarkLineNumber = element.getLineNumber();
    String columnName = element.readName();
    element.consumeWords("AS");
    boolean repeatsColumn = element.readName().equalsIgnoreCase(columnName);
    Matcher delay = DELAY.matcher(element.formatTokens().toUpperCase(Locale.ROOT));
    if (watermark != null || !repeatsColumn || (element.hasNext() && !delay.matches())) {
      throw element.createError(
          "write one watermark, as in WATERMARK FOR %1$s AS %1$s - INTERVAL '0.5' SECOND"
              .formatted(columnName));
    }
    long delayMillis =
        element.hasNext()
            ? new BigDecimal(delay.group(1))
                .multiply(BigDecimal.valueOf(UNIT_MILLIS.getOrDefault(delay.group(2), 0L)))
                .longValueExact()
            : 0;
    watermark = new Watermark(columnName, Settings.formatMillis(delayMillis), watermarkLineNumber);
  }
}
