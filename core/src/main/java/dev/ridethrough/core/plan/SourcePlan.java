package dev.ridethrough.core.plan;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The input of a job.
 *
 * @param maxLogBytes the size of one replica of the input log at which ingest answers 429
 * @param lateness null if no version of the job has accepted a record of a closed window
 * @param mode null if the first records decide it
 * @param optionalColumns the columns that a record may lack although it has undeclared keys. A
 *     parser takes them from the record's {@link InputEpoch}.
 * @param allowsNullKey whether the planner has chosen the partition key, which may then be NULL
 */
public record SourcePlan(
    String name,
    List<Column> columns,
    int partitionKeyIndex,
    int eventTimeIndex,
    long watermarkDelayMillis,
    long producerTimeoutMillis,
    long maxLogBytes,
    TextFormat textFormat,
    @Nullable KafkaEndpoint kafka,
    @Nullable LatenessPlan lateness,
    @Nullable SourceMode mode,
    List<String> optionalColumns,
    Boolean allowsNullKey) {
  /** A plan before format version 4 has no optionalColumns or allowsNullKey. */
  public SourcePlan {
    optionalColumns = Objects.requireNonNullElse(optionalColumns, List.of());
    allowsNullKey = Objects.requireNonNullElse(allowsNullKey, false);
  }

  /** Creates a source without allowed lateness. */
  public SourcePlan(
      String name,
      List<Column> columns,
      int partitionKeyIndex,
      int eventTimeIndex,
      long watermarkDelayMillis,
      long producerTimeoutMillis,
      long maxLogBytes,
      TextFormat textFormat,
      @Nullable KafkaEndpoint kafka) {
    this(
        name,
        columns,
        partitionKeyIndex,
        eventTimeIndex,
        watermarkDelayMillis,
        producerTimeoutMillis,
        maxLogBytes,
        textFormat,
        kafka,
        null,
        null,
        List.of(),
        false);
  }

  public boolean allowsLateness() {
    return lateness != null;
  }

  public SourcePlan withPartitionKey(int keyIndex) {
    return new SourcePlan(
        name,
        columns,
        keyIndex,
        eventTimeIndex,
        watermarkDelayMillis,
        producerTimeoutMillis,
        maxLogBytes,
        textFormat,
        kafka,
        lateness,
        mode,
        optionalColumns,
        allowsNullKey);
  }

  public SourcePlan withKafka(@Nullable KafkaEndpoint endpoint) {
    return new SourcePlan(
        name,
        columns,
        partitionKeyIndex,
        eventTimeIndex,
        watermarkDelayMillis,
        producerTimeoutMillis,
        maxLogBytes,
        textFormat,
        endpoint,
        lateness,
        mode,
        optionalColumns,
        allowsNullKey);
  }

  public SourcePlan withLateness(@Nullable LatenessPlan newLateness) {
    return new SourcePlan(
        name,
        columns,
        partitionKeyIndex,
        eventTimeIndex,
        watermarkDelayMillis,
        producerTimeoutMillis,
        maxLogBytes,
        textFormat,
        kafka,
        newLateness,
        mode,
        optionalColumns,
        allowsNullKey);
  }

  /** Returns this source with those settings of {@code updated} that an update may change. */
  public SourcePlan withUpdatableSettings(SourcePlan updated) {
    return new SourcePlan(
        name,
        columns,
        partitionKeyIndex,
        eventTimeIndex,
        updated.watermarkDelayMillis,
        updated.producerTimeoutMillis,
        updated.maxLogBytes,
        textFormat.withUpdatableSettings(updated.textFormat),
        kafka == null || updated.kafka == null ? kafka : kafka.withUpdatableSettings(updated.kafka),
        updated.lateness,
        mode,
        updated.optionalColumns,
        allowsNullKey);
  }

  /** Returns this source with only its first {@code columnCount} columns. */
  public SourcePlan selectColumns(int columnCount) {
    List<Column> selected = columns.subList(0, columnCount);
    return new SourcePlan(
        name,
        selected,
        partitionKeyIndex,
        eventTimeIndex,
        watermarkDelayMillis,
        producerTimeoutMillis,
        maxLogBytes,
        textFormat.selectColumns(selected),
        kafka,
        lateness,
        mode,
        selected.stream().map(Column::name).filter(optionalColumns::contains).toList(),
        allowsNullKey);
  }

  /** Returns the path of a setting in the job file. A table's rows are parsed as a source too. */
  public String formatSetting(String key) {
    return (eventTimeIndex == TablePlan.NO_EVENT_TIME ? "tables." + name : "source") + "." + key;
  }
}
