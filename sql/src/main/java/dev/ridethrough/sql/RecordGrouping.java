package dev.ridethrough.sql;

import dev.ridethrough.core.expression.DoubleBins;
import dev.ridethrough.core.plan.AggregateCall;
import dev.ridethrough.core.plan.ColumnType;
import dev.ridethrough.core.plan.Expression;
import dev.ridethrough.core.plan.Expression.ColumnReference;
import dev.ridethrough.core.plan.Expression.Operator;
import dev.ridethrough.core.plan.Measure;
import dev.ridethrough.core.plan.PlanNode;
import dev.ridethrough.core.plan.PlanNode.TopN.RankFunction;
import dev.ridethrough.core.plan.Reduction;
import dev.ridethrough.core.plan.SortKey;
import dev.ridethrough.sql.AggregationCatalog.AggregationKey;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Plans the GROUP BY over the source's records; see journal/shared-aggregations.md.
 *
 * <p>Each <em>branch</em> reads one reduction. An aggregate that has no measure, such as a
 * percentile, gets a branch whose aggregation has further, hidden keys. An Aggregate node removes
 * those when the window closes, and also computes grouping sets.
 */
final class RecordGrouping {
  /**
   * One reduction. Until the plan is built, its calls refer to a measure by its index, and to the
   * hidden log column {@code c} by {@code ~c}.
   */
  private static final class Branch {
    final Reduction reduction;
    final List<Integer> keyIndexes;
    final boolean isRegrouped;
    final NavigableMap<Integer, ColumnType> types = new TreeMap<>();
    final Map<Variable, Integer> measureIndexes = new LinkedHashMap<>();
    final Map<Variable, AggregateCall> calls = new LinkedHashMap<>();

    /** {@code keyIndexes} are the log columns of the reduction's key. */
    Branch(Reduction reduction, List<Integer> keyIndexes, boolean isRegrouped) {
      this.reduction = reduction;
      this.keyIndexes = keyIndexes;
      this.isRegrouped = isRegrouped;
    }

    ColumnReference referTo(int index, ColumnType type) {
      types.putIfAbsent(index, type);
      return new ColumnReference(index, type);
    }
  }

  private final LogicalQuery query;
  private final LogicalQuery.Grouping grouping;
  private final AggregationCatalog catalog;
  private final List<ColumnReference> readColumns;
  private final @Nullable Integer filterIndex;

  /** For an inner window its start, and then the keys of GROUP BY, over the source's columns. */
  private final List<Expression> keys = new ArrayList<>();

  private final int hiddenStartCount;
  private final Map<Reduction, Branch> branches = new LinkedHashMap<>();
  private @Nullable Branch rankingBranch;

  /**
   * {@code isInner} is true if the window is not that of the result, and {@code isRoot} if the
   * stage computes the result.
   */
  RecordGrouping(LogicalQuery query, AggregationCatalog catalog, boolean isInner, boolean isRoot) {
    this.query = query;
    this.catalog = catalog;
    grouping = Objects.requireNonNull(query.grouping());
    readColumns = query.listGroupedColumns();
    filterIndex = query.filter() == null ? null : catalog.internColumn(query.filter(), null);
    if (isInner) {
      keys.add(
          Expressions.createWindowBound(Operator.WINDOW_START, grouping.time(), query.window()));
    }
    hiddenStartCount = keys.size();
    grouping.keys().forEach(key -> keys.add(query.getKeyExpression(key)));
    if (isRoot
        && query.ranking() instanceof LogicalQuery.Ranking ranking
        && canRankMembers(ranking)) {
      planRankingReduction(ranking);
    }
  }

  PlannedTable planTable() {
    readColumns.forEach(this::planColumn);
    if (branches.isEmpty()) {
      openBranch(List.of());
    }
    // Without an Aggregate node, the keys keep the order of the reduction.
    Branch first = branches.values().iterator().next();
    List<Expression> orderedKeys = new ArrayList<>(keys);
    if (branches.values().stream().noneMatch(branch -> branch.isRegrouped)) {
      orderedKeys.sort(Comparator.comparingInt(key -> first.keyIndexes.indexOf(internColumn(key))));
    }
    Map<Variable, Expression> columns = new HashMap<>();
    for (Expression key : keys) {
      columns.put(
          new Variable.GroupKey(key), new ColumnReference(orderedKeys.indexOf(key), key.type()));
    }
    int keyCount = keys.size();
    if (!grouping.sets().isEmpty()) {
      columns.put(
          Variable.Builtin.GROUPING_ID, new ColumnReference(keyCount++, Expressions.BIGINT));
    }
    List<PlanNode> nodes = new ArrayList<>();
    int shift = 0;
    for (Branch branch : branches.values()) {
      nodes.add(planBranch(branch, orderedKeys, shift, columns));
      shift += nodes.getLast().listColumnTypes().size() - keyCount;
    }
    PlannedTable table =
        new PlannedTable(
            nodes.size() == 1
                ? nodes.getFirst()
                : new PlanNode.OneToOneJoin(List.copyOf(nodes), keyCount),
            columns);
    return hiddenStartCount == 0
        ? table.addWindowBounds()
        : table.withInnerWindow(
            table.getColumn(new Variable.GroupKey(keys.getFirst())), query.window());
  }

  /** Adds the branch's variables to {@code columns}, where earlier branches take {@code shift}. */
  private PlanNode planBranch(
      Branch branch, List<Expression> orderedKeys, int shift, Map<Variable, Expression> columns) {
    List<ColumnReference> keyReferences = new ArrayList<>();
    orderedKeys.forEach(
        key ->
            keyReferences.add(
                new ColumnReference(branch.keyIndexes.indexOf(internColumn(key)), key.type())));
    List<ColumnReference> values = new ArrayList<>();
    branch.types.forEach(
        (index, type) ->
            (index < 0 ? keyReferences : values)
                .add(
                    new ColumnReference(
                        index < 0 ? branch.keyIndexes.indexOf(~index) : index, type)));
    PlanNode exchange =
        new PlanNode.Exchange(
            new PlanNode.AggregateScan(branch.reduction.aggregationIndex()),
            branch.reduction,
            List.copyOf(keyReferences),
            List.copyOf(values));
    if (!branch.isRegrouped) {
      branch.measureIndexes.forEach(
          (variable, index) ->
              columns.put(
                  variable,
                  new ColumnReference(
                      shift + keys.size() + branch.types.headMap(index).size(),
                      Objects.requireNonNull(branch.types.get(index)))));
      return exchange;
    }
    List<AggregateCall> calls = new ArrayList<>();
    branch.calls.forEach(
        (variable, call) -> {
          columns.put(
              variable,
              new ColumnReference(shift + keys.size() + 1 + calls.size(), call.inferType()));
          List<Expression> arguments =
              call.arguments().stream()
                  .map(
                      argument ->
                          Expressions.replaceColumns(
                              argument,
                              column ->
                                  new ColumnReference(
                                      keys.size() + branch.types.headMap(column.index()).size(),
                                      column.type())))
                  .toList();
          calls.add(new AggregateCall(call.kind(), arguments, call.fraction()));
        });
    return new PlanNode.Aggregate(
        exchange,
        Expressions.referToColumns(exchange).subList(0, keys.size()),
        grouping.listSets(hiddenStartCount),
        calls);
  }

  private void planColumn(ColumnReference column) {
    Variable variable = query.getVariable(column);
    switch (variable) {
      case Variable.GroupKey _ -> {}
      case Variable.Aggregate aggregate when column.type().equals(Expressions.VARCHAR) ->
          planTextAggregate(aggregate);
      case Variable.Aggregate aggregate -> planMeasure(aggregate, column.type());
      case Variable.ExactSum(Expression argument) -> planExactSum(variable, argument);
      case Variable.Percentile(
              AggregateCall.Kind kind,
              Expression argument,
              BigDecimal fraction) -> {
        Branch branch = openBranch(List.of(argument));
        branch.calls.put(
            variable,
            new AggregateCall(
                kind,
                List.of(
                    referToHiddenKey(branch, argument),
                    referToMeasure(branch, Measure.Kind.COUNT, null, Expressions.BIGINT)),
                fraction));
      }
      case Variable.DistinctCount(Expression argument) -> planDistinctCount(variable, argument);
      default ->
          throw new IllegalStateException(
              "variable=" + variable + " is neither grouped nor aggregated");
    }
  }

  private void planMeasure(Variable.Aggregate aggregate, ColumnType type) {
    Branch branch = openMainBranch();
    Measure.Kind kind = aggregate.kind();
    ColumnReference value = referToMeasure(branch, kind, aggregate.argument(), type);
    branch.measureIndexes.put(aggregate, value.index());
    if (!branch.isRegrouped) {
      return;
    }
    AggregateCall call;
    if (kind.readsEventTime()) {
      AggregateCall.Kind callKind = AggregateCall.Kind.valueOf(kind.name());
      AggregateCall time =
          new AggregateCall(callKind, Objects.requireNonNull(aggregate.argument()), grouping.time())
              .createTimeCall();
      call =
          new AggregateCall(
              callKind,
              value,
              referToMeasure(
                  branch,
                  Measure.Kind.valueOf(time.kind().name()),
                  time.arguments().getFirst(),
                  Expressions.TIMESTAMP));
    } else {
      call =
          new AggregateCall(
              kind == Measure.Kind.MIN || kind == Measure.Kind.MAX
                  ? AggregateCall.Kind.valueOf(kind.name())
                  : AggregateCall.Kind.SUM,
              value);
    }
    branch.calls.put(aggregate, call);
  }

  /** No measure holds text, so each distinct text is a key. */
  private void planTextAggregate(Variable.Aggregate aggregate) {
    Expression argument = Objects.requireNonNull(aggregate.argument());
    Branch branch = openBranch(List.of(argument));
    List<Expression> arguments = new ArrayList<>(List.of(referToHiddenKey(branch, argument)));
    if (aggregate.kind().readsEventTime()) {
      arguments.add(
          referToMeasure(
              branch,
              aggregate.kind() == Measure.Kind.FIRST_VALUE ? Measure.Kind.MIN : Measure.Kind.MAX,
              grouping.time(),
              Expressions.TIMESTAMP));
    }
    branch.calls.put(
        aggregate,
        new AggregateCall(AggregateCall.Kind.valueOf(aggregate.kind().name()), arguments, null));
  }

  private void planExactSum(Variable variable, Expression argument) {
    Branch branch = openMainBranch();
    Expression low =
        referToMeasure(branch, Measure.Kind.DOUBLE_SUM_LOW, argument, Expressions.BIGINT);
    Expression high =
        referToMeasure(branch, Measure.Kind.DOUBLE_SUM_HIGH, argument, Expressions.BIGINT);
    Expression unitCount =
        Expressions.createCall(
            Operator.ADD,
            Expressions.BIGINT,
            Expressions.createCall(
                Operator.MULTIPLY,
                Expressions.BIGINT,
                high,
                Expressions.createInteger(1L << DoubleBins.LOW_BIT_COUNT)),
            low);
    Expression value =
        Expressions.createCall(
            Operator.BIN_VALUE,
            Expressions.EXACT,
            unitCount,
            referToHiddenKey(branch, createBin(argument)));
    branch.calls.put(variable, new AggregateCall(AggregateCall.Kind.SUM, value));
  }

  /** Counts add across partitions if no (group, member) pair can occur in two of them. */
  private void planDistinctCount(Variable variable, Expression argument) {
    if (!grouping.sets().isEmpty()) {
      Branch branch = openBranch(List.of(argument));
      branch.calls.put(
          variable,
          new AggregateCall(AggregateCall.Kind.COUNT_DISTINCT, referToHiddenKey(branch, argument)));
      return;
    }
    List<Integer> groupIndexes = internSortedColumns(keys);
    int memberIndex = internColumn(argument);
    boolean partitionLocal =
        groupIndexes.contains(catalog.getPartitionKeyIndex())
            || (Expressions.removeGuard(argument) instanceof ColumnReference member
                && member.index() == catalog.getPartitionKeyIndex());
    Reduction reduction =
        new Reduction.DistinctCount(
            catalog.internAggregation(
                new AggregationKey(filterIndex, groupIndexes, List.of(memberIndex))),
            partitionLocal);
    Branch branch =
        branches.computeIfAbsent(reduction, _ -> new Branch(reduction, groupIndexes, false));
    branch.referTo(0, Expressions.BIGINT);
    branch.measureIndexes.put(variable, 0);
  }

  /** Returns the branch of the measures, whose hidden keys are the bins of all exact sums. */
  private Branch openMainBranch() {
    if (rankingBranch != null) {
      return rankingBranch;
    }
    return openBranch(
        readColumns.stream()
            .map(query::getVariable)
            .flatMap(
                variable ->
                    variable instanceof Variable.ExactSum(Expression argument)
                        ? Stream.of(createBin(argument))
                        : Stream.empty())
            .toList());
  }

  /** Columns are sorted, so that GROUP BY a, b and GROUP BY b, a share an aggregation. */
  private Branch openBranch(List<Expression> hiddenKeys) {
    List<Integer> keyIndexes =
        internSortedColumns(Stream.concat(keys.stream(), hiddenKeys.stream()).toList());
    Reduction reduction =
        new Reduction.AllKeys(
            catalog.internAggregation(new AggregationKey(filterIndex, keyIndexes, List.of())));
    return branches.computeIfAbsent(
        reduction,
        _ -> new Branch(reduction, keyIndexes, keyIndexes.size() > keys.size() || regroupsAll()));
  }

  /** A hidden key that is also a key of GROUP BY shares the aggregation of the measures. */
  private boolean regroupsAll() {
    return !grouping.sets().isEmpty()
        || readColumns.stream().anyMatch(column -> keys.contains(findHiddenKey(column)));
  }

  private @Nullable Expression findHiddenKey(ColumnReference column) {
    return switch (query.getVariable(column)) {
      case Variable.Percentile percentile -> percentile.argument();
      case Variable.ExactSum sum -> createBin(sum.argument());
      case Variable.Aggregate aggregate when column.type().equals(Expressions.VARCHAR) ->
          aggregate.argument();
      default -> null;
    };
  }

  /**
   * A reduction may keep only the first N members if no later filter can remove one of them, and
   * the order is the one that TopMembers implements.
   */
  private boolean canRankMembers(LogicalQuery.Ranking ranking) {
    List<SortKey> sortKeys = ranking.sortKeys();
    return ranking.function() == RankFunction.ROW_NUMBER
        && sortKeys.size() > 1
        && query.having() == null
        && grouping.sets().isEmpty()
        && grouping.keys().containsAll(ranking.partitionKeys())
        && query.findVariable(sortKeys.getFirst().expression())
            instanceof Variable.Aggregate aggregate
        && !aggregate.kind().readsEventTime()
        && !sortKeys.getFirst().nullsFirst()
        && sortKeys.stream().skip(1).allMatch(key -> isDefaultMemberOrder(key, ranking))
        && readColumns.stream().allMatch(column -> findHiddenKey(column) == null)
        && query.variables().stream().noneMatch(Variable.DistinctCount.class::isInstance);
  }

  private boolean isDefaultMemberOrder(SortKey sortKey, LogicalQuery.Ranking ranking) {
    Expression expression = sortKey.expression();
    return grouping.keys().contains(expression)
        && !ranking.partitionKeys().contains(expression)
        && !sortKey.descending()
        && (sortKey.nullsFirst()
            || catalog.isNeverNull(internColumn(query.getKeyExpression(expression))));
  }

  private void planRankingReduction(LogicalQuery.Ranking ranking) {
    List<Integer> groupIndexes =
        internSortedColumns(ranking.partitionKeys().stream().map(query::getKeyExpression).toList());
    List<Integer> memberIndexes =
        ranking.sortKeys().stream()
            .skip(1)
            .map(key -> internColumn(query.getKeyExpression(key.expression())))
            .toList();
    List<Integer> keyIndexes =
        Stream.concat(groupIndexes.stream(), memberIndexes.stream()).toList();
    int aggregationIndex =
        catalog.internAggregation(new AggregationKey(filterIndex, groupIndexes, memberIndexes));
    SortKey firstKey = ranking.sortKeys().getFirst();
    Variable.Aggregate aggregate =
        (Variable.Aggregate) Objects.requireNonNull(query.findVariable(firstKey.expression()));
    int measureIndex = internMeasure(aggregationIndex, aggregate.kind(), aggregate.argument());
    // Only with the partition key does a partition have each member's whole value.
    Reduction reduction =
        keyIndexes.contains(catalog.getPartitionKeyIndex())
            ? new Reduction.TopMembers(
                aggregationIndex, measureIndex, firstKey.descending(), ranking.limit())
            : new Reduction.MergedTopMembers(
                aggregationIndex, measureIndex, firstKey.descending(), ranking.limit());
    rankingBranch =
        branches.computeIfAbsent(reduction, _ -> new Branch(reduction, keyIndexes, false));
  }

  private ColumnReference referToMeasure(
      Branch branch, Measure.Kind kind, @Nullable Expression argument, ColumnType type) {
    return branch.referTo(internMeasure(branch.reduction.aggregationIndex(), kind, argument), type);
  }

  private Expression referToHiddenKey(Branch branch, Expression key) {
    return branch.referTo(~internColumn(key), key.type());
  }

  private int internMeasure(
      int aggregationIndex, Measure.Kind kind, @Nullable Expression argument) {
    return catalog.internMeasure(
        aggregationIndex,
        new Measure(
            kind,
            argument == null ? null : internColumn(argument),
            kind.readsEventTime() ? internColumn(grouping.time()) : null));
  }

  private List<Integer> internSortedColumns(List<Expression> expressions) {
    return expressions.stream().map(this::internColumn).distinct().sorted().toList();
  }

  private int internColumn(Expression expression) {
    return catalog.internColumn(expression, filterIndex);
  }

  private static Expression createBin(Expression argument) {
    return Expressions.createCall(Operator.DOUBLE_BIN, Expressions.BIGINT, argument);
  }
}
