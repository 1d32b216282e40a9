package dev.ridethrough.formats;

import dev.ridethrough.core.plan.Expression;
import dev.ridethrough.core.plan.Expression.Operator;
import dev.ridethrough.core.plan.InputEpoch;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.Measure;
import dev.ridethrough.core.plan.SourcePlan;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The parts of a job that decide how its input is parsed.
 *
 * @param aggregatedColumns the source columns without which a SUM, AVG, MIN or MAX is NULL
 * @param requiredColumnCount a header may omit the later columns, which updates have added
 */
public record InputSchema(
    SourcePlan source, long paneMillis, List<Integer> aggregatedColumns, int requiredColumnCount) {
  private static final Set<Operator> NULL_HANDLING_OPERATORS =
      Set.of(Operator.CASE, Operator.COALESCE, Operator.IS_NULL, Operator.AND, Operator.OR);

  /** Creates the schema of a job that has not been updated. */
  public InputSchema(SourcePlan source, long paneMillis, List<Integer> aggregatedColumns) {
    this(source, paneMillis, aggregatedColumns, source.columns().size());
  }

  /** Only the submitted queries count, so that an update changes no row's validity. */
  public static InputSchema fromPlan(JobPlan plan) {
    InputEpoch submission = plan.history().epochs().getFirst();
    List<Integer> aggregatedColumns =
        submission.queryIndexes().stream()
            .flatMap(index -> plan.queries().get(index).reductions().stream())
            .map(reduction -> plan.aggregations().get(reduction.aggregationIndex()))
            .flatMap(aggregation -> aggregation.measures().stream())
            .filter(measure -> measure.kind() != Measure.Kind.COUNT)
            .flatMap(measure -> Stream.ofNullable(measure.columnIndex()))
            .flatMap(column -> streamSourceColumns(plan, column))
            .distinct()
            .toList();
    return new InputSchema(
        plan.source(), submission.paneMillis(), aggregatedColumns, submission.sourceColumnCount());
  }

  /** {@code updatedSource} has further columns, which are optional. */
  public InputSchema withSource(SourcePlan updatedSource) {
    return new InputSchema(updatedSource, paneMillis, aggregatedColumns, requiredColumnCount);
  }

  String getColumnName(int column) {
    return source.columns().get(column).name();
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
