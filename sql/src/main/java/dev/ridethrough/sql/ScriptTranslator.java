package dev.ridethrough.sql;

import dev.ridethrough.core.plan.ColumnType;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.SinkFormat;
import dev.ridethrough.core.plan.TablePlan;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Translates a {@link SqlScript} to the keys of a job file. docs/flink.md describes the rules. */
final class ScriptTranslator {
  private static final String TIME_ZONE_KEY = "table.local-time-zone";
  private static final Pattern FLINK_KEY =
      Pattern.compile(
          "(execution|table|parallelism|pipeline|state|restart-strategy|sql-client|sql-gateway"
              + "|taskmanager|jobmanager|python|metrics|env|cluster|rest|yarn|kubernetes)\\b.*");

  private final SqlScript script;
  private final List<String> warnings = new ArrayList<>();
  private final ScriptValue root = ScriptValue.createRoot();
  private final Map<String, String> timeAliases = new HashMap<>();

  /** The sections whose names may contain dots, by their path with a final dot. */
  private final Map<String, ScriptValue> namedSections = new HashMap<>();

  /** The queries and the views that they read. */
  private final List<ScriptQuery> usedQueries;

  private final List<ScriptTable> sinkTables = new ArrayList<>();
  private final ScriptCheck check;

  private ScriptTranslator(SqlScript script) {
    this.script = script;
    usedQueries =
        script.queries().stream()
            .flatMap(query -> Stream.concat(Stream.of(query), script.listReadViews(query).stream()))
            .distinct()
            .toList();
    check = new ScriptCheck(usedQueries, warnings);
  }

  /** {@code running} is null for a submission. */
  static JobDefinition translateScript(String text, @Nullable JobPlan running) {
    SqlScript script = SqlScript.parseScript(text);
    if (script.queries().isEmpty() || script.queries().size() > Limits.MAX_QUERY_COUNT) {
      throw new JobFileException(
          SqlErrorCode.INVALID_SETTING,
          1,
          "a script has 1 to %d INSERT INTO or CREATE MATERIALIZED VIEW statements, not %d"
              .formatted(Limits.MAX_QUERY_COUNT, script.queries().size()));
    }
    ScriptTranslator translator = new ScriptTranslator(script);
    translator.putSections(running == null ? List.of() : running.tables());
    translator.putSinkFormat(running);
    translator.check.checkHints(text);
    return new JobDefinition(
        text, translator.root, List.copyOf(translator.warnings), translator.check.listRefusals());
  }

  private void putSections(List<TablePlan> runningTables) {
    ScriptTable sourceTable = findSource();
    ScriptValue source = root.openSection("source", sourceTable.getLineNumber());
    boolean isInstant = putSource(source, sourceTable);
    Map<ScriptTable, ScriptValue> tableSections = new LinkedHashMap<>();
    script.tables().values().stream()
        .filter(table -> !table.equals(sourceTable) && isTable(table, runningTables))
        .forEach(table -> tableSections.put(table, putTable(table)));
    List<ScriptValue> queries = script.queries().stream().map(this::putQuery).toList();
    script.queries().forEach(this::putSink);
    ScriptOption zone = null;
    for (ScriptOption setting : script.settings()) {
      if (!setting.key().equals(TIME_ZONE_KEY)) {
        putSetting(setting);
      } else if (zone == null) {
        zone = setting;
      } else {
        throw setting.createError("set it once, or set 'queries.NAME.time_zone'");
      }
    }
    applyTimeZone(isInstant ? queries : List.of(), zone);
    DefinitionValue queryZone =
        zone == null || !isInstant ? null : queries.getFirst().getChild("time_zone");
    putKafkaDefaults(sourceTable, source, null);
    check.checkInput(sourceTable, source, queryZone);
    check.checkSource(
        sourceTable,
        source,
        isInstant && queries.stream().anyMatch(query -> query.findChild("time_zone").isEmpty()));
    tableSections.forEach(
        (table, section) -> {
          int runningIndex = TablePlan.findIndex(runningTables, table.getName());
          putKafkaDefaults(
              table, section, runningIndex < 0 ? null : runningTables.get(runningIndex));
          check.checkInput(table, section, queryZone);
        });
  }

  /** Flink aligns the windows of an instant to the zone, and those of a TIMESTAMP to its text. */
  private void applyTimeZone(List<ScriptValue> queries, @Nullable ScriptOption zone) {
    if (zone != null && queries.isEmpty()) {
      warnings.add(zone.formatIgnoredWarning() + ", because the event time is no TIMESTAMP_LTZ");
    } else if (zone != null) {
      queries.forEach(query -> query.putDefault("time_zone", zone.value(), zone.lineNumber()));
    }
  }

  /**
   * Flink's formats write a TIMESTAMP without an offset, read an absent field as NULL, and round a
   * DECIMAL. A {@code running} table cannot change, so it gets only the defaults that it has.
   */
  private void putKafkaDefaults(
      ScriptTable table, ScriptValue section, @Nullable TablePlan running) {
    if (!new ScriptConnector(table, warnings).isKafka(false)) {
      return;
    }
    int lineNumber = table.getLineNumber();
    List<String> requiredNames =
        Stream.of("event_time", "partition_key", "primary_key", "valid_from")
            .flatMap(key -> section.findChild(key).stream())
            .map(name -> ScriptTokens.normalizeName(name.readText()))
            .toList();
    List<ScriptColumn> columns =
        table.getColumns().stream().filter(column -> column.type() != null).toList();
    if (running == null || running.textFormat().timeZone() != null) {
      section.putDefault("time_zone", "UTC", lineNumber);
    }
    if (running == null || !running.optionalColumns().isEmpty()) {
      section.putDefaultList(
          "optional_columns",
          columns.stream()
              .map(ScriptColumn::name)
              .filter(name -> !requiredNames.contains(ScriptTokens.normalizeName(name)))
              .toList(),
          lineNumber);
    }
    if (running == null || !running.textFormat().roundedColumns().isEmpty()) {
      section.putDefaultList(
          "rounded_columns",
          columns.stream().filter(ScriptColumn::isDecimal).map(ScriptColumn::name).toList(),
          lineNumber);
    }
  }

  /**
   * A declared table keeps its rows while no query joins it. A new one with a connector may be an
   * unused target, so it waits for its first join.
   */
  private boolean isTable(ScriptTable table, List<TablePlan> runningTables) {
    boolean isRunning = TablePlan.findIndex(runningTables, table.getName()) >= 0;
    if (isRunning && isTarget(table)) {
      throw table.createError("the running job stores its rows, so a query cannot insert into it");
    }
    return isRunning
        || isUsed(table, "JOIN|,|FROM")
        || (!isTarget(table)
            && table.getPrimaryKey().size() == 1
            && table.findOption("connector").isEmpty());
  }

  private boolean isTarget(ScriptTable table) {
    return script.queries().stream().anyMatch(query -> query.name().equals(table.getName()));
  }

  private boolean isUsed(ScriptTable table, String keywordPattern) {
    return !isTarget(table)
        && usedQueries.stream()
            .anyMatch(query -> query.followsKeyword(table.getName(), keywordPattern));
  }

  private ScriptTable findSource() {
    List<ScriptTable> streams =
        script.tables().values().stream()
            .filter(table -> table.findWatermark().isPresent())
            .filter(table -> isUsed(table, "FROM|TABLE|JOIN"))
            .toList();
    List<ScriptTable> sources =
        streams.size() == 1
            ? streams
            : streams.stream()
                .filter(table -> table.getPrimaryKey().isEmpty() || isUsed(table, "TABLE"))
                .toList();
    if (sources.isEmpty()) {
      throw new JobFileException(
          SqlErrorCode.TABLE_NOT_FOUND,
          script.queries().getFirst().lineNumber(),
          "no query reads a table with a watermark; add WATERMARK FOR ts AS ts - INTERVAL '1'"
              + " SECOND to the CREATE TABLE of the stream");
    }
    if (sources.size() > 1) {
      throw sources
          .get(1)
          .createError(
              "several streams in one job are not supported; %s is already the source"
                  .formatted(sources.getFirst().getName()));
    }
    return sources.getFirst();
  }

  /** Returns whether the event time is a TIMESTAMP_LTZ. */
  private boolean putSource(ScriptValue source, ScriptTable table) {
    ScriptTable.Watermark watermark = table.findWatermark().orElseThrow();
    ScriptColumn timeColumn = table.getColumn(watermark.columnName());
    ScriptColumn.TimeConversion conversion = timeColumn.findTimeConversion().orElse(null);
    if (conversion == null && timeColumn.type() == null) {
      throw table.createError(
          ("the event time %s must be a TIMESTAMP field of the record, or TO_TIMESTAMP_LTZ or"
                  + " TO_TIMESTAMP of one; metadata and other expressions are not supported")
              .formatted(timeColumn.name()));
    }
    ScriptOption connector = table.findOption("connector").orElse(null);
    if (connector != null && connector.value().equals("upsert-kafka")) {
      throw connector.createError("every message of a source is a new record, so use 'kafka'");
    }
    String storedName =
        conversion == null ? timeColumn.name() : table.getColumn(conversion.columnName()).name();
    source.putText("name", table.getName(), table.getLineNumber());
    source.putText("event_time", storedName, watermark.lineNumber());
    source.putText("watermark_delay", watermark.delay(), watermark.lineNumber());
    if (conversion != null) {
      timeAliases.put(ScriptTokens.normalizeName(timeColumn.name()), storedName);
      if (conversion.format() instanceof String format) {
        source.putText("timestamp_format", format, timeColumn.lineNumber());
        check.checkTimePattern(timeColumn, format);
      }
    }
    putColumns(source, table, conversion == null ? "" : storedName);
    new ScriptConnector(table, warnings).putOptions(source);
    // A TIMESTAMP that is computed from an instant is that instant's local time.
    return table.getColumn(storedName).isInstant()
        || (conversion != null && conversion.isInstant());
  }

  private void putColumns(ScriptValue section, ScriptTable table, String convertedName) {
    ScriptValue columns = section.openSection("columns", table.getLineNumber());
    for (ScriptColumn column : table.getColumns()) {
      String type = column.name().equals(convertedName) ? "TIMESTAMP" : column.type();
      if (type != null) {
        columns.putText(column.name(), type, column.lineNumber());
      } else if (!timeAliases.containsKey(ScriptTokens.normalizeName(column.name()))) {
        warnings.add(
            ("line %d: no query can read the column %s, because it is computed, is metadata or has"
                    + " an unsupported type")
                .formatted(column.lineNumber(), column.name()));
      }
    }
  }

  private ScriptValue putTable(ScriptTable table) {
    if (table.getPrimaryKey().size() != 1) {
      throw table.createError(
          "a table that a query joins needs a PRIMARY KEY of one column, and a stream a WATERMARK");
    }
    int lineNumber = table.getLineNumber();
    ScriptValue section = openNamedSection("tables", table.getName(), lineNumber);
    putColumns(section, table, "");
    section.putText("primary_key", table.getPrimaryKey().getFirst(), lineNumber);
    table
        .findWatermark()
        .ifPresent(
            watermark ->
                section.putText("valid_from", watermark.columnName(), watermark.lineNumber()));
    new ScriptConnector(table, warnings).putOptions(section);
    return section;
  }

  private ScriptValue putQuery(ScriptQuery query) {
    ScriptValue section = openNamedSection("queries", query.name(), query.lineNumber());
    DefinitionValue.SqlText sql = query.formatSql(script.listReadViews(query), timeAliases);
    Map<String, ColumnType> resultTypes = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    if (script.tables().get(ScriptTokens.normalizeName(query.name()))
        instanceof ScriptTable target) {
      target
          .getColumns()
          .forEach(
              column ->
                  column
                      .findFixedPointType()
                      .ifPresent(type -> resultTypes.put(column.name(), type)));
    }
    section.putSql("sql", sql, resultTypes);
    return section;
  }

  private void putSink(ScriptQuery query) {
    ScriptTable table = script.tables().get(ScriptTokens.normalizeName(query.name()));
    if (table != null && new ScriptConnector(table, warnings).isKafka(true)) {
      sinkTables.add(table);
      new ScriptConnector(table, warnings).putSinkOptions(openSink(table), query.name());
    }
  }

  /** A {@code running} job that writes every version of its rows keeps that format. */
  private void putSinkFormat(@Nullable JobPlan running) {
    SinkFormat format =
        running != null && running.hasRowSink() ? SinkFormat.ROWS : SinkFormat.FINAL_ROWS;
    for (ScriptTable table : sinkTables) {
      ScriptValue sink = openSink(table);
      sink.putDefault("format", Settings.formatChoice(format), table.getLineNumber());
      check.checkSink(table, SinkSection.readFormat(sink));
    }
  }

  private ScriptValue openSink(ScriptTable table) {
    int lineNumber = table.getLineNumber();
    return root.openSection("results", lineNumber).openSection("kafka", lineNumber);
  }

  private ScriptValue openNamedSection(String parentKey, String name, int lineNumber) {
    ScriptValue section = root.openSection(parentKey, lineNumber).openSection(name, lineNumber);
    namedSections.put(parentKey + "." + name + ".", section);
    return section;
  }

  private void putSetting(ScriptOption setting) {
    String key = setting.key().equals("pipeline.name") ? "name" : setting.key();
    if (FLINK_KEY.matcher(key).matches()) {
      warnings.add(setting.formatIgnoredWarning());
      return;
    }
    String prefix =
        namedSections.keySet().stream()
            .filter(key::startsWith)
            .reduce("", (first, second) -> first.length() > second.length() ? first : second);
    String topicsPrefix = "results.kafka.topics.";
    if (key.startsWith(topicsPrefix)) {
      int lineNumber = setting.lineNumber();
      root.openSection("results", lineNumber)
          .openSection("kafka", lineNumber)
          .openSection("topics", lineNumber)
          .putText(key.substring(topicsPrefix.length()), setting.value(), lineNumber);
      return;
    }
    namedSections
        .getOrDefault(prefix, root)
        .putPath(key.substring(prefix.length()), setting.value(), setting.lineNumber());
  }
}
