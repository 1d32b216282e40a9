package dev.ridethrough.formats;

import dev.ridethrough.core.plan.Expression;
import dev.ridethrough.core.plan.Expression.Operator;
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
 */
public record InputSchema(SourcePlan source, long paneMillis, List<Integer> aggregatedColumns) {
  private static final Set<Operator> NULL_HANDLING_OPERATORS =
      Set.of(Operator.CASE, Operator.COALESCE, Operator.IS_NULL, Operator.AND, Operator.OR);

  public static InputSchema fromPlan(JobPlan plan) {
    List<Integer> aggregatedColumns =
        plan.aggregations().stream()
            .flatMap(aggregation -> aggregation.measures().stream())
            .filter(measure -> measure.kind() != Measure.Kind.COUNT)
            .flatMap(measure -> Stream.ofNullable(measure.columnIndex()))
            .flatMap(column -> streamSourceColumns(plan, column))
            .distinct()
            .toList();
    return new InputSchema(plan.source(), plan.paneMillis(), aggregatedColumns);
  }

  String getColumnName(int column) {
    return source.columns().get(column).name();
  }

  private static Stream<Integer> streamSourceColumns(JobPlan plan, int logColumn) {
    int derivedIndex = logColumn - plan.source().columns().size();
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
