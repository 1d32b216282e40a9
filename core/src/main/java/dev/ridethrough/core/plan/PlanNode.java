package dev.ridethrough.core.plan;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * A relational operator over the tables of one window. A query is a tree of them. Every leaf is an
 * {@link AggregateScan}, the only node with state, and every path from a leaf to the root has one
 * {@link Exchange}. The nodes above it run at the root of the merge tree, and those of a {@link
 * Reduction.LocalTable} in each partition when the window closes.
 *
 * <p>A column index refers to the output of the node's input. See journal/plan-tree.md.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "node")
@JsonSubTypes({
  @JsonSubTypes.Type(value = PlanNode.AggregateScan.class, name = "aggregate_scan"),
  @JsonSubTypes.Type(value = PlanNode.Exchange.class, name = "exchange"),
  @JsonSubTypes.Type(value = PlanNode.OneToOneJoin.class, name = "one_to_one_join"),
  @JsonSubTypes.Type(value = PlanNode.WindowBounds.class, name = "window_bounds"),
  @JsonSubTypes.Type(value = PlanNode.Filter.class, name = "filter"),
  @JsonSubTypes.Type(value = PlanNode.Project.class, name = "project"),
  @JsonSubTypes.Type(value = PlanNode.TopN.class, name = "top_n"),
  @JsonSubTypes.Type(value = PlanNode.TopCandidates.class, name = "top_candidates"),
  @JsonSubTypes.Type(value = PlanNode.Aggregate.class, name = "aggregate"),
  @JsonSubTypes.Type(value = PlanNode.Join.class, name = "join"),
  @JsonSubTypes.Type(value = PlanNode.Union.class, name = "union")
})
public sealed interface PlanNode {
  /** The window's rows of one {@link AggregationPlan}: its key columns, then its measures. */
  record AggregateScan(int aggregationIndex) implements PlanNode {}

  /**
   * Merges the input of all partitions, and outputs {@code keys} and then {@code values}.
   *
   * @param keys references to the elements of the reduction's key, which together identify a row
   * @param values references to the reduction's values: its measures, or its distinct count
   */
  record Exchange(
      PlanNode input,
      Reduction reduction,
      List<Expression.ColumnReference> keys,
      List<Expression.ColumnReference> values)
      implements PlanNode {}

  /**
   * Joins inputs that have the same distinct keys in their first {@code keyCount} columns, where
   * NULL is a key value. It outputs the keys, and then the other columns of each input.
   */
  record OneToOneJoin(List<PlanNode> inputs, int keyCount) implements PlanNode {}

  /** Appends the columns window_start and window_end. */
  record WindowBounds(PlanNode input) implements PlanNode {}

  /** Keeps the rows for which {@code predicate} is true. */
  record Filter(PlanNode input, Expression predicate) implements PlanNode {}

  /** Outputs one column for each expression. */
  record Project(PlanNode input, List<Expression> expressions) implements PlanNode {}

  /**
   * Keeps the rows of each group whose rank is at most {@code limit}, and appends two columns: the
   * first sort key, with bounds that also contain the true value at the row's rank, and the rank.
   *
   * @param partitionIndexes the columns that identify a group, which must be exact
   * @param sortKeys a total order if {@code function} is ROW_NUMBER
   */
  record TopN(
      PlanNode input,
      List<Integer> partitionIndexes,
      List<SortKey> sortKeys,
      RankFunction function,
      int limit)
      implements PlanNode {
    /** The SQL function that numbers the rows, from 1. */
    public enum RankFunction {
      ROW_NUMBER,
      RANK,
      DENSE_RANK
    }
  }

  /**
   * Drops some rows that cannot be among the first {@code limit} of their group by {@code sortKey},
   * or among its first {@code limit} distinct values. Only a TopN may read the output.
   */
  record TopCandidates(
      PlanNode input,
      List<Expression> partitionKeys,
      SortKey sortKey,
      boolean countsDistinctValues,
      int limit)
      implements PlanNode {}

  /**
   * Groups the input once for each grouping set. It outputs the keys, which are NULL outside the
   * row's set, then the value of GROUPING() over all keys, and then the calls. An empty input gives
   * no row.
   *
   * @param groupingSets distinct sets of indexes in {@code keys}; a plain GROUP BY has one, with
   *     all
   */
  record Aggregate(
      PlanNode input,
      List<Expression> keys,
      List<List<Integer>> groupingSets,
      List<AggregateCall> calls)
      implements PlanNode {}

  /**
   * Outputs the columns of {@code left} and then those of {@code right}. {@code condition} refers
   * to the same columns.
   */
  record Join(PlanNode left, PlanNode right, JoinType type, Expression condition)
      implements PlanNode {
    /** The inputs whose rows are kept without a match: none, the left one, or both. */
    public enum JoinType {
      INNER,
      LEFT,
      FULL
    }
  }

  /** UNION ALL of inputs with the same column types. */
  record Union(List<PlanNode> inputs) implements PlanNode {}

  default List<PlanNode> listInputs() {
    return switch (this) {
      case AggregateScan _ -> List.of();
      case Exchange exchange -> List.of(exchange.input);
      case OneToOneJoin join -> join.inputs;
      case WindowBounds bounds -> List.of(bounds.input);
      case Filter filter -> List.of(filter.input);
      case Project project -> List.of(project.input);
      case TopN topN -> List.of(topN.input);
      case TopCandidates candidates -> List.of(candidates.input);
      case Aggregate aggregate -> List.of(aggregate.input);
      case Join join -> List.of(join.left, join.right);
      case Union union -> union.inputs;
    };
  }

  /** Returns the expressions of this node, without those of its inputs. */
  default List<Expression> listExpressions() {
    return switch (this) {
      case Filter filter -> List.of(filter.predicate);
      case Project project -> project.expressions;
      case TopN topN -> topN.sortKeys.stream().map(SortKey::expression).toList();
      case Join join -> List.of(join.condition);
      case TopCandidates candidates ->
          Stream.concat(
                  candidates.partitionKeys.stream(), Stream.of(candidates.sortKey.expression()))
              .toList();
      case Aggregate aggregate ->
          Stream.concat(
                  aggregate.keys.stream(),
                  aggregate.calls.stream().flatMap(call -> call.arguments().stream()))
              .toList();
      case AggregateScan _, Exchange _, OneToOneJoin _, WindowBounds _, Union _ -> List.of();
    };
  }

  /** Returns the types of the output columns. */
  default List<ColumnType> listColumnTypes() {
    return new ColumnTypes().describeColumns(this);
  }

  /** Returns all nodes of this subtree in post-order, with those that run in partitions. */
  default Stream<PlanNode> streamAllNodes() {
    return listNodes(PlanNode.class).stream()
        .flatMap(
            node ->
                node instanceof Exchange(_, Reduction.LocalTable local, _, _)
                    ? Stream.concat(local.plan().streamAllNodes(), Stream.of(node))
                    : Stream.of(node));
  }

  /** Returns the nodes of a type in this subtree, in post-order. */
  default <T extends PlanNode> List<T> listNodes(Class<T> type) {
    List<T> nodes = new ArrayList<>();
    for (PlanNode input : listInputs()) {
      nodes.addAll(input.listNodes(type));
    }
    if (type.isInstance(this)) {
      nodes.add(type.cast(this));
    }
    return nodes;
  }
}
