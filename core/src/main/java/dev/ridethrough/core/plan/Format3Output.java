package dev.ridethrough.core.plan;

import dev.ridethrough.core.plan.Expression.ColumnReference;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The fixed stages of a query in the plan format versions 1 to 3: a join of its reductions, HAVING,
 * a ranking and a projection. Column references in all expressions are indexes into {@code inputs}.
 */
record Format3Output(
    List<Column> keyColumns,
    List<Column> rowColumns,
    List<Input> inputs,
    List<Expression> keyExpressions,
    List<Expression> rowExpressions,
    @Nullable Expression having,
    @Nullable Ranking ranking) {
  enum InputKind {
    WINDOW_START,
    WINDOW_END,
    KEY,
    VALUE,
    RANKED_VALUE,
    ROW_NUMBER
  }

  /** {@code index} is that of a key element or of a reduction's value. An unused index is 0. */
  record Input(InputKind kind, int reductionIndex, int index) {}

  record Ranking(List<SortKey> sortKeys, int limit) {}

  /** Keeps the order of {@code reductions}, and every aggregation, measure and key index. */
  PlanNode convertToTree(List<Reduction> reductions) {
    List<Input> columns = new ArrayList<>();
    List<ColumnReference> keys = collectReferences(InputKind.KEY, 0, columns);
    List<PlanNode> exchanges = new ArrayList<>();
    for (Reduction reduction : reductions) {
      exchanges.add(
          new PlanNode.Exchange(
              new PlanNode.AggregateScan(reduction.aggregationIndex()),
              reduction,
              keys,
              collectReferences(InputKind.VALUE, exchanges.size(), columns)));
    }
    Stream.of(
            InputKind.WINDOW_START,
            InputKind.WINDOW_END,
            InputKind.RANKED_VALUE,
            InputKind.ROW_NUMBER)
        .forEach(kind -> columns.add(new Input(kind, 0, 0)));

    PlanNode node =
        new PlanNode.WindowBounds(
            exchanges.size() == 1
                ? exchanges.getFirst()
                : new PlanNode.OneToOneJoin(List.copyOf(exchanges), keys.size()));
    if (having != null) {
      node = new PlanNode.Filter(node, renumberColumns(having, columns));
    }
    List<Expression> outputs = new ArrayList<>();
    keyExpressions.forEach(expression -> outputs.add(renumberColumns(expression, columns)));
    List<Integer> partitionIndexes =
        outputs.stream().flatMap(Expression::streamColumns).map(ColumnReference::index).toList();
    rowExpressions.forEach(expression -> outputs.add(renumberColumns(expression, columns)));
    if (ranking != null) {
      List<SortKey> sortKeys =
          ranking.sortKeys.stream()
              .map(
                  key ->
                      new SortKey(
                          renumberColumns(key.expression(), columns),
                          key.descending(),
                          key.nullsFirst()))
              .toList();
      node =
          new PlanNode.TopN(
              node,
              partitionIndexes,
              sortKeys,
              PlanNode.TopN.RankFunction.ROW_NUMBER,
              ranking.limit);
      outputs.add(
          new ColumnReference(
              columns.indexOf(new Input(InputKind.RANKED_VALUE, 0, 0)),
              sortKeys.getFirst().expression().type()));
    }
    return new PlanNode.Project(node, List.copyOf(outputs));
  }

  /**
   * Returns the referenced keys or values by ascending index, and appends them to {@code columns}.
   */
  private List<ColumnReference> collectReferences(
      InputKind kind, int reductionIndex, List<Input> columns) {
    Map<Integer, ColumnReference> references = new TreeMap<>();
    for (ColumnReference column : streamExpressions().flatMap(Expression::streamColumns).toList()) {
      Input input = inputs.get(column.index());
      if (input.kind == kind && input.reductionIndex == reductionIndex) {
        references.putIfAbsent(input.index, new ColumnReference(input.index, column.type()));
      }
    }
    references.keySet().forEach(index -> columns.add(new Input(kind, reductionIndex, index)));
    return List.copyOf(references.values());
  }

  private Stream<Expression> streamExpressions() {
    return Stream.of(
            keyExpressions.stream(),
            rowExpressions.stream(),
            Stream.ofNullable(having),
            Stream.ofNullable(ranking)
                .flatMap(each -> each.sortKeys.stream())
                .map(SortKey::expression))
        .flatMap(Function.identity());
  }

  private Expression renumberColumns(Expression expression, List<Input> columns) {
    return expression.replaceSubtrees(
        subtree ->
            subtree instanceof ColumnReference(int index, ColumnType type)
                ? new ColumnReference(columns.indexOf(inputs.get(index)), type)
                : null);
  }
}
