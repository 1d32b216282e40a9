package dev.ridethrough.benchmarks.operator;

import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.QueryPlan;
import dev.ridethrough.core.plan.Reduction;
import dev.ridethrough.core.result.WindowResult;
import dev.ridethrough.worker.execution.IntervalTable;
import dev.ridethrough.worker.execution.ResultBuilder;
import dev.ridethrough.worker.state.approximation.Completeness;
import dev.ridethrough.worker.state.approximation.ScaleHints;
import dev.ridethrough.worker.state.operator.AggregationState;
import dev.ridethrough.worker.state.partial.PartialMerger;
import dev.ridethrough.worker.state.segment.OmittedKeyStatistics;
import dev.ridethrough.worker.state.segment.Segment;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One aggregation's state in every partition. A {@code Segment[]} is indexed by partition. */
final class PartitionedAggregation {
  private final JobPlan plan;
  private final int aggregationIndex;
  private final AggregationState[] states;

  PartitionedAggregation(JobPlan plan, int aggregationIndex) {
    this.plan = plan;
    this.aggregationIndex = aggregationIndex;
    states = new AggregationState[plan.layout().partitionCount()];
    Arrays.setAll(states, partition -> new AggregationState(plan, aggregationIndex, partition));
  }

  static List<PartitionedAggregation> createAggregations(JobPlan plan) {
    return IntStream.range(0, plan.aggregations().size())
        .mapToObj(index -> new PartitionedAggregation(plan, index))
        .toList();
  }

  static void addSegments(Segment[] targets, Segment[] sources) {
    for (int partition = 0; partition < targets.length; partition++) {
      targets[partition].addSegment(sources[partition]);
    }
  }

  int getIndex() {
    return aggregationIndex;
  }

  boolean hasMembers() {
    return !plan.aggregations().get(aggregationIndex).memberColumnIndexes().isEmpty();
  }

  AggregationState getState(int partition) {
    return states[partition];
  }

  IntStream listPartitions() {
    return IntStream.range(0, states.length);
  }

  /** Returns the reductions of this aggregation, which the windows of both sizes share. */
  List<Reduction> listReductions() {
    return plan.queries().stream()
        .flatMap(query -> query.listReductions().stream())
        .filter(reduction -> reduction.aggregationIndex() == aggregationIndex)
        .distinct()
        .toList();
  }

  Segment[] createSegments() {
    return Arrays.stream(states).map(AggregationState::createSegment).toArray(Segment[]::new);
  }

  List<byte[]> encodePartials(Reduction reduction, List<Segment[]> parts) {
    return listPartitions()
        .mapToObj(
            partition ->
                states[partition].encodePartial(
                    reduction, parts.stream().map(part -> part[partition]).toList()))
        .toList();
  }

  PartialMerger mergePartials(Reduction reduction, List<byte[]> partials) {
    PartialMerger merger = new PartialMerger(plan, reduction);
    partials.forEach(merger::addPartial);
    return merger;
  }

  ScaleHints computeHints(Segment[] window, long windowMillis) {
    List<PartialMerger> mergers =
        listReductions().stream()
            .map(
                reduction ->
                    mergePartials(reduction, encodePartials(reduction, List.<Segment[]>of(window))))
            .toList();
    byte[] bytes =
        ScaleHints.fromMergers(plan, aggregationIndex, windowMillis, mergers).encodeHints();
    return ScaleHints.decodeHints(plan, aggregationIndex, bytes);
  }

  /** Returns the result of each query of this aggregation and window size, by name. */
  Map<String, WindowResult> buildResults(List<Segment[]> parts, long windowMillis, boolean exact) {
    Map<String, WindowResult> results = new LinkedHashMap<>();
    for (int queryIndex = 0; queryIndex < plan.queries().size(); queryIndex++) {
      QueryPlan query = plan.queries().get(queryIndex);
      Reduction reduction = query.listReductions().getFirst();
      if (query.window().sizeMillis() == windowMillis
          && reduction.aggregationIndex() == getIndex()) {
        IntervalTable table =
            mergePartials(reduction, encodePartials(reduction, parts))
                .buildTable(query.listExchanges().getFirst());
        results.put(
            query.name(),
            new ResultBuilder(plan, queryIndex)
                .buildResult(2 * windowMillis, 0, exact, List.of(table)));
      }
    }
    return results;
  }

  /**
   * Returns the completeness that spends {@code budgetShare} of the job's error budget on all
   * partitions.
   */
  Completeness createCompleteness(
      double budgetShare,
      long coveredMillis,
      long windowMillis,
      @Nullable OmittedKeyStatistics gains,
      @Nullable ScaleHints hints) {
    double relativeError = plan.queries().getFirst().errorBudget().relative().doubleValue();
    return new Completeness(
        listReductions(),
        budgetShare * relativeError,
        0,
        states.length,
        coveredMillis,
        windowMillis,
        gains,
        hints);
  }

  /** Encodes backups for standbys that hold every key. */
  List<byte[]> encodeBackups(Segment[] segments, Completeness completeness) {
    return listPartitions()
        .mapToObj(
            partition -> states[partition].encodeBackup(List.of(segments[partition]), completeness))
        .toList();
  }
}
