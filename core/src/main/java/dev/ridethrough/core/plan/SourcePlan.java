package dev.ridethrough.core.plan;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The input of a job.
 *
 * @param maxLogBytes the size of one replica of the input log at which ingest answers 429
 * @param lateness null if a record is rejected once any of its windows has closed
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
    @Nullable LatenessPlan lateness) {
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
        null);
  }

  public boolean allowsLateness() {
    return lateness != null;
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
        lateness);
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
        lateness);
  }
}
