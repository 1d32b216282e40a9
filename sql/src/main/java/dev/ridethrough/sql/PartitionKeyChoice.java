package dev.ridethrough.sql;

import dev.ridethrough.core.plan.AggregationPlan;
import dev.ridethrough.core.plan.Column;
import dev.ridethrough.core.plan.ColumnType;
import dev.ridethrough.core.plan.Expression;
import dev.ridethrough.core.plan.JobPlan;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Chooses the partition key of a job whose file has none. Every choice gives the same results. */
final class PartitionKeyChoice {
  private PartitionKeyChoice() {}

  /**
   * Returns the source column that is likely to have the most values: one that is ranked or
   * counted, or else joined, or else grouped by. A tie goes to the earlier column. Without such a
   * column it is the event time.
   */
  static int chooseColumnIndex(JobPlan plan) {
    List<Integer> members = listKeyIndexes(plan, AggregationPlan::memberColumnIndexes);
    List<Integer> groups = listKeyIndexes(plan, AggregationPlan::groupColumnIndexes);
    List<Integer> joinKeys =
        plan.derivedColumns().stream()
            .flatMap(column -> streamJoinKeys(column.expression()))
            .toList();
    List<Column> columns = plan.source().columns();
    return IntStream.range(0, columns.size())
        .boxed()
        .filter(index -> columns.get(index).type().kind() != ColumnType.Kind.BOOLEAN)
        .filter(
            index -> Stream.of(members, joinKeys, groups).anyMatch(list -> list.contains(index)))
        .max(
            Comparator.<Integer>comparingInt(index -> Collections.frequency(members, index))
                .thenComparing(joinKeys::contains)
                .thenComparing(Comparator.reverseOrder()))
        .orElse(plan.source().eventTimeIndex());
  }

  private static List<Integer> listKeyIndexes(
      JobPlan plan, Function<AggregationPlan, List<Integer>> getter) {
    return plan.aggregations().stream().map(getter).flatMap(List::stream).toList();
  }

  private static Stream<Integer> streamJoinKeys(Expression expression) {
    if (!(expression instanceof Expression.Call call)) {
      return Stream.empty();
    }
    return call.operator() == Expression.Operator.LOOKUP
            && call.operands().get(2) instanceof Expression.ColumnReference key
        ? Stream.of(key.index())
        : call.operands().stream().flatMap(PartitionKeyChoice::streamJoinKeys);
  }
}
