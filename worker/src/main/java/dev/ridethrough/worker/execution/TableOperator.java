package dev.ridethrough.worker.execution;

import dev.ridethrough.core.plan.PlanNode;
import dev.ridethrough.core.plan.UnsupportedPlanException;
import dev.ridethrough.core.time.TimeRange;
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
          new TopNOperator(topN.partitionIndexes(), topN.sortKeys(), topN.limit());
      case PlanNode.AggregateScan _,
          PlanNode.Exchange _,
          PlanNode.Aggregate _,
          PlanNode.Join _,
          PlanNode.Union _ ->
          throw new UnsupportedPlanException(node);
    };
  }
}
