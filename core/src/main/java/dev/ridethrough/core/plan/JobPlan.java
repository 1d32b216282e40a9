package dev.ridethrough.core.plan;

import com.fasterxml.jackson.annotation.JsonIgnore;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A planned job. It is immutable, and is stored as JSON in the control topic.
 *
 * @param paneMillis the greatest common divisor of all window sizes and slides
 * @param lifetime null for a job that runs until it is deleted
 */
public record JobPlan(
    String name,
    SourcePlan source,
    List<DerivedColumn> derivedColumns,
    PartitionLayout layout,
    long paneMillis,
    List<AggregationPlan> aggregations,
    List<QueryPlan> queries,
    RecoveryPlan recovery,
    long resultRetentionMillis,
    @Nullable KafkaEndpoint resultSink,
    @Nullable JobLifetime lifetime) {

  @JsonIgnore
  public boolean isHidden() {
    return lifetime != null && lifetime.hidden();
  }

  public JobPlan withLayout(PartitionLayout newLayout) {
    return new JobPlan(
        name,
        source,
        derivedColumns,
        newLayout,
        paneMillis,
        aggregations,
        queries,
        recovery,
        resultRetentionMillis,
        resultSink,
        lifetime);
  }

  /** Returns the columns of a block: the source columns, then the derived columns. */
  public List<Column> listLogColumns() {
    return Stream.concat(
            source.columns().stream(), derivedColumns.stream().map(DerivedColumn::column))
        .toList();
  }

  /** Returns the latest end of any query's window at or before {@code timeMillis}, or 0. */
  public long getLastWindowEnd(long timeMillis) {
    long endMillis = 0;
    for (QueryPlan query : queries) {
      long slideMillis = query.window().slideMillis();
      endMillis = Math.max(endMillis, timeMillis / slideMillis * slideMillis);
    }
    return endMillis;
  }

  @JsonIgnore
  public long getLongestWindowMillis() {
    return queries.stream()
        .mapToLong(query -> query.window().sizeMillis())
        .max()
        .orElse(paneMillis);
  }

  /** Returns the start of the pane that contains {@code timeMillis}. */
  public long getPaneStart(long timeMillis) {
    return Math.floorDiv(timeMillis, paneMillis) * paneMillis;
  }
}
