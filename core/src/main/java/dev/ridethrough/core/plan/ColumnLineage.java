package dev.ridethrough.core.plan;

import java.util.ArrayList;
import java.util.List;

/**
 * Derives a property of each output column of a node from the columns that it is computed from. It
 * supports the nodes that {@link PlanValidator} accepts.
 */
public interface ColumnLineage<T> {
  T describeKey(PlanNode.Exchange exchange, int keyIndex);

  T describeValue(PlanNode.Exchange exchange, int valueIndex);

  /** Describes a column that a node generates: window_start, window_end or row_number. */
  T describeGeneratedColumn(String name);

  T describeRankedValue(T firstSortKey);

  T describeExpression(Expression expression, List<T> inputColumns);

  default List<T> describeColumns(PlanNode node) {
    List<T> columns = new ArrayList<>();
    switch (node) {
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
      case PlanNode.AggregateScan _, PlanNode.Aggregate _, PlanNode.Join _, PlanNode.Union _ ->
          throw new UnsupportedPlanException(node);
    }
    return columns;
  }
}
