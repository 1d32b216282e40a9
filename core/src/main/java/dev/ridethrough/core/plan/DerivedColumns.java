package dev.ridethrough.core.plan;

import dev.ridethrough.core.time.TimeRanges;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Where and for which event times the {@link DerivedColumn}s of a job are computed. */
public final class DerivedColumns {
  private DerivedColumns() {}

  /**
   * Returns the indexes of the <em>joined</em> columns, which are those with a lookup. Workers
   * compute them, blocks store a constant in their place, and no other column refers to them.
   */
  public static BitSet findJoinedColumns(List<DerivedColumn> columns) {
    BitSet joinedColumns = new BitSet();
    IntStream.range(0, columns.size())
        .filter(index -> Lookup.containsLookup(columns.get(index).expression()))
        .forEach(joinedColumns::set);
    return joinedColumns;
  }

  /**
   * Returns the indexes of the columns in which an operation without a value is NULL, and rejects
   * no record. An update must take no record from other queries, and neither must a query whose
   * filter reads a table, since the gateway cannot tell whether that filter excludes the record.
   */
  public static BitSet findLenientColumns(JobPlan plan) {
    int loggedCount = plan.getSubmittedColumnCount();
    BitSet joinedColumns = findJoinedColumns(plan.derivedColumns());
    BitSet lenientColumns = new BitSet();
    lenientColumns.set(0, plan.derivedColumns().size());
    IntStream.range(0, plan.queries().size())
        .filter(index -> plan.history().lifetimes().get(index).planVersion() == 0)
        .mapToObj(index -> plan.queries().get(index).root().listNodes(PlanNode.AggregateScan.class))
        .flatMap(List::stream)
        .map(scan -> plan.aggregations().get(scan.aggregationIndex()))
        .filter(
            aggregation ->
                !(aggregation.filterColumnIndex() instanceof Integer filter
                    && filter >= loggedCount
                    && joinedColumns.get(filter - loggedCount)))
        .flatMap(aggregation -> aggregation.listColumnIndexes(_ -> true).stream())
        .filter(column -> column >= loggedCount)
        .forEach(column -> lenientColumns.clear(column - loggedCount));
    return lenientColumns;
  }

  /** Returns the indexes of the derived columns that a query reads, directly or through others. */
  public static BitSet findReadColumns(JobPlan plan, QueryPlan query) {
    BitSet columns = new BitSet();
    query.listColumnIndexes(plan.aggregations()).stream()
        .mapToInt(column -> column - plan.getSubmittedColumnCount())
        .filter(index -> index >= 0)
        .forEach(columns::set);
    // A column refers only to earlier ones.
    for (int index = columns.length(); (index = columns.previousSetBit(index - 1)) >= 0; ) {
      streamDerivedInputs(
              plan.derivedColumns().get(index).expression(), plan.source().columns().size())
          .forEach(columns::set);
    }
    return columns;
  }

  /** Returns, for each derived column, the event times for which a query reads it. */
  public static TimeRanges[] findActiveTimes(JobPlan plan) {
    TimeRanges[] times = new TimeRanges[plan.derivedColumns().size()];
    if (plan.getVersion() == 0) {
      Arrays.fill(times, TimeRanges.of(0, Long.MAX_VALUE));
      return times;
    }
    Arrays.fill(times, TimeRanges.EMPTY);
    for (int index = 0; index < plan.queries().size(); index++) {
      TimeRanges queryTimes = plan.findComputedTimes(index);
      findReadColumns(plan, plan.queries().get(index)).stream()
          .forEach(column -> times[column] = times[column].addRanges(queryTimes));
    }
    return times;
  }

  /** Returns the lookups of a query, before and after its aggregation. */
  public static Stream<Lookup> streamLookups(JobPlan plan, QueryPlan query) {
    return Stream.concat(
            findReadColumns(plan, query).stream()
                .mapToObj(index -> plan.derivedColumns().get(index).expression()),
            query.streamExpressions())
        .flatMap(Lookup::streamLookups);
  }

  private static IntStream streamDerivedInputs(Expression expression, int sourceColumnCount) {
    return expression
        .streamColumns()
        .mapToInt(column -> column.index() - sourceColumnCount)
        .filter(index -> index >= 0);
  }
}
