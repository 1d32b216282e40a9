package dev.ridethrough.sql;

import dev.ridethrough.core.plan.AggregationPlan;
import dev.ridethrough.core.plan.Column;
import dev.ridethrough.core.plan.DerivedColumn;
import dev.ridethrough.core.plan.Expression;
import dev.ridethrough.core.plan.Expression.ColumnReference;
import dev.ridethrough.core.plan.Measure;
import dev.ridethrough.core.plan.SourcePlan;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The derived columns, aggregations and measures of a job. Equal ones are shared by queries. */
final class AggregationCatalog {
  /** What identifies an aggregation. All indexes are log columns. */
  record AggregationKey(
      @Nullable Integer filterIndex, List<Integer> groupIndexes, List<Integer> memberIndexes) {}

  private static final int MAX_DERIVED_NAME_LENGTH = 200;

  private final SourcePlan source;
  private final List<DerivedColumn> derivedColumns = new ArrayList<>();
  private final List<AggregationKey> aggregationKeys = new ArrayList<>();
  private final List<List<Measure>> measures = new ArrayList<>();

  AggregationCatalog(SourcePlan source) {
    this.source = source;
  }

  int getPartitionKeyIndex() {
    return source.partitionKeyIndex();
  }

  /**
   * Returns the log column that holds an expression over the source columns. It is computed only
   * for rows that pass the filter, so {@code WHERE b <> 0} protects {@code a / b}.
   */
  int internColumn(Expression expression, @Nullable Integer filterIndex) {
    if (expression instanceof ColumnReference column) {
      return column.index();
    }
    String text =
        ExpressionFormatter.formatExpression(
            expression, index -> source.columns().get(index).name());
    String name =
        text.length() <= MAX_DERIVED_NAME_LENGTH
            ? text
            : text.substring(0, text.offsetByCodePoints(MAX_DERIVED_NAME_LENGTH, -1)) + "...";
    Expression guarded =
        filterIndex == null
            ? expression
            : Expressions.createGuard(
                new ColumnReference(filterIndex, Expressions.BOOLEAN), expression);
    DerivedColumn column = new DerivedColumn(new Column(name, expression.type()), guarded);
    int index = Expressions.internElement(derivedColumns, column);
    if (derivedColumns.size() > Limits.MAX_COLUMN_COUNT) {
      throw new QueryException(
          0, "the job computes more than %d expressions".formatted(Limits.MAX_COLUMN_COUNT));
    }
    return source.columns().size() + index;
  }

  int internAggregation(AggregationKey key) {
    int index = Expressions.internElement(aggregationKeys, key);
    if (index == measures.size()) {
      measures.add(new ArrayList<>());
    }
    return index;
  }

  int internMeasure(int aggregationIndex, Measure measure) {
    return Expressions.internElement(measures.get(aggregationIndex), measure);
  }

  List<DerivedColumn> listDerivedColumns() {
    return List.copyOf(derivedColumns);
  }

  List<AggregationPlan> listAggregations() {
    return IntStream.range(0, measures.size()).mapToObj(this::buildAggregation).toList();
  }

  private AggregationPlan buildAggregation(int index) {
    AggregationKey key = aggregationKeys.get(index);
    return new AggregationPlan(
        key.filterIndex, key.groupIndexes, key.memberIndexes, List.copyOf(measures.get(index)));
  }
}
