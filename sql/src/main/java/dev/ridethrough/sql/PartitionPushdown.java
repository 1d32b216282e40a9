package dev.ridethrough.sql;

import dev.ridethrough.core.plan.AggregateCall;
import dev.ridethrough.core.plan.ColumnType;
import dev.ridethrough.core.plan.Expression;
import dev.ridethrough.core.plan.Expression.ColumnReference;
import dev.ridethrough.core.plan.Lookup;
import dev.ridethrough.core.plan.PlanNode;
import dev.ridethrough.core.plan.PlanNode.TopN.RankFunction;
import dev.ridethrough.core.plan.Reduction;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Moves the nodes that drop or combine rows into the partitions, where their keys allow it. A node
 * is <em>local</em> if its output is the union of its outputs for each partition's records.
 */
final class PartitionPushdown {
  /**
   * A rewritten subtree.
   *
   * @param keyColumns if the node is local, its columns that hold the partition key; otherwise null
   * @param reducesRows whether a local node or one of its inputs drops or combines rows
   */
  private record Subtree(PlanNode node, @Nullable Set<Integer> keyColumns, boolean reducesRows) {
    Subtree(PlanNode node) {
      this(node, null, false);
    }

    boolean holdsKey(Expression expression) {
      return keyColumns != null
          && expression instanceof ColumnReference column
          && keyColumns.contains(column.index());
    }

    /** Returns the indexes of the expressions that hold the partition key. */
    Set<Integer> findKeys(List<Expression> expressions) {
      return IntStream.range(0, expressions.size())
          .filter(index -> holdsKey(expressions.get(index)))
          .boxed()
          .collect(Collectors.toSet());
    }

    /** Returns the node as the root of the merge tree reads it. */
    PlanNode mergeRows() {
      return keyColumns != null && reducesRows
          ? createExchange(node, false, listAllColumns(node))
          : node;
    }
  }

  private final AggregationCatalog catalog;

  PartitionPushdown(AggregationCatalog catalog) {
    this.catalog = catalog;
  }

  /** The projection and the final ranking stay at the root. */
  PlanNode rewriteQuery(PlanNode.Project root) {
    if (!(root.input() instanceof PlanNode.TopN topN)) {
      return new PlanNode.Project(rewriteNode(root.input()).mergeRows(), root.expressions());
    }
    Subtree input = rewriteNode(topN.input());
    // ROW_NUMBER keeps only its first rows anyway.
    boolean selectsCandidates =
        topN.function() != RankFunction.ROW_NUMBER
            || (input.keyColumns != null && !readsTable(topN));
    return new PlanNode.Project(
        replaceInput(topN, (selectsCandidates ? selectCandidates(topN, input) : input).mergeRows()),
        root.expressions());
  }

  private Subtree rewriteNode(PlanNode node) {
    return switch (node) {
      case PlanNode.Exchange exchange -> rewriteExchange(exchange);
      case PlanNode.Aggregate aggregate ->
          rewriteAggregate(aggregate, rewriteInput(node, aggregate.input()));
      case PlanNode.TopN topN -> {
        Subtree input = selectCandidates(topN, rewriteNode(topN.input()));
        yield input.keyColumns != null
                && topN.partitionIndexes().stream().anyMatch(input.keyColumns::contains)
                && !readsTable(topN)
            ? new Subtree(replaceInput(topN, input.node), input.keyColumns, true)
            : new Subtree(replaceInput(topN, input.mergeRows()));
      }
      case PlanNode.Filter filter -> {
        Subtree input = rewriteInput(node, filter.input());
        yield new Subtree(
            new PlanNode.Filter(input.node, filter.predicate()), input.keyColumns, true);
      }
      case PlanNode.WindowBounds bounds -> {
        Subtree input = rewriteNode(bounds.input());
        yield new Subtree(
            new PlanNode.WindowBounds(input.node), input.keyColumns, input.reducesRows);
      }
      case PlanNode.Project project ->
          projectColumns(rewriteInput(node, project.input()), project.expressions());
      case PlanNode.OneToOneJoin join ->
          new Subtree(new PlanNode.OneToOneJoin(mergeInputs(node), join.keyCount()));
      case PlanNode.Join join -> {
        List<PlanNode> inputs = mergeInputs(node);
        yield new Subtree(
            new PlanNode.Join(inputs.getFirst(), inputs.getLast(), join.type(), join.condition()));
      }
      case PlanNode.Union _ -> new Subtree(new PlanNode.Union(mergeInputs(node)));
      case PlanNode.AggregateScan _, PlanNode.TopCandidates _ ->
          throw new IllegalArgumentException("node=" + node + " is unexpected before the rewrite");
    };
  }

  /** Only the root reads tables after an aggregation. */
  private Subtree rewriteInput(PlanNode node, PlanNode input) {
    Subtree rewritten = rewriteNode(input);
    return readsTable(node) ? new Subtree(rewritten.mergeRows()) : rewritten;
  }

  private Subtree rewriteExchange(PlanNode.Exchange exchange) {
    int keyIndex = catalog.findPartitionKey(exchange.reduction().aggregationIndex());
    if (!(exchange.reduction() instanceof Reduction.AllKeys) || keyIndex < 0) {
      return new Subtree(exchange);
    }
    return new Subtree(
        exchange,
        IntStream.range(0, exchange.keys().size())
            .filter(index -> exchange.keys().get(index).index() == keyIndex)
            .boxed()
            .collect(Collectors.toSet()),
        false);
  }

  private static Subtree rewriteAggregate(PlanNode.Aggregate aggregate, Subtree input) {
    if (input.keyColumns == null) {
      return new Subtree(replaceInput(aggregate, input.node, aggregate.calls()));
    }
    Set<Integer> keyColumns = new HashSet<>(input.findKeys(aggregate.keys()));
    aggregate.groupingSets().forEach(keyColumns::retainAll);
    if (!keyColumns.isEmpty()) {
      return new Subtree(replaceInput(aggregate, input.node, aggregate.calls()), keyColumns, true);
    }
    if (!aggregate.calls().stream().allMatch(call -> isCombinable(call, input))) {
      return new Subtree(aggregateMergedRows(aggregate, input));
    }
    int firstCallIndex = aggregate.keys().size() + 1;
    List<Integer> outputIndexes =
        new ArrayList<>(IntStream.range(0, firstCallIndex).boxed().toList());
    List<AggregateCall> calls = new ArrayList<>();
    for (AggregateCall call : aggregate.calls()) {
      outputIndexes.add(firstCallIndex + calls.size());
      calls.add(call);
      if (call.kind() == AggregateCall.Kind.FIRST_VALUE
          || call.kind() == AggregateCall.Kind.LAST_VALUE) {
        calls.add(call.createTimeCall());
      }
    }
    return new Subtree(
        createExchange(replaceInput(aggregate, input.node, calls), true, outputIndexes));
  }

  /** The partitions send only the keys and arguments. */
  private static PlanNode aggregateMergedRows(PlanNode.Aggregate aggregate, Subtree input) {
    List<Expression> columns = aggregate.listExpressions().stream().distinct().toList();
    UnaryOperator<List<Expression>> referrer =
        expressions ->
            expressions.stream()
                .<Expression>map(each -> new ColumnReference(columns.indexOf(each), each.type()))
                .toList();
    PlanNode rows = new PlanNode.Project(input.node, columns);
    return new PlanNode.Aggregate(
        createExchange(rows, false, listAllColumns(rows)),
        referrer.apply(aggregate.keys()),
        aggregate.groupingSets(),
        aggregate.calls().stream()
            .map(
                call ->
                    new AggregateCall(
                        call.kind(), referrer.apply(call.arguments()), call.fraction()))
            .toList());
  }

  /** No two partitions count the same value of the partition key. */
  private static boolean isCombinable(AggregateCall call, Subtree input) {
    return switch (call.kind()) {
      case SUM, COUNT, MIN, MAX, FIRST_VALUE, LAST_VALUE -> true;
      case COUNT_DISTINCT -> input.holdsKey(Expressions.removeGuard(call.arguments().getFirst()));
      case PERCENTILE_DISC, PERCENTILE_CONT -> false;
    };
  }

  private static Subtree projectColumns(Subtree input, List<Expression> expressions) {
    return new Subtree(
        new PlanNode.Project(input.node, expressions),
        input.keyColumns == null ? null : input.findKeys(expressions),
        input.reducesRows);
  }

  /** A row that is not among the first of its partition is not among the first of all. */
  private static Subtree selectCandidates(PlanNode.TopN topN, Subtree input) {
    Subtree rows = readsTable(topN) ? new Subtree(input.mergeRows()) : input;
    List<Expression> columns = Expressions.referToColumns(rows.node);
    return new Subtree(
        new PlanNode.TopCandidates(
            rows.node,
            topN.partitionIndexes().stream().map(columns::get).toList(),
            topN.sortKeys().getFirst(),
            topN.function() == RankFunction.DENSE_RANK,
            topN.limit()),
        rows.keyColumns,
        true);
  }

  private List<PlanNode> mergeInputs(PlanNode node) {
    return node.listInputs().stream().map(input -> rewriteNode(input).mergeRows()).toList();
  }

  private static PlanNode createExchange(
      PlanNode plan, boolean combinesGroups, List<Integer> outputIndexes) {
    PlanNode.AggregateScan scan = plan.listNodes(PlanNode.AggregateScan.class).getFirst();
    List<ColumnType> types = plan.listColumnTypes();
    return new PlanNode.Exchange(
        scan,
        new Reduction.LocalTable(scan.aggregationIndex(), plan, combinesGroups),
        List.of(),
        outputIndexes.stream().map(index -> new ColumnReference(index, types.get(index))).toList());
  }

  private static List<Integer> listAllColumns(PlanNode node) {
    return IntStream.range(0, node.listColumnTypes().size()).boxed().toList();
  }

  private static boolean readsTable(PlanNode node) {
    return node.listExpressions().stream().anyMatch(Lookup::containsLookup);
  }

  private static PlanNode replaceInput(PlanNode.TopN topN, PlanNode input) {
    return new PlanNode.TopN(
        input, topN.partitionIndexes(), topN.sortKeys(), topN.function(), topN.limit());
  }

  private static PlanNode replaceInput(
      PlanNode.Aggregate aggregate, PlanNode input, List<AggregateCall> calls) {
    return new PlanNode.Aggregate(input, aggregate.keys(), aggregate.groupingSets(), calls);
  }
}
