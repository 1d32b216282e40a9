package dev.ridethrough.sql;

import dev.ridethrough.core.plan.Column;
import dev.ridethrough.core.plan.ErrorBudget;
import dev.ridethrough.core.plan.Expression;
import dev.ridethrough.core.plan.Expression.ColumnReference;
import dev.ridethrough.core.plan.Measure;
import dev.ridethrough.core.plan.OutputPlan;
import dev.ridethrough.core.plan.OutputPlan.Input;
import dev.ridethrough.core.plan.OutputPlan.InputKind;
import dev.ridethrough.core.plan.OutputPlan.Ranking;
import dev.ridethrough.core.plan.OutputPlan.SortKey;
import dev.ridethrough.core.plan.QueryPlan;
import dev.ridethrough.core.plan.Reduction;
import dev.ridethrough.sql.AggregationCatalog.AggregationKey;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Chooses the aggregations and reductions of one query; see journal/shared-aggregations.md. */
final class QueryPlanner {
  private final LogicalQuery query;
  private final AggregationCatalog catalog;
  private final @Nullable Integer filterIndex;
  private final List<SortKey> sortKeys;
  private final boolean ranksMembers;

  /** The key of the aggregation that has the query's measures. */
  private final AggregationKey aggregationKey;

  private final List<Reduction> reductions = new ArrayList<>();
  private final List<Input> inputs = new ArrayList<>();

  QueryPlanner(LogicalQuery query, AggregationCatalog catalog) {
    this.query = query;
    this.catalog = catalog;
    this.filterIndex = query.filter() == null ? null : catalog.internColumn(query.filter(), null);
    this.sortKeys = completeSortKeys(query);
    this.ranksMembers = canRankMembers();
    // Group columns are sorted, so that GROUP BY a, b and GROUP BY b, a share an aggregation.
    this.aggregationKey =
        ranksMembers
            ? new AggregationKey(
                filterIndex,
                listExpressions(query.keyColumns()).map(this::internKey).sorted().toList(),
                sortKeys.stream().skip(1).map(key -> internKey(key.expression())).toList())
            : new AggregationKey(
                filterIndex,
                query.groupKeys().stream().map(this::internKey).sorted().toList(),
                List.of());
  }

  QueryPlan planQuery(String name, ErrorBudget errorBudget) {
    Integer limit = query.rankingLimit();
    Ranking ranking = limit == null ? null : planRanking(limit);
    List<Expression> keyExpressions =
        listExpressions(query.keyColumns()).map(this::resolveInputs).toList();
    List<Expression> rowExpressions =
        listExpressions(query.rowColumns()).map(this::resolveRowInputs).toList();
    Expression having = query.having() == null ? null : resolveInputs(query.having());
    if (reductions.isEmpty()) {
      reductions.add(new Reduction.AllKeys(catalog.internAggregation(aggregationKey)));
    }
    return new QueryPlan(
        name,
        query.window(),
        errorBudget,
        List.copyOf(reductions),
        new OutputPlan(
            listColumns(query.keyColumns()),
            listColumns(query.rowColumns()),
            List.copyOf(inputs),
            keyExpressions,
            rowExpressions,
            having,
            ranking));
  }

  /** Appends the member keys that ORDER BY lacks, so that ties go to the smaller key. */
  private static List<SortKey> completeSortKeys(LogicalQuery query) {
    List<SortKey> sortKeys = new ArrayList<>(query.sortKeys());
    for (Expression key : query.groupKeys()) {
      if (listExpressions(query.keyColumns()).noneMatch(key::equals)
          && sortKeys.stream().noneMatch(sortKey -> sortKey.expression().equals(key))) {
        sortKeys.add(new SortKey(key, false, true));
      }
    }
    return sortKeys;
  }

  /**
   * A reduction may keep only the first N members if no later filter can remove one of them, and
   * the order is the one that TopMembers implements.
   */
  private boolean canRankMembers() {
    return sortKeys.size() > 1
        && query.having() == null
        && findVariable(sortKeys.getFirst().expression()) instanceof Variable.Aggregate
        && !sortKeys.getFirst().nullsFirst()
        && sortKeys.stream().skip(1).allMatch(this::isDefaultMemberOrder)
        && query.variables().stream().noneMatch(Variable.DistinctCount.class::isInstance);
  }

  private boolean isDefaultMemberOrder(SortKey sortKey) {
    Expression expression = sortKey.expression();
    return query.groupKeys().contains(expression)
        && listExpressions(query.keyColumns()).noneMatch(expression::equals)
        && !sortKey.descending()
        && (sortKey.nullsFirst() || isPartitionKey(expression));
  }

  private boolean isPartitionKey(Expression groupKey) {
    return internKey(groupKey) == catalog.getPartitionKeyIndex();
  }

  private Ranking planRanking(int limit) {
    SortKey firstKey = sortKeys.getFirst();
    if (ranksMembers
        && findVariable(firstKey.expression()) instanceof Variable.Aggregate aggregate) {
      int aggregationIndex = catalog.internAggregation(aggregationKey);
      int measureIndex = internMeasure(aggregate);
      boolean descending = firstKey.descending();
      // Only with the partition key does a partition have each member's whole value.
      reductions.add(
          query.groupKeys().stream().anyMatch(this::isPartitionKey)
              ? new Reduction.TopMembers(aggregationIndex, measureIndex, descending, limit)
              : new Reduction.MergedTopMembers(aggregationIndex, measureIndex, descending, limit));
    }
    return new Ranking(
        sortKeys.stream()
            .map(
                key ->
                    new SortKey(
                        resolveInputs(key.expression()), key.descending(), key.nullsFirst()))
            .toList(),
        limit);
  }

  /** An output that is computed from the ranked value gets the bounds of the row's position. */
  private Expression resolveRowInputs(Expression expression) {
    return Expressions.replaceSubtrees(
        expression,
        subtree -> {
          if (!sortKeys.isEmpty()
              && subtree.equals(sortKeys.getFirst().expression())
              && !query.groupKeys().contains(subtree)) {
            return referToInput(new Input(InputKind.RANKED_VALUE, 0, 0), subtree);
          }
          return subtree instanceof ColumnReference ? resolveInputs(subtree) : null;
        });
  }

  private Expression resolveInputs(Expression expression) {
    return Expressions.replaceSubtrees(
        expression,
        subtree ->
            subtree instanceof ColumnReference column
                ? referToInput(planInput(column), column)
                : null);
  }

  private Expression referToInput(Input input, Expression replaced) {
    return new ColumnReference(Expressions.internElement(inputs, input), replaced.type());
  }

  private Input planInput(ColumnReference column) {
    return switch (query.variables().get(column.index())) {
      case Variable.Builtin(InputKind kind) -> new Input(kind, 0, 0);
      case Variable.GroupKey _ -> {
        List<Integer> keyIndexes = new ArrayList<>(aggregationKey.groupIndexes());
        keyIndexes.addAll(aggregationKey.memberIndexes());
        yield new Input(InputKind.KEY, 0, keyIndexes.indexOf(internKey(column)));
      }
      case Variable.Aggregate aggregate -> {
        Reduction reduction =
            ranksMembers
                ? reductions.getFirst()
                : new Reduction.AllKeys(catalog.internAggregation(aggregationKey));
        yield createValueInput(reduction, internMeasure(aggregate));
      }
      case Variable.DistinctCount(Expression argument) ->
          createValueInput(planDistinctCount(argument), 0);
      case Variable.SourceColumn(String name) ->
          throw new IllegalStateException("column=" + name + " is neither grouped nor aggregated");
    };
  }

  private Input createValueInput(Reduction reduction, int valueIndex) {
    return new Input(InputKind.VALUE, Expressions.internElement(reductions, reduction), valueIndex);
  }

  /** Counts add across partitions if no (group, member) pair can occur in two of them. */
  private Reduction planDistinctCount(Expression argument) {
    List<Integer> groupIndexes = aggregationKey.groupIndexes();
    int memberIndex = catalog.internColumn(argument, filterIndex);
    boolean partitionLocal =
        groupIndexes.contains(catalog.getPartitionKeyIndex())
            || (Expressions.removeGuard(argument) instanceof ColumnReference member
                && member.index() == catalog.getPartitionKeyIndex());
    return new Reduction.DistinctCount(
        catalog.internAggregation(
            new AggregationKey(filterIndex, groupIndexes, List.of(memberIndex))),
        partitionLocal);
  }

  private int internMeasure(Variable.Aggregate aggregate) {
    Expression argument = aggregate.argument();
    Integer columnIndex = argument == null ? null : catalog.internColumn(argument, filterIndex);
    return catalog.internMeasure(
        catalog.internAggregation(aggregationKey), new Measure(aggregate.kind(), columnIndex));
  }

  /** Returns the log column of a reference to a group key. */
  private int internKey(Expression reference) {
    if (!(findVariable(reference) instanceof Variable.GroupKey(Expression expression))) {
      throw new IllegalArgumentException("reference=" + reference + " is not a group key");
    }
    return catalog.internColumn(expression, filterIndex);
  }

  private @Nullable Variable findVariable(Expression expression) {
    return expression instanceof ColumnReference column
        ? query.variables().get(column.index())
        : null;
  }

  private static Stream<Expression> listExpressions(List<NamedExpression> columns) {
    return columns.stream().map(NamedExpression::expression);
  }

  private static List<Column> listColumns(List<NamedExpression> columns) {
    return columns.stream()
        .map(column -> new Column(column.name(), column.expression().type()))
        .toList();
  }
}
