package dev.ridethrough.core.plan;

import java.util.ArrayList;
import java.util.List;

/** Derives a property of each output column of a node from the columns that it is computed from. */
public interface ColumnLineage<T> {
  T describeKey(PlanNode.Exchange exchange, int keyIndex);

  T describeValue(PlanNode.Exchange exchange, int valueIndex);

  /**
   * Describes a column that a node generates: window_start, window_end, row_number or grouping_id.
   */
  T describeGeneratedColumn(String name);

  T describeRankedValue(T firstSortKey);

  T describeExpression(Expression expression, List<T> inputColumns);

  default T describeCall(AggregateCall call, List<T> inputColumns) {
    return describeExpression(call.arguments().getFirst(), inputColumns);
  }

  /** Describes a column of a union, given that column of each input. */
  default T describeUnion(List<T> alternatives) {
    return alternatives.getFirst();
  }

  default List<T> describeColumns(PlanNode node) {
    List<T> columns = new ArrayList<>();
    switch (node) {
      case PlanNode.Exchange(_, Reduction.LocalTable local, _, var values) -> {
        List<T> localColumns = describeColumns(local.plan());
        values.forEach(value -> columns.add(localColumns.get(value.index())));
      }
      case PlanNode.Exchange exchange -> {
        exchange.keys().forEach(key -> columns.add(describeKey(exchange, key.index())));
        exchange.values().forEach(value -> columns.add(describeValue(exchange, value.index())));
      }
      case PlanNode.OneToOneJoin join -> {
        for (PlanNode input : join.inputs()) {
          List<T> inputColumns = describeColumns(input);
          columns.addAll(
              inputColumns.subList(columns.isEmpty() ? 0 : join.keyCount(), inputColumns.size()));
        }
      }
      case PlanNode.WindowBounds bounds -> {
        columns.addAll(describeColumns(bounds.input()));
        columns.add(describeGeneratedColumn("window_start"));
        columns.add(describeGeneratedColumn("window_end"));
      }
      case PlanNode.Filter filter -> columns.addAll(describeColumns(filter.input()));
      case PlanNode.Project project -> {
        List<T> inputColumns = describeColumns(project.input());
        project.expressions().forEach(each -> columns.add(describeExpression(each, inputColumns)));
      }
      case PlanNode.TopN topN -> {
        columns.addAll(describeColumns(topN.input()));
        columns.add(
            describeRankedValue(
                describeExpression(topN.sortKeys().getFirst().expression(), columns)));
        columns.add(describeGeneratedColumn("row_number"));
      }
      case PlanNode.TopCandidates _, PlanNode.Join _ ->
          node.listInputs().forEach(input -> columns.addAll(describeColumns(input)));
      case PlanNode.Aggregate aggregate -> {
        List<T> inputColumns = describeColumns(aggregate.input());
        aggregate.keys().forEach(key -> columns.add(describeExpression(key, inputColumns)));
        columns.add(describeGeneratedColumn("grouping_id"));
        aggregate.calls().forEach(call -> columns.add(describeCall(call, inputColumns)));
      }
      case PlanNode.Union union -> {
        List<List<T>> inputs = union.inputs().stream().map(this::describeColumns).toList();
        for (T _ : inputs.getFirst()) {
          columns.add(
              describeUnion(inputs.stream().map(input -> input.get(columns.size())).toList()));
        }
      }
      case PlanNode.AggregateScan _ -> throw new UnsupportedPlanException(node);
    }
    return columns;
  }
}
