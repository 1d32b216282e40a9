package dev.ridethrough.core.plan;

import java.util.List;

/** Finds the type of each column. */
final class ColumnTypes implements ColumnLineage<ColumnType> {
  @Override
  public ColumnType describeKey(PlanNode.Exchange exchange, int keyIndex) {
    return findType(exchange.keys(), keyIndex);
  }

  @Override
  public ColumnType describeValue(PlanNode.Exchange exchange, int valueIndex) {
    return findType(exchange.values(), valueIndex);
  }

  @Override
  public ColumnType describeGeneratedColumn(String name) {
    return ColumnType.of(
        name.startsWith("window_") ? ColumnType.Kind.TIMESTAMP : ColumnType.Kind.BIGINT);
  }

  @Override
  public ColumnType describeRankedValue(ColumnType firstSortKey) {
    return firstSortKey;
  }

  @Override
  public ColumnType describeExpression(Expression expression, List<ColumnType> inputColumns) {
    return expression.type();
  }

  @Override
  public ColumnType describeCall(AggregateCall call, List<ColumnType> inputColumns) {
    return call.inferType();
  }

  private static ColumnType findType(List<Expression.ColumnReference> references, int index) {
    return references.stream()
        .filter(each -> each.index() == index)
        .findFirst()
        .orElseThrow()
        .type();
  }
}
