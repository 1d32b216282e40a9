package dev.ridethrough.core.plan;

import com.fasterxml.jackson.annotation.JsonIgnore;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A planned job. It is immutable, and is stored as JSON in the control topic.
 *
 * @param paneMillis the greatest common divisor of all slides. With window offsets or time zones it
 *     is only an estimate of a pane's length; see {@link PaneLayout}.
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
      endMillis = Math.max(endMillis, query.window().getSliceStart(timeMillis));
    }
    return endMillis;
  }

  @JsonIgnore
  public long getLongestWindowMillis() {
    return findLongestWindow().sizeMillis();
  }

  public WindowSpec findLongestWindow() {
    return queries.stream()
        .map(QueryPlan::window)
        .max(Comparator.comparingLong(WindowSpec::sizeMillis))
        .orElseGet(() -> new WindowSpec(paneMillis, paneMillis));
  }

  public PaneLayout createPaneLayout() {
    return PaneLayout.fromQueries(paneMillis, queries);
  }

  /**
   * Returns the start of the pane that contains {@code timeMillis}. A loop should keep a layout.
   */
  public long getPaneStart(long timeMillis) {
    return createPaneLayout().getPaneStart(timeMillis);
  }
}
