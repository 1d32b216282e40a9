package dev.ridethrough.formats;

import dev.ridethrough.core.plan.Expression;
import dev.ridethrough.core.plan.InputEpoch;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.PaneLayout;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What a job's queries and settings mean for the validity of the records from an event time on. A
 * later update changes none of it, so a record is as valid at a retry as at its first attempt.
 *
 * @param alwaysReadColumns the source columns that a query reads throughout the epoch. Before the
 *     current parser version, only those that one has read ever since the submission.
 * @param optionalColumns those in {@code source.optional_columns}. Parser version 1 lacked that
 *     setting, so its epochs follow the current list.
 * @param readsEventTime whether a query uses the event time for more than its window
 */
public record EpochRules(
    long fromMillis,
    int parserVersion,
    Set<Integer> alwaysReadColumns,
    List<String> optionalColumns,
    List<String> roundedColumns,
    PaneLayout panes,
    boolean readsEventTime) {

  static List<EpochRules> listFromPlan(JobPlan plan) {
    List<EpochRules> epochs = new ArrayList<>();
    for (InputEpoch epoch : plan.history().epochs()) {
      Set<Integer> columns = findReadColumns(plan, epoch.queryIndexes());
      boolean readsEventTime = columns.contains(plan.source().eventTimeIndex());
      if (!epochs.isEmpty() && epoch.parserVersion() < InputEpoch.CURRENT_PARSER_VERSION) {
        columns.retainAll(epochs.getLast().alwaysReadColumns);
      }
      PaneLayout panes =
          PaneLayout.fromQueries(
              epoch.paneMillis(), epoch.queryIndexes().stream().map(plan.queries()::get).toList());
      epochs.add(
          new EpochRules(
              epoch.fromMillis(),
              epoch.parserVersion(),
              columns,
              epoch.parserVersion() == InputEpoch.RELEASED_PARSER_VERSION
                  ? plan.source().optionalColumns()
                  : epoch.optionalColumns(),
              epoch.listRoundedColumns(plan),
              panes,
              readsEventTime));
    }
    return epochs;
  }

  boolean requiresColumn(int column, String name) {
    return alwaysReadColumns.contains(column) && !optionalColumns.contains(name);
  }

  private static Set<Integer> findReadColumns(JobPlan plan, List<Integer> queryIndexes) {
    return IntStream.range(0, plan.aggregations().size())
        .filter(
            index ->
                queryIndexes.stream()
                    .anyMatch(query -> plan.queries().get(query).readsAggregation(index)))
        .mapToObj(plan.aggregations()::get)
        .flatMap(aggregation -> aggregation.listColumnIndexes(_ -> true).stream())
        .flatMap(column -> streamSourceColumns(plan, plan.getBatchColumnIndex(column)))
        .collect(Collectors.toCollection(HashSet::new));
  }

  private static Stream<Integer> streamSourceColumns(JobPlan plan, int batchColumn) {
    int derivedIndex = batchColumn - plan.source().columns().size();
    return derivedIndex < 0
        ? Stream.of(batchColumn)
        : streamReferences(plan.derivedColumns().get(derivedIndex).expression());
  }

  private static Stream<Integer> streamReferences(Expression expression) {
    return switch (expression) {
      case Expression.ColumnReference reference -> Stream.of(reference.index());
      case Expression.Call call -> call.operands().stream().flatMap(EpochRules::streamReferences);
      case Expression.Literal _ -> Stream.empty();
    };
  }
}
