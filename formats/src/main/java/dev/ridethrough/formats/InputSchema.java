package dev.ridethrough.formats;

import dev.ridethrough.core.plan.Expression;
import dev.ridethrough.core.plan.Expression.Operator;
import dev.ridethrough.core.plan.InputEpoch;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.Measure;
import dev.ridethrough.core.plan.PaneLayout;
import dev.ridethrough.core.plan.SourcePlan;
import dev.ridethrough.core.plan.TablePlan;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The parts of a job that decide how its input is parsed.
 *
 * @param aggregatedColumnLists for the submitted queries, and for the queries after each update,
 *     the source columns without which a SUM, AVG, MIN or MAX is NULL. Only parser version 1 uses
 *     them and {@code paneMillis}.
 * @param requiredColumnCount a header may omit the later columns, which updates have added
 */
public record InputSchema(
    SourcePlan source,
    long paneMillis,
    List<List<Integer>> aggregatedColumnLists,
    int requiredColumnCount,
    List<EpochRules> epochs) {
  private static final Set<Operator> NULL_HANDLING_OPERATORS =
      Set.of(Operator.CASE, Operator.COALESCE, Operator.IS_NULL, Operator.AND, Operator.OR);

  public static InputSchema fromPlan(JobPlan plan) {
    InputEpoch submission = plan.history().epochs().getFirst();
    List<List<Integer>> aggregatedColumnLists =
        Stream.concat(
                plan.history().epochs().stream().map(InputEpoch::queryIndexes),
                Stream.of(plan.listCurrentQueryIndexes()))
            .map(queryIndexes -> listAggregatedColumns(plan, queryIndexes))
            .distinct()
            .toList();
    return new InputSchema(
        plan.source(),
        submission.paneMillis(),
        aggregatedColumnLists,
        submission.sourceColumnCount(),
        EpochRules.listFromPlan(plan));
  }

  /** Returns the schema of a table's rows or, if {@code isKeyOnly}, of their keys. */
  public static InputSchema fromTable(TablePlan table, boolean isKeyOnly) {
    return fromTableSource(table.createParserSource(isKeyOnly));
  }

  /** {@code source} is from a {@link TablePlan}. */
  public static InputSchema fromTableSource(SourcePlan source) {
    int columnCount = source.columns().size();
    EpochRules rules =
        new EpochRules(
            0,
            InputEpoch.CURRENT_PARSER_VERSION,
            IntStream.range(0, columnCount).boxed().collect(Collectors.toSet()),
            source.optionalColumns(),
            source.textFormat().roundedColumns(),
            PaneLayout.createUniform(1),
            true);
    return new InputSchema(source, 1, List.of(List.of()), columnCount, List.of(rules));
  }

  /** {@code updatedSource} has further columns, which are optional. */
  public InputSchema withSource(SourcePlan updatedSource) {
    return new InputSchema(
        updatedSource, paneMillis, aggregatedColumnLists, requiredColumnCount, epochs);
  }

  EpochRules findRules(long timeMillis) {
    int index = epochs.size() - 1;
    while (index > 0 && epochs.get(index).fromMillis() > timeMillis) {
      index--;
    }
    return epochs.get(index);
  }

  /** Such a job keeps its rules for timestamps, because no update can change its time format. */
  boolean isSubmittedWithVersion1() {
    return epochs.getFirst().isVersion1();
  }

  /** Returns whether every result is the same with either of two event times. */
  boolean areTimesEquivalent(long earlierMillis, long laterMillis) {
    return earlierMillis >= 0
        && epochs.stream()
            .filter(epoch -> epoch.fromMillis() <= laterMillis)
            .allMatch(
                epoch ->
                    !epoch.isVersion1()
                        && !epoch.readsEventTime()
                        && epoch.panes().getPaneStart(laterMillis) <= earlierMillis);
  }

  String getColumnName(int column) {
    return source.columns().get(column).name();
  }

  private static List<Integer> listAggregatedColumns(JobPlan plan, List<Integer> queryIndexes) {
    return queryIndexes.stream()
        .flatMap(index -> plan.queries().get(index).listReductions().stream())
        .map(reduction -> plan.aggregations().get(reduction.aggregationIndex()))
        .flatMap(aggregation -> aggregation.measures().stream())
        .filter(measure -> measure.kind() != Measure.Kind.COUNT)
        .flatMap(measure -> Stream.ofNullable(measure.columnIndex()))
        .flatMap(column -> streamSourceColumns(plan, column))
        .distinct()
        .toList();
  }

  private static Stream<Integer> streamSourceColumns(JobPlan plan, int logColumn) {
    int derivedIndex = logColumn - plan.getSubmittedColumnCount();
    return derivedIndex < 0
        ? Stream.of(logColumn)
        : streamRequiredColumns(plan.derivedColumns().get(derivedIndex).expression());
  }

  private static Stream<Integer> streamRequiredColumns(Expression expression) {
    return switch (expression) {
      case Expression.ColumnReference reference -> Stream.of(reference.index());
      case Expression.Call call when !NULL_HANDLING_OPERATORS.contains(call.operator()) ->
          call.operands().stream().flatMap(InputSchema::streamRequiredColumns);
      default -> Stream.empty();
    };
  }
}
