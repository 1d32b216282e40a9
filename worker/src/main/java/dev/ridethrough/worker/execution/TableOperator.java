package dev.ridethrough.worker.execution;

import dev.ridethrough.core.plan.PlanNode;
import dev.ridethrough.core.plan.UnsupportedPlanException;
import dev.ridethrough.core.time.TimeRange;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;

/**
 * Executes one {@link PlanNode}. An operator is stateless and deterministic. If its inputs contain
 * the exact tables, its output contains the exact output; and exact inputs give an exact output.
 */
interface TableOperator {
  /** {@code inputs} has a table for each of the node's inputs. */
  IntervalTable computeTable(List<IntervalTable> inputs, TimeRange window);

  static TableOperator createOperator(PlanNode node) {
    return switch (node) {
      case PlanNode.OneToOneJoin join -> new OneToOneJoinOperator(join.keyCount());
      case PlanNode.WindowBounds _ -> new WindowBoundsOperator();
      case PlanNode.Filter filter -> new FilterOperator(filter.predicate());
      case PlanNode.Project project -> new ProjectOperator(project.expressions());
      case PlanNode.TopN topN ->
          new RankOperator(
              topN.partitionIndexes(), topN.sortKeys(), topN.function(), topN.limit(), false);
      case PlanNode.TopCandidates top ->
          new TopCandidatesOperator(
              top.partitionKeys(), top.sortKey(), top.countsDistinctValues(), top.limit());
      case PlanNode.Aggregate aggregate ->
          new AggregateOperator(aggregate.keys(), aggregate.groupingSets(), aggregate.calls());
      case PlanNode.Join join -> new JoinOperator(join.type(), join.condition());
      case PlanNode.Union _ -> new UnionOperator();
      case PlanNode.AggregateScan _, PlanNode.Exchange _ ->
          throw new UnsupportedPlanException(node);
    };
  }

  /** Returns the operator of a ranking whose rows are served. */
  static TableOperator createFinalRanking(PlanNode.TopN topN) {
    return topN.function() == PlanNode.TopN.RankFunction.ROW_NUMBER
        ? new TopNOperator(topN.partitionIndexes(), topN.sortKeys(), topN.limit())
        : new RankOperator(
            topN.partitionIndexes(), topN.sortKeys(), topN.function(), topN.limit(), true);
  }

  /**
   * Executes the tree of {@code node}, given the output of each of its exchanges in their order.
   */
  static IntervalTable executeTree(
      PlanNode node, Iterator<IntervalTable> exchangeTables, TimeRange window) {
    if (node instanceof PlanNode.Exchange) {
      IntervalTable table = exchangeTables.next();
      if (table.isUnavailable()) {
        throw UnavailableTableException.forUncertainKey();
      }
      return table;
    }
    List<IntervalTable> inputs = new ArrayList<>();
    for (PlanNode input : node.listInputs()) {
      inputs.add(executeTree(input, exchangeTables, window));
    }
    return createOperator(node).computeTable(inputs, window);
  }
}
