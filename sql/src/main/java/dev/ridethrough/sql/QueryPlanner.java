package dev.ridethrough.sql;

import dev.ridethrough.core.plan.Column;
import dev.ridethrough.core.plan.ColumnType;
import dev.ridethrough.core.plan.ErrorBudget;
import dev.ridethrough.core.plan.Expression;
import dev.ridethrough.core.plan.Expression.ColumnReference;
import dev.ridethrough.core.plan.Measure;
import dev.ridethrough.core.plan.PlanNode;
import dev.ridethrough.core.plan.QueryPlan;
import dev.ridethrough.core.plan.Reduction;
import dev.ridethrough.core.plan.ResultSchema;
import dev.ridethrough.core.plan.SortKey;
import dev.ridethrough.sql.AggregationCatalog.AggregationKey;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the aggregations, reductions and plan nodes of one query; see
 * journal/shared-aggregations.md.
 */
final class QueryPlanner {
  private final LogicalQuery query;
  private final AggregationCatalog catalog;
  private final @Nullable Integer filterIndex;
  private final List<SortKey> sortKeys;
  private final boolean ranksMembers;

  /** The key of the aggregation that has the query's measures. */
  private final AggregationKey aggregationKey;

  private final List<Reduction> reductions = new ArrayList<>();

  /** The key elements and values that the query reads, in the order in which they are output. */
  private final NavigableMap<ReducedColumn, ColumnType> columnTypes =
      new TreeMap<>(
          Comparator.comparingInt(ReducedColumn::reductionIndex)
              .thenComparingInt(ReducedColumn::index));

  /** The value {@code index} of a reduction, or an element of the key that they all have. */
  private record ReducedColumn(int reductionIndex, int index) {
    static final int KEY = -1;
  }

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
    if (limit != null) {
      planRankingReduction(limit);
    }
    PlanNode node = new PlanNode.WindowBounds(planExchanges());
    if (query.having() != null) {
      node = new PlanNode.Filter(node, resolveColumns(query.having()));
    }
    List<Expression> outputs = new ArrayList<>();
    listExpressions(query.keyColumns()).map(this::resolveColumns).forEach(outputs::add);
    listExpressions(query.rowColumns()).map(this::resolveRowColumns).forEach(outputs::add);
    if (limit != null) {
      node = planTopN(node, limit);
      // The ranked value must be within the error budget even if it is not selected.
      outputs.add(referToRankedValue());
    }
    return new QueryPlan(
        name,
        query.window(),
        errorBudget,
        new PlanNode.Project(node, List.copyOf(outputs)),
        new ResultSchema(listColumns(query.keyColumns()), listColumns(query.rowColumns())));
  }

  /** Returns the node that outputs every key and aggregate that the query refers to. */
  private PlanNode planExchanges() {
    Stream.of(
            sortKeys.stream().map(SortKey::expression),
            listExpressions(query.keyColumns()),
            listExpressions(query.rowColumns()),
            Stream.ofNullable(query.having()))
        .flatMap(Function.identity())
        .flatMap(Expression::streamColumns)
        .filter(column -> !(findVariable(column) instanceof Variable.Builtin))
        .forEach(column -> columnTypes.putIfAbsent(planColumn(column), column.type()));
    if (reductions.isEmpty()) {
      reductions.add(new Reduction.AllKeys(catalog.internAggregation(aggregationKey)));
    }
    List<ColumnReference> keys = listReferences(ReducedColumn.KEY);
    List<PlanNode> exchanges = new ArrayList<>();
    for (Reduction reduction : reductions) {
      exchanges.add(
          new PlanNode.Exchange(
              new PlanNode.AggregateScan(reduction.aggregationIndex()),
              reduction,
              keys,
              listReferences(exchanges.size())));
    }
    return exchanges.size() == 1
        ? exchanges.getFirst()
        : new PlanNode.OneToOneJoin(List.copyOf(exchanges), keys.size());
  }

  private List<ColumnReference> listReferences(int reductionIndex) {
    return columnTypes.entrySet().stream()
        .filter(entry -> entry.getKey().reductionIndex == reductionIndex)
        .map(entry -> new ColumnReference(entry.getKey().index, entry.getValue()))
        .toList();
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

  private void planRankingReduction(int limit) {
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
  }

  private PlanNode planTopN(PlanNode input, int limit) {
    return new PlanNode.TopN(
        input,
        listExpressions(query.keyColumns())
            .flatMap(Expression::streamColumns)
            .map(this::findColumnIndex)
            .toList(),
        sortKeys.stream()
            .map(
                key ->
                    new SortKey(
                        resolveColumns(key.expression()), key.descending(), key.nullsFirst()))
            .toList(),
        PlanNode.TopN.RankFunction.ROW_NUMBER,
        limit);
  }

  /** An output that is computed from the ranked value gets the bounds of the row's position. */
  private Expression resolveRowColumns(Expression expression) {
    return expression.replaceSubtrees(
        subtree -> {
          if (!sortKeys.isEmpty()
              && subtree.equals(sortKeys.getFirst().expression())
              && !query.groupKeys().contains(subtree)) {
            return referToRankedValue();
          }
          return subtree instanceof ColumnReference ? resolveColumns(subtree) : null;
        });
  }

  private Expression resolveColumns(Expression expression) {
    return expression.replaceSubtrees(
        subtree ->
            subtree instanceof ColumnReference column
                ? new ColumnReference(findColumnIndex(column), column.type())
                : null);
  }

  private Expression referToRankedValue() {
    return new ColumnReference(columnTypes.size() + 2, sortKeys.getFirst().expression().type());
  }

  /** WindowBounds and then TopN each append two columns to those of the exchanges. */
  private int findColumnIndex(ColumnReference column) {
    return switch (query.variables().get(column.index())) {
      case Variable.Builtin.WINDOW_START -> columnTypes.size();
      case Variable.Builtin.WINDOW_END -> columnTypes.size() + 1;
      case Variable.Builtin.ROW_NUMBER -> columnTypes.size() + 3;
      default -> columnTypes.headMap(planColumn(column)).size();
    };
  }

  private ReducedColumn planColumn(ColumnReference column) {
    return switch (query.variables().get(column.index())) {
      case Variable.Builtin builtin ->
          throw new IllegalArgumentException("column=" + builtin + " is in no reduction");
      case Variable.GroupKey _ -> {
        List<Integer> keyIndexes = new ArrayList<>(aggregationKey.groupIndexes());
        keyIndexes.addAll(aggregationKey.memberIndexes());
        yield new ReducedColumn(ReducedColumn.KEY, keyIndexes.indexOf(internKey(column)));
      }
      case Variable.Aggregate aggregate -> {
        Reduction reduction =
            ranksMembers
                ? reductions.getFirst()
                : new Reduction.AllKeys(catalog.internAggregation(aggregationKey));
        yield internValue(reduction, internMeasure(aggregate));
      }
      case Variable.DistinctCount(Expression argument) ->
          internValue(planDistinctCount(argument), 0);
      case Variable.SourceColumn(String name) ->
          throw new IllegalStateException("column=" + name + " is neither grouped nor aggregated");
    };
  }

  private ReducedColumn internValue(Reduction reduction, int valueIndex) {
    return new ReducedColumn(Expressions.internElement(reductions, reduction), valueIndex);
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
