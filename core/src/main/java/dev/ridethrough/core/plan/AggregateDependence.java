package dev.ridethrough.core.plan;

import java.util.List;

/** Finds the columns that are computed from an aggregate, and so may be intervals. */
final class AggregateDependence implements ColumnLineage<Boolean> {
  @Override
  public Boolean describeKey(PlanNode.Exchange exchange, int keyIndex) {
    return false;
  }

  @Override
  public Boolean describeValue(PlanNode.Exchange exchange, int valueIndex) {
    return true;
  }

  @Override
  public Boolean describeGeneratedColumn(String name) {
    return false;
  }

  @Override
  public Boolean describeRankedValue(Boolean firstSortKey) {
    return true;
  }

  @Override
  public Boolean describeExpression(Expression expression, List<Boolean> inputColumns) {
    return expression.streamColumns().anyMatch(column -> inputColumns.get(column.index()));
  }

  @Override
  public Boolean describeCall(AggregateCall call, List<Boolean> inputColumns) {
    return true;
  }

  @Override
  public Boolean describeUnion(List<Boolean> alternatives) {
    return alternatives.contains(true);
  }
}
