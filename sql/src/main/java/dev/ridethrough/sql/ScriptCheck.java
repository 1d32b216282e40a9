package dev.ridethrough.sql;

import dev.ridethrough.core.plan.SinkFormat;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Finds the declarations of a script that would mean something else than in Flink. It collects its
 * refusals, because the stored script of a running job must stay readable.
 */
final class ScriptCheck {
  private static final Pattern OPTIONS_HINT = Pattern.compile("(?is)/\\*\\+.*\\bOPTIONS\\s*\\(.*");

  /** The quoted text and then the letters that read an offset or a zone. */
  private static final Pattern OFFSET_PATTERN =
      Pattern.compile("(?s)(?:'[^']*+'|[^'XxZOzVv])*+[XxZOzVv].*");

  private final List<ScriptQuery> usedQueries;
  private final List<String> warnings;
  private final List<JobFileException> refusals = new ArrayList<>();

  ScriptCheck(List<ScriptQuery> usedQueries, List<String> warnings) {
    this.usedQueries = usedQueries;
    this.warnings = warnings;
  }

  List<JobFileException> listRefusals() {
    return List.copyOf(refusals);
  }

  void checkHints(String script) {
    for (MatchResult token :
        QueryText.TOKEN.matcher(SqlScript.normalizeText(script)).results().toList()) {
      if (OPTIONS_HINT.matcher(token.group()).matches()) {
        addRefusal(
            QueryText.findLineIndex(SqlScript.normalizeText(script), token) + 1,
            "an OPTIONS hint is not supported; put its options in the WITH clause of the table");
        return;
      }
    }
  }

  void checkTimePattern(ScriptColumn column, String pattern) {
    if (!pattern.startsWith("epoch_") && OFFSET_PATTERN.matcher(pattern).matches()) {
      addRefusal(
          column.lineNumber(),
          "Flink's TO_TIMESTAMP ignores the offset in its pattern, and this job would apply it;"
              + " declare the field as TIMESTAMP_LTZ, and set 'source.timestamp_format'");
    }
  }

  /**
   * Checks the source or a table.
   *
   * @param section the keys of {@code table}, with their defaults
   * @param queryZone the time zone of the queries, if they have one
   */
  void checkInput(ScriptTable table, DefinitionValue section, @Nullable DefinitionValue queryZone) {
    boolean isKafka = section.findChild("kafka").isPresent();
    boolean shiftsTimestamps =
        isKafka
            && queryZone != null
            && !Settings.readTimeZone(queryZone)
                .normalized()
                .equals(
                    section
                        .findChild("time_zone")
                        .map(zone -> Settings.readTimeZone(zone).normalized())
                        .orElse(ZoneOffset.UTC));
    for (ScriptColumn column : table.getColumns()) {
      if (column.declaredType().matches("FLOAT|REAL")) {
        addWarning(
            column.lineNumber(),
            "the column %s is read as DOUBLE, with more digits than in Flink"
                .formatted(column.name()));
      } else if (column.declaredType().matches("TIMESTAMP(_LTZ)?(?! \\( [0-3] \\))( .*)?")) {
        addWarning(
            column.lineNumber(), "the column %s keeps only milliseconds".formatted(column.name()));
      }
      if (shiftsTimestamps && "TIMESTAMP".equals(column.type()) && !column.isInstant()) {
        findUse(column)
            .ifPresent(
                token ->
                    addRefusal(
                        token.lineNumber(),
                        ("the column %s is a TIMESTAMP, which Flink does not shift to"
                             + " table.local-time-zone, and this job would; set '%s.time_zone' to"
                             + " the same zone")
                            .formatted(column.name(), section.getLocation().path())));
      }
    }
    if (table.getOptions().stream()
            .anyMatch(
                option ->
                    option.key().matches("(value\\.)?format") && option.value().equals("json"))
        && isKafka) {
      addWarning(
          table.getLineNumber(),
          "unlike in Flink, these JSON messages are rejected and listed: an array, and an object"
              + " with an invalid value, an object in a STRING, or keys that differ only by case");
    }
    if (isKafka && table.getColumns().stream().anyMatch(ScriptColumn::isDecimal)) {
      addWarning(
          table.getLineNumber(),
          "a value halfway between two of its DECIMAL column is rounded to the even one, and away"
              + " from zero in Flink");
    }
  }

  /** Checks the source, whose queries have no time zone if {@code usesUtc}. */
  void checkSource(ScriptTable table, DefinitionValue section, boolean usesUtc) {
    if (section
        .findChild("kafka")
        .filter(kafka -> kafka.findChild("start").isEmpty())
        .isPresent()) {
      addWarning(
          table.getLineNumber(),
          "without 'scan.startup.mode' the source starts at the earliest message, and Flink at the"
              + " offsets of its group");
    }
    if (usesUtc
        && usedQueries.stream()
            .flatMap(query -> query.tokens().stream())
            .anyMatch(token -> token.text().matches("(?i)DAYS?|EXTRACT|DATE_FORMAT"))) {
      addWarning(
          table.getLineNumber(),
          "without 'table.local-time-zone' days and time functions follow UTC, and Flink uses its"
              + " machine's zone");
    }
  }

  /** Checks a Kafka table that a query writes in {@code format}. */
  void checkSink(ScriptTable table, SinkFormat format) {
    if (format != SinkFormat.FINAL_ROWS) {
      addWarning(
          table.getLineNumber(),
          ("unlike in Flink, format=%s writes every version of a result, under its own message key"
                  + " and with ISO 8601 timestamps")
              .formatted(Settings.formatChoice(format)));
      return;
    }
    addWarning(
        table.getLineNumber(),
        "a new job writes a row once it is final, which is allowed_lateness later than in Flink,"
            + " and its message has a key and further fields");
    for (ScriptOption option : table.getOptions()) {
      if (option.value().equals("upsert-kafka") || option.key().equals("key.fields")) {
        addRefusal(
            option.lineNumber(),
            "a message's key is its window and group, and cannot be a PRIMARY KEY or 'key.fields';"
                + " use 'kafka' without them, or accept that key and every version of a row with"
                + " SET 'results.kafka.format' = 'rows'");
      } else if (option.key().endsWith("json.timestamp-format.standard")
          && !option.value().equalsIgnoreCase("SQL")) {
        addRefusal(
            option.lineNumber(),
            "timestamps are written in the standard 'SQL'; for other text, insert DATE_FORMAT into"
                + " a STRING column");
      }
    }
    for (ScriptColumn column : table.getColumns()) {
      if (column.isInstant()) {
        addRefusal(
            column.lineNumber(),
            "the column %s would be written as a local time; declare it as TIMESTAMP(3)"
                .formatted(column.name()));
      }
    }
  }

  private Optional<ScriptTokens.Token> findUse(ScriptColumn column) {
    return usedQueries.stream()
        .flatMap(query -> query.listValueTokens().stream())
        .filter(token -> token.getValue().equalsIgnoreCase(column.name()))
        .findFirst();
  }

  private void addWarning(int lineNumber, String text) {
    warnings.add("line %d: %s".formatted(lineNumber, text));
  }

  private void addRefusal(int lineNumber, String text) {
    refusals.add(new JobFileException(SqlErrorCode.NOT_SUPPORTED, lineNumber, text));
  }
}
