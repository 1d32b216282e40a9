package dev.ridethrough.core.plan;

import com.fasterxml.jackson.annotation.JsonIgnore;
import dev.ridethrough.core.time.TimeRanges;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One version of a planned job. It is immutable, and is stored as JSON in the control topic.
 *
 * @param paneMillis the greatest common divisor of all slides. With window offsets or time zones it
 *     is only an estimate of a pane's length; see {@link PaneLayout}.
 * @param lifetime null for a job that runs until it is deleted
 * @param queries includes those that updates have removed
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
    @Nullable JobLifetime lifetime,
    PlanHistory history,
    List<TablePlan> tables,
    SinkFormat sinkFormat) {
  /** Format version 1 has no history, and the versions before 4 have no tables or sinkFormat. */
  public JobPlan {
    tables = Objects.requireNonNullElse(tables, List.of());
    sinkFormat = Objects.requireNonNullElse(sinkFormat, SinkFormat.WINDOWS);
    history =
        Objects.requireNonNullElseGet(
            history,
            () ->
                PlanHistory.createInitial(
                    source,
                    derivedColumns.size(),
                    paneMillis,
                    queries.size(),
                    InputEpoch.RELEASED_PARSER_VERSION));
  }

  /** Creates the plan of a submission. */
  public JobPlan(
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
    this(
        name,
        source,
        derivedColumns,
        layout,
        paneMillis,
        aggregations,
        queries,
        recovery,
        resultRetentionMillis,
        resultSink,
        lifetime,
        PlanHistory.createInitial(
            source,
            derivedColumns.size(),
            paneMillis,
            queries.size(),
            InputEpoch.CURRENT_PARSER_VERSION),
        List.of(),
        SinkFormat.WINDOWS);
  }

  /** Returns the number of updates since the submission. */
  @JsonIgnore
  public int getVersion() {
    return history.updates().isEmpty() ? 0 : history.updates().getLast().version();
  }

  @JsonIgnore
  public boolean isHidden() {
    return lifetime != null && lifetime.hidden();
  }

  public JobPlan withSource(SourcePlan newSource) {
    return copyPlan(newSource, layout, history);
  }

  /** Returns a plan in which all blocks have {@code newLayout} too. */
  public JobPlan withLayout(PartitionLayout newLayout) {
    return copyPlan(
        source,
        newLayout,
        history.withEpochs(
            history.epochs().stream().map(epoch -> epoch.withLayout(null)).toList()));
  }

  /** Returns the plan with which the partitions of an earlier layout keep running. */
  public JobPlan selectLayout(PartitionLayout earlierLayout) {
    return copyPlan(source, earlierLayout, history);
  }

  /** Returns the layout by which the topics of tables and checkpoints stay divided. */
  public PartitionLayout findSubmittedLayout() {
    return history.epochs().getFirst().findLayout(this);
  }

  /** Returns the layout of the blocks in the pane of {@code timeMillis}. */
  public PartitionLayout findInputLayout(long timeMillis) {
    return findEpoch(timeMillis).findLayout(this);
  }

  /**
   * Returns the log partition with the rows of {@code partition} in the pane of {@code timeMillis}.
   */
  public int findLogPartition(int partition, long timeMillis) {
    PartitionLayout input = findInputLayout(timeMillis);
    return input.getLogPartition(input.mapPartition(layout, partition));
  }

  /** Returns the times at which {@link #findLogPartition} returns {@code logPartition}. */
  public TimeRanges findLogPartitionTimes(int partition, int logPartition) {
    TimeRanges times = TimeRanges.EMPTY;
    for (InputEpoch epoch : history.epochs()) {
      TimeRanges laterTimes = TimeRanges.of(epoch.fromMillis(), Long.MAX_VALUE);
      times =
          findLogPartition(partition, epoch.fromMillis()) == logPartition
              ? times.addRanges(laterTimes)
              : times.subtractRanges(laterTimes);
    }
    return times;
  }

  /** Returns a plan that serves only to parse the first {@code columnCount} source columns. */
  public JobPlan selectSourceColumns(int columnCount) {
    return copyPlan(source.selectColumns(columnCount), layout, history);
  }

  public boolean hasRowSink() {
    return resultSink != null && sinkFormat == SinkFormat.ROWS;
  }

  public JobPlan withTables(List<TablePlan> newTables) {
    return copyPlan(newTables, resultSink, sinkFormat);
  }

  public JobPlan withSink(@Nullable KafkaEndpoint newSink, SinkFormat newFormat) {
    return copyPlan(tables, newSink, newFormat);
  }

  private JobPlan copyPlan(
      List<TablePlan> newTables, @Nullable KafkaEndpoint newSink, SinkFormat newFormat) {
    return new JobPlan(
        name,
        source,
        derivedColumns,
        layout,
        paneMillis,
        aggregations,
        queries,
        recovery,
        resultRetentionMillis,
        newSink,
        lifetime,
        history,
        newTables,
        newFormat);
  }

  public JobPlan withHistory(PlanHistory newHistory) {
    return copyPlan(source, layout, newHistory);
  }

  /** Returns whether the ledger's decisions in {@code other} count the same rows as this plan's. */
  public boolean hasSameDecisions(JobPlan other) {
    return history.lifetimes().equals(other.history.lifetimes())
        && history.listResolvedEpochs(this).equals(other.history.listResolvedEpochs(other))
        && Objects.equals(source.lateness(), other.source.lateness());
  }

  /** Returns the number of source columns that the job was submitted with. */
  @JsonIgnore
  public int getSubmittedColumnCount() {
    return history.epochs().getFirst().sourceColumnCount();
  }

  public int countBatchColumns() {
    return source.columns().size() + derivedColumns.size();
  }

  /** Returns the columns of a parsed batch. */
  public List<Column> listBatchColumns() {
    return Stream.concat(
            source.columns().stream(), derivedColumns.stream().map(DerivedColumn::column))
        .toList();
  }

  /**
   * Returns the index of a log column in a parsed batch, which has all source columns and then the
   * derived columns. Their expressions refer to these indexes.
   */
  public int getBatchColumnIndex(int logColumnIndex) {
    int addedCount = source.columns().size() - getSubmittedColumnCount();
    return logColumnIndex < getSubmittedColumnCount()
        ? logColumnIndex
        : logColumnIndex + addedCount;
  }

  /**
   * Returns the columns of a block: the submitted source columns, then the derived columns. A query
   * reads a column that an update has added through a derived column, so that no index changes.
   */
  public List<Column> listLogColumns() {
    return Stream.concat(
            source.columns().stream().limit(getSubmittedColumnCount()),
            derivedColumns.stream().map(DerivedColumn::column))
        .toList();
  }

  /** Returns the latest end of any query's window at or before {@code timeMillis}, or 0. */
  public long getLastWindowEnd(long timeMillis) {
    return findLastEnd(timeMillis, QueryLifetime::findStopMillis);
  }

  /** The same without the stopped queries, whose closed windows need not become final. */
  public long getLastFinalEnd(long timeMillis) {
    return findLastEnd(
        timeMillis, query -> query.stoppedMillis() == null ? query.findInputEndMillis() : 0);
  }

  /**
   * Returns the latest time at or before {@code timeMillis} at which panes may close, or 0. If a
   * close need not make rows late, a stopped query's panes close too, for checkpoints.
   */
  public long getLastCloseTime(long timeMillis) {
    return hasSplitPanes()
        ? Math.max(
            findLastEnd(timeMillis, QueryLifetime::findInputEndMillis),
            PaneSplitting.findLastSplit(history.epochs(), timeMillis))
        : getLastWindowEnd(timeMillis);
  }

  private long findLastEnd(long timeMillis, ToLongFunction<QueryLifetime> limitMillis) {
    long endMillis = 0;
    for (int index = 0; index < queries.size(); index++) {
      QueryLifetime query = history.lifetimes().get(index);
      WindowSpec window = queries.get(index).window();
      long lastMillis = window.getSliceStart(Math.min(timeMillis, limitMillis.applyAsLong(query)));
      endMillis = lastMillis > query.afterEndMillis() ? Math.max(endMillis, lastMillis) : endMillis;
    }
    return endMillis;
  }

  /** Returns the time before which a close at {@code closeMillis} makes rows late. */
  public long findLateLimitMillis(long closeMillis) {
    return hasSplitPanes() ? getLastWindowEnd(closeMillis) : closeMillis;
  }

  /** See {@link PaneSplitting}. */
  public boolean hasSplitPanes() {
    for (InputEpoch epoch : history.epochs()) {
      if (epoch.splitPaneMillis() != null) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether a row may be stored after its pane has closed. */
  public boolean hasLateBlocks() {
    return source.allowsLateness() || hasSplitPanes();
  }

  /** Returns the time by which every published window that contains {@code timeMillis} ends. */
  public long findLastActiveEnd(long timeMillis) {
    long endMillis = timeMillis + 1;
    for (int index = 0; index < queries.size(); index++) {
      QueryLifetime query = history.lifetimes().get(index);
      long lastMillis =
          Math.min(queries.get(index).window().getLastEnd(timeMillis), query.lastEndMillis());
      if (getActiveEnds(index).containsTime(lastMillis)) {
        endMillis = Math.max(endMillis, lastMillis);
      }
    }
    return endMillis;
  }

  @JsonIgnore
  public long getLongestWindowMillis() {
    return findLongestWindow().sizeMillis();
  }

  public WindowSpec findLongestWindow() {
    return listCurrentQueryIndexes().stream()
        .map(index -> queries.get(index).window())
        .max(Comparator.comparingLong(WindowSpec::sizeMillis))
        .orElseGet(() -> new SlidingWindow(paneMillis, paneMillis));
  }

  /**
   * Returns {@link #paneMillis} as of an event time. It differs before and soon after an update.
   */
  public long estimatePaneMillis(long timeMillis) {
    InputEpoch epoch = findEpoch(timeMillis);
    return Objects.requireNonNullElse(epoch.splitPaneMillis(), epoch.paneMillis());
  }

  /** Returns the epoch of a row with that event time. */
  public InputEpoch findEpoch(long timeMillis) {
    int index = history.epochs().size() - 1;
    while (index > 0 && history.epochs().get(index).fromMillis() > timeMillis) {
      index--;
    }
    return history.epochs().get(index);
  }

  public PaneLayout createPaneLayout() {
    return createPaneLayout(true);
  }

  /** Returns the panes that the windows alone require; see {@link PaneSplitting}. */
  public PaneLayout createUnsplitPaneLayout() {
    return createPaneLayout(false);
  }

  private PaneLayout createPaneLayout(boolean isSplit) {
    PaneLayout panes = null;
    for (InputEpoch epoch : history.epochs()) {
      List<QueryPlan> epochQueries = epoch.queryIndexes().stream().map(queries::get).toList();
      List<WindowSpec> windows = PaneLayout.fromQueries(epoch.paneMillis(), epochQueries).windows();
      panes =
          new PaneLayout(
              isSplit ? PaneSplitting.addSplitWindow(windows, epoch) : windows,
              epoch.fromMillis(),
              panes);
    }
    return Objects.requireNonNull(panes);
  }

  /**
   * Returns the start of the pane that contains {@code timeMillis}. A loop should keep a layout.
   */
  public long getPaneStart(long timeMillis) {
    return createPaneLayout().getPaneStart(timeMillis);
  }

  /** Returns the queries that no update has removed. */
  public List<Integer> listCurrentQueryIndexes() {
    return IntStream.range(0, queries.size())
        .filter(index -> !history.lifetimes().get(index).isRemoved())
        .boxed()
        .toList();
  }

  public List<String> listCurrentQueryNames() {
    return listCurrentQueryIndexes().stream().map(index -> queries.get(index).name()).toList();
  }

  /** Returns the removed queries whose results are still readable. */
  public List<Integer> listRemovedQueryIndexes() {
    return IntStream.range(0, queries.size())
        .filter(index -> history.lifetimes().get(index).isRemoved())
        .filter(index -> findQueryIndex(queries.get(index).name()) == index)
        .boxed()
        .toList();
  }

  /** Returns the queries whose results have been deleted. */
  public List<Integer> listDiscardedQueryIndexes() {
    return IntStream.range(0, queries.size()).filter(this::isDiscarded).boxed().toList();
  }

  /** Returns false for a query that only a later version has. */
  public boolean isDiscarded(int queryIndex) {
    return queryIndex < queries.size() && history.lifetimes().get(queryIndex).isDiscarded();
  }

  /** Returns the query of that name, which may be removed but is not discarded, or -1. */
  public int findQueryIndex(String queryName) {
    int index = queries.stream().map(QueryPlan::name).toList().lastIndexOf(queryName);
    return index >= 0 && isDiscarded(index) ? -1 : index;
  }

  /**
   * Returns the queries that are served under the name of a query, oldest first. There are several
   * once an update has changed its SQL. They have equal result columns, and their windows follow
   * each other by start and by end.
   */
  public List<Integer> listDefinitionIndexes(int queryIndex) {
    String queryName = queries.get(queryIndex).name();
    return isDiscarded(queryIndex)
        ? List.of(queryIndex)
        : IntStream.range(0, queries.size())
            .filter(index -> queries.get(index).name().equals(queryName) && !isDiscarded(index))
            .boxed()
            .toList();
  }

  /** Returns the windows that a query publishes, as a set of {@link WindowEnds}. */
  public TimeRanges getActiveEnds(int queryIndex) {
    QueryLifetime query = history.lifetimes().get(queryIndex);
    return query.isDiscarded() ? TimeRanges.EMPTY : query.createEnds();
  }

  /** Returns the windows before a query was added and after it was removed. */
  public TimeRanges getInactiveEnds(int queryIndex) {
    return TimeRanges.of(1, QueryLifetime.UNBOUNDED_MILLIS + 1)
        .subtractRanges(getActiveEnds(queryIndex));
  }

  /** Returns the event times of the rows that any window of any query needs in an aggregation. */
  public TimeRanges findAggregatedTimes(int aggregationIndex) {
    return streamReaders(aggregationIndex)
        .mapToObj(index -> WindowEnds.getPanes(queries.get(index).window(), getActiveEnds(index)))
        .reduce(TimeRanges.EMPTY, TimeRanges::addRanges);
  }

  /**
   * Returns the event times for which gateways compute the derived columns of a query. Only a
   * discard changes them before an update's boundary.
   */
  public TimeRanges findComputedTimes(int queryIndex) {
    QueryLifetime query = history.lifetimes().get(queryIndex);
    return query.isDiscarded()
        ? TimeRanges.EMPTY
        : WindowEnds.getPanes(queries.get(queryIndex).window(), query.createEnds())
            .intersectRanges(TimeRanges.of(0, query.findInputEndMillis()));
  }

  /** Returns how many source columns are read from a record with that event time. */
  public int countReadColumns(long timeMillis) {
    return timeMillis < 0
        ? 0
        : Math.min(findEpoch(timeMillis).sourceColumnCount(), source.columns().size());
  }

  /** Returns the budget of one window, which an update after its close has not changed. */
  public ErrorBudget getErrorBudget(int queryIndex, long endMillis) {
    return history.previousBudgets().stream()
        .filter(previous -> previous.appliesTo(queryIndex, endMillis))
        .map(PlanHistory.PreviousBudget::budget)
        .findFirst()
        .orElse(queries.get(queryIndex).errorBudget());
  }

  private IntStream streamReaders(int aggregationIndex) {
    return IntStream.range(0, queries.size())
        .filter(index -> queries.get(index).readsAggregation(aggregationIndex));
  }

  private JobPlan copyPlan(
      SourcePlan newSource, PartitionLayout newLayout, PlanHistory newHistory) {
    return new JobPlan(
        name,
        newSource,
        derivedColumns,
        newLayout,
        paneMillis,
        aggregations,
        queries,
        recovery,
        resultRetentionMillis,
        resultSink,
        lifetime,
        newHistory,
        tables,
        sinkFormat);
  }
}
