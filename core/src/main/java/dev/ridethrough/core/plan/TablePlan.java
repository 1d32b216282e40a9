package dev.ridethrough.core.plan;

import com.fasterxml.jackson.annotation.JsonIgnore;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A table of versioned rows, which queries read with {@link Expression.Operator#LOOKUP}.
 *
 * @param validFromIndex the TIMESTAMP column from which a row applies, if there is one
 * @param partitioned whether every join is on the source's partition key, so that each partition
 *     holds only its own rows. Otherwise every worker has a copy.
 * @param kafka the topic with the table's changes, if there is one
 * @param optionalColumns as {@link SourcePlan#optionalColumns}
 * @param removed whether an update has removed it. It stays in the plan, so no index changes.
 */
public record TablePlan(
    String name,
    List<Column> columns,
    int primaryKeyIndex,
    @Nullable Integer validFromIndex,
    boolean partitioned,
    @Nullable KafkaEndpoint kafka,
    TextFormat textFormat,
    List<String> optionalColumns,
    boolean removed) {

  /** The {@link SourcePlan#eventTimeIndex} of rows without one. It equals no column's index. */
  public static final int NO_EVENT_TIME = Integer.MIN_VALUE;

  /** The most keys of a table that is copied to every worker. */
  public static final long MAX_COPIED_KEY_COUNT = 1_000_000;

  public static final long MAX_PARTITIONED_KEY_COUNT = 100_000_000;

  /** Returns the index of the table that has {@code name} and is not removed, or -1. */
  public static int findIndex(List<TablePlan> tables, String name) {
    return IntStream.range(0, tables.size())
        .filter(
            index -> !tables.get(index).removed && tables.get(index).name.equalsIgnoreCase(name))
        .findFirst()
        .orElse(-1);
  }

  /** Returns the names of the tables that are not removed. */
  public static List<String> listNames(List<TablePlan> tables) {
    return tables.stream().filter(table -> !table.removed).map(TablePlan::name).toList();
  }

  @JsonIgnore
  public Column getKeyColumn() {
    return columns.get(primaryKeyIndex);
  }

  @JsonIgnore
  public long getMaxKeyCount() {
    return partitioned ? MAX_PARTITIONED_KEY_COUNT : MAX_COPIED_KEY_COUNT;
  }

  public TablePlan withState(boolean isPartitioned, boolean isRemoved) {
    return new TablePlan(
        name,
        columns,
        primaryKeyIndex,
        validFromIndex,
        isPartitioned,
        kafka,
        textFormat,
        optionalColumns,
        isRemoved);
  }

  /** Returns this table with those settings of {@code updated} that an update may change. */
  public TablePlan withUpdatableSettings(TablePlan updated) {
    return new TablePlan(
        name,
        columns,
        primaryKeyIndex,
        validFromIndex,
        partitioned,
        kafka == null || updated.kafka == null ? kafka : kafka.withUpdatableSettings(updated.kafka),
        textFormat,
        optionalColumns,
        removed);
  }

  /**
   * Returns a source that serves only to parse the values of Kafka messages. They may lack the
   * primary key, and {@code extraColumns}, which follow the table's.
   */
  public SourcePlan createMessageSource(List<Column> extraColumns) {
    Stream<String> addedNames =
        Stream.concat(Stream.of(getKeyColumn()), extraColumns.stream()).map(Column::name);
    return new SourcePlan(
        name,
        Stream.concat(columns.stream(), extraColumns.stream()).toList(),
        primaryKeyIndex,
        NO_EVENT_TIME,
        0,
        0,
        0,
        textFormat,
        kafka,
        null,
        null,
        Stream.concat(optionalColumns.stream(), addedNames).toList(),
        true);
  }

  /** Returns a source that serves only to parse the valid_from of a Kafka message's value. */
  public SourcePlan createVersionSource() {
    return createParserSource(
        List.of(columns.get(Objects.requireNonNull(validFromIndex))), 0, true);
  }

  /** Returns a source that serves only to parse rows or, if {@code isKeyOnly}, their keys. */
  public SourcePlan createParserSource(boolean isKeyOnly) {
    return isKeyOnly
        ? createParserSource(List.of(getKeyColumn()), 0, false)
        : createParserSource(columns, primaryKeyIndex, false);
  }

  private SourcePlan createParserSource(
      List<Column> parsedColumns, int keyIndex, boolean isOptional) {
    return new SourcePlan(
        name,
        parsedColumns,
        keyIndex,
        NO_EVENT_TIME,
        0,
        0,
        0,
        textFormat.selectColumns(parsedColumns),
        kafka,
        null,
        null,
        isOptional ? parsedColumns.stream().map(Column::name).toList() : optionalColumns,
        isOptional);
  }
}
