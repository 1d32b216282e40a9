package dev.ridethrough.sql;

import dev.ridethrough.core.plan.Column;
import dev.ridethrough.core.plan.ColumnType;
import dev.ridethrough.core.plan.DerivedColumn;
import dev.ridethrough.core.plan.Expression;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.KafkaEndpoint;
import dev.ridethrough.core.plan.Lookup;
import dev.ridethrough.core.plan.QueryPlan;
import dev.ridethrough.core.plan.SourcePlan;
import dev.ridethrough.core.plan.TablePlan;
import dev.ridethrough.core.plan.TextFormat;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;

/** Reads the {@code tables} section of the job file. */
final class TableSection {
  private static final int MAX_TABLE_COUNT = 32;

  private TableSection() {}

  /**
   * Returns {@code runningTables}, of which those that the file lacks are removed, and then the new
   * ones. {@link #chooseDistribution} must follow.
   */
  static List<TablePlan> readTables(
      DefinitionValue root, SourcePlan source, List<TablePlan> runningTables) {
    Map<String, DefinitionValue> entries =
        root.findChild("tables").map(DefinitionValue::readEntries).orElse(Map.of());
    if (entries.size() > MAX_TABLE_COUNT) {
      throw root.getChild("tables")
          .createError(
              "%d tables exceed the limit of %d".formatted(entries.size(), MAX_TABLE_COUNT));
    }
    List<TablePlan> tables = new ArrayList<>();
    runningTables.forEach(table -> tables.add(table.withState(table.partitioned(), true)));
    entries.forEach(
        (name, value) -> {
          if (name.equalsIgnoreCase(source.name()) || TablePlan.findIndex(tables, name) >= 0) {
            throw value.createError("the source or another table has this name");
          }
          TablePlan table = readTable(Settings.checkName(name, value), value);
          int index = TablePlan.findIndex(runningTables, name);
          if (index < 0) {
            tables.add(table);
          } else if (runningTables
              .get(index)
              .withUpdatableSettings(table)
              .withState(false, false)
              .equals(table)) {
            tables.set(index, runningTables.get(index).withUpdatableSettings(table));
          } else {
            throw value.createError(
                "an update cannot change a table; add one with another name, load it, and then"
                    + " remove this one");
          }
        });
    return List.copyOf(tables);
  }

  /**
   * Partitions each table from {@code runningCount} on that {@code plan} joins only on the
   * partition key. If it is not joined yet, the name of its primary key decides.
   */
  static List<TablePlan> chooseDistribution(DefinitionValue root, JobPlan plan, int runningCount) {
    SourcePlan source = plan.source();
    Column partitionKey = source.columns().get(source.partitionKeyIndex());
    Expression keyReference =
        new Expression.ColumnReference(source.partitionKeyIndex(), partitionKey.type());
    BitSet joinedTables = new BitSet();
    BitSet copiedTables = new BitSet();
    plan.derivedColumns().stream()
        .map(DerivedColumn::expression)
        .flatMap(Lookup::streamLookups)
        .forEach(
            lookup ->
                (lookup.key().equals(keyReference) ? joinedTables : copiedTables)
                    .set(lookup.tableIndex()));
    plan.queries().stream()
        .flatMap(QueryPlan::streamExpressions)
        .flatMap(Lookup::streamLookups)
        .forEach(lookup -> copiedTables.set(lookup.tableIndex()));
    List<TablePlan> tables = new ArrayList<>();
    for (TablePlan table : plan.tables()) {
      int index = tables.size();
      if (table.partitioned() && copiedTables.get(index)) {
        throw root.getChild("tables")
            .getChild(table.name())
            .createError(
                ("the running job has partitioned this table, so a query can join it only on %s,"
                        + " and before an aggregation; add a table with another name")
                    .formatted(partitionKey.name()));
      }
      boolean hasPartitionKey =
          table.getKeyColumn().name().equalsIgnoreCase(partitionKey.name())
              && haveEqualEncoding(table.getKeyColumn().type(), partitionKey.type());
      tables.add(
          index < runningCount
              ? table
              : table.withState(
                  !copiedTables.get(index) && (joinedTables.get(index) || hasPartitionKey), false));
    }
    return List.copyOf(tables);
  }

  /** Returns whether equal values of the two types are stored, and so hashed, alike. */
  static boolean haveEqualEncoding(ColumnType left, ColumnType right) {
    return left.scale() == right.scale()
        && (left.kind() == right.kind() || (isFixedPoint(left) && isFixedPoint(right)));
  }

  private static boolean isFixedPoint(ColumnType type) {
    return type.holdsNumbers() && type.kind() != ColumnType.Kind.DOUBLE;
  }

  private static TablePlan readTable(String name, DefinitionValue table) {
    table.checkKeys(
        "columns",
        "primary_key",
        "valid_from",
        "kafka",
        "csv_separator",
        "csv_decimal_separator",
        "csv_null_values",
        "csv_currency_symbol",
        "csv_row_names",
        "json_records_key",
        "rounded_columns",
        "optional_columns",
        "timestamp_format",
        "time_zone");
    List<Column> columns = SourceSection.readColumns(table.getChild("columns"));
    int keyIndex = SourceSection.readColumnIndex(table.getChild("primary_key"), columns);
    Integer validFromIndex =
        table
            .findChild("valid_from")
            .map(value -> SourceSection.readColumnIndex(value, columns))
            .orElse(null);
    if (validFromIndex != null
        && (validFromIndex == keyIndex
            || columns.get(validFromIndex).type().kind() != ColumnType.Kind.TIMESTAMP)) {
      throw table
          .getChild("valid_from")
          .createError("it must name a TIMESTAMP column other than the primary key");
    }
    TextFormat format = TextFormatSection.readTextFormat(table, columns);
    table
        .findChild("timestamp_format")
        .ifPresent(value -> TextFormatSection.checkPattern(value, format));
    List<String> optionalColumns =
        table
            .findChild("optional_columns")
            .map(DefinitionValue::readElements)
            .orElse(List.of())
            .stream()
            .map(element -> SourceSection.readColumnIndex(element, columns))
            .filter(index -> index != keyIndex)
            .sorted()
            .map(index -> columns.get(index).name())
            .toList();
    KafkaEndpoint kafka =
        table
            .findChild("kafka")
            .map(
                value ->
                    Settings.readKafkaKeys(
                        value.checkKeys(
                            "topic",
                            "bootstrap_servers",
                            "schema_registry",
                            "subject",
                            "unknown_schema",
                            "compacted",
                            "skip_invalid")))
            .orElse(null);
    return new TablePlan(
        name, columns, keyIndex, validFromIndex, false, kafka, format, optionalColumns, false);
  }
}
