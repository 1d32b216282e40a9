package dev.ridethrough.runtime.api.view;

import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.plan.Column;
import dev.ridethrough.core.plan.ErrorBudget;
import dev.ridethrough.core.plan.PlanNode;
import dev.ridethrough.core.plan.QueryPlan;
import dev.ridethrough.core.plan.ResultSchema;
import dev.ridethrough.core.plan.WindowEnds;
import dev.ridethrough.core.plan.WindowSpec;
import dev.ridethrough.core.result.ResultStatus;
import dev.ridethrough.core.time.TimeRanges;
import dev.ridethrough.core.time.ZoneSnapshot;
import dev.ridethrough.gateway.batch.LatePanes;
import dev.ridethrough.gateway.serving.QueryHandle;
import dev.ridethrough.gateway.serving.ResultService.QuerySummary;
import dev.ridethrough.gateway.serving.ResultVersion;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The shape of one query's results, and how many there are.
 *
 * @param rankingLimit the N of a top-N query; null for other queries
 * @param valueColumns the names of the row columns that depend on an aggregate
 * @param outdatedWindowCount the windows that are waiting for a revision
 * @param newestLateWindow the first window that contains the newest late record
 */
public record QueryView(
    String name,
    String id,
    String windowKind,
    long windowSizeMillis,
    long windowSlideMillis,
    long windowOffsetMillis,
    @Nullable String timeZone,
    ErrorBudget errorBudget,
    List<ColumnView> keyColumns,
    List<ColumnView> rowColumns,
    List<String> valueColumns,
    @Nullable Integer rankingLimit,
    int windowCount,
    int inexactWindowCount,
    long outdatedWindowCount,
    List<Window> oldestInexactWindows,
    @Nullable Latest latest,
    LatePanes.@Nullable Window newestLateWindow) {

  record ColumnView(String name, String type) {}

  record Window(Instant windowStart, Instant windowEnd) {
    static Window fromEnd(WindowSpec window, long endMillis) {
      return new Window(
          Instant.ofEpochMilli(window.getStart(endMillis)), Instant.ofEpochMilli(endMillis));
    }
  }

  /** The newest window. {@code publishedAt} is when its current version was appended to the log. */
  public record Latest(
      Instant windowEnd, Instant nextWindowEnd, ResultStatus status, Instant publishedAt) {}

  static List<QueryView> describeQueries(
      JobState job,
      List<Integer> queryIndexes,
      List<QuerySummary> summaries,
      @Nullable LatePanes latePanes) {
    return queryIndexes.stream()
        .filter(index -> index < summaries.size())
        .map(
            index ->
                describeQuery(
                    new QueryHandle(job.getId(), job.getPlan(), index),
                    summaries.get(index),
                    job.getRevisions().findUnrevisedEnds(index),
                    latePanes))
        .toList();
  }

  static List<ColumnView> describeColumns(List<Column> columns) {
    return columns.stream()
        .map(column -> new ColumnView(column.name(), column.type().toString()))
        .toList();
  }

  private static QueryView describeQuery(
      QueryHandle handle,
      QuerySummary summary,
      TimeRanges outdatedEnds,
      @Nullable LatePanes latePanes) {
    QueryPlan query = handle.getQuery();
    ResultSchema schema = query.resultSchema();
    ResultVersion latest = summary.latest();
    WindowSpec window = query.window();
    ZoneSnapshot timeZone = window.getTimeZone();
    return new QueryView(
        query.name(),
        handle.formatId(),
        window.formatKind(),
        window.sizeMillis(),
        window.slideMillis(),
        window.getOffsetMillis(),
        timeZone == null ? null : timeZone.id(),
        query.errorBudget(),
        describeColumns(schema.keyColumns()),
        describeColumns(schema.rowColumns()),
        query.listAggregatedRowColumns().stream()
            .map(index -> schema.rowColumns().get(index).name())
            .toList(),
        query.findRanking().map(PlanNode.TopN::limit).orElse(null),
        summary.windowCount(),
        summary.inexactWindowCount(),
        WindowEnds.countWindows(window, outdatedEnds),
        summary.oldestInexactEndsMillis().stream()
            .map(endMillis -> Window.fromEnd(handle.findWindow(endMillis), endMillis))
            .toList(),
        latest == null
            ? null
            : new Latest(
                Instant.ofEpochMilli(latest.windowEndMillis()),
                Instant.ofEpochMilli(
                    handle
                        .findWindow(latest.windowEndMillis() + 1)
                        .getFirstEnd(latest.windowEndMillis())),
                latest.status(),
                Instant.ofEpochMilli(latest.publishedAtMillis())),
        latePanes == null ? null : handle.findNewestLateWindow(latePanes));
  }
}
