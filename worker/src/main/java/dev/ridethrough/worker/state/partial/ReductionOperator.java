package dev.ridethrough.worker.state.partial;

import dev.ridethrough.core.plan.Expression;
import dev.ridethrough.core.plan.Measure;
import dev.ridethrough.core.plan.Reduction;
import dev.ridethrough.worker.execution.IntervalColumn;
import dev.ridethrough.worker.execution.IntervalTable;
import dev.ridethrough.worker.state.measure.AggregationSchema;
import dev.ridethrough.worker.state.segment.Snapshot;
import java.util.List;

/**
 * Executes one {@link Reduction}: what a partition sends, what a merger passes on, and the table at
 * the root. Partials of disjoint sets of partitions are merged key by key with the aggregate of
 * each value, so the merge is commutative and associative. An operator is stateless. A {@link
 * Reduction.LocalTable} reads the table of {@link Reduction.AllKeys}, and sends rows instead.
 */
public interface ReductionOperator {
  static ReductionOperator createOperator(Reduction reduction) {
    return switch (reduction) {
      case Reduction.AllKeys _, Reduction.LocalTable _ -> new AllKeysOperator();
      case Reduction.DistinctCount count -> new DistinctCountOperator(count.partitionLocal());
      case Reduction.TopMembers ranking -> new TopMembersOperator(ranking, true);
      case Reduction.MergedTopMembers merged ->
          new TopMembersOperator(merged.createRanking(), false);
    };
  }

  /** Returns the aggregate that merges each of {@link Partial#groupValues}. */
  List<Measure.Kind> listGroupKinds(AggregationSchema schema);

  /** Returns the aggregate that merges each of {@link Partial#memberValues}. */
  List<Measure.Kind> listMemberKinds(AggregationSchema schema);

  /** Returns whether the result can be usable if a backup omits the values of light members. */
  boolean allowsOmission();

  /** Returns whether no two partitions list the same member, so that a merge needs no lookup. */
  boolean hasDisjointMembers();

  /** Returns whether the table has a row for each listed member, and not for each group. */
  boolean outputsMembers();

  /** Reduces the rows of one partition. */
  Partial createPartial(Snapshot snapshot);

  /** Reduces merged partials to the rows of the table, as if no further partial followed. */
  Partial completePartial(Partial merged);

  /** Returns whether a completed partial can still be merged with others that share its members. */
  boolean allowsEarlyCompletion();

  /** Returns a view of one value of a completed partial, for each row of the table. */
  IntervalColumn createValueColumn(Partial completed, Expression.ColumnReference value);

  /** Returns {@link IntervalTable#unlistedBounds} for the table with {@code values}. */
  IntervalColumn createUnlistedBounds(Partial completed, List<Expression.ColumnReference> values);
}
