package dev.ridethrough.worker.state.approximation;

import static dev.ridethrough.worker.state.operator.OperatorFixtures.ALL_KEYS;
import static dev.ridethrough.worker.state.operator.OperatorFixtures.GROUP_SUMS;
import static dev.ridethrough.worker.state.operator.OperatorFixtures.MEMBER_SUMS;
import static dev.ridethrough.worker.state.operator.OperatorFixtures.createPlan;
import static dev.ridethrough.worker.state.operator.OperatorFixtures.createReplica;
import static dev.ridethrough.worker.state.operator.OperatorFixtures.createRow;
import static dev.ridethrough.worker.state.operator.OperatorFixtures.createSegment;
import static dev.ridethrough.worker.state.operator.OperatorFixtures.encodeBlocks;
import static dev.ridethrough.worker.state.operator.OperatorFixtures.reduceSegments;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.block.Block;
import dev.ridethrough.core.plan.AggregationPlan;
import dev.ridethrough.core.plan.ColumnType;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.Measure;
import dev.ridethrough.core.plan.Reduction;
import dev.ridethrough.worker.state.operator.AggregationState;
import dev.ridethrough.worker.state.operator.Interval;
import dev.ridethrough.worker.state.operator.OperatorFixtures;
import dev.ridethrough.worker.state.operator.ReducedTable;
import dev.ridethrough.worker.state.partial.PartialMerger;
import dev.ridethrough.worker.state.segment.Segment;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BackupPolicyTest {
  private static final long WINDOW_MILLIS = 1000;
  private static final double RELATIVE_ERROR = 0.005;

  @Test
  void rankingFitsBudgetWhenInputStopsEarlyInWindow() {
    JobPlan plan = createPlan(MEMBER_SUMS, 1);
    AggregationState state = new AggregationState(plan, 0, 0);
    Segment prefix = createSegment(state, encodeMembers(plan, 0, 10_000));
    Reduction ranking = new Reduction.TopMembers(0, 0, true, 20);
    Completeness completeness =
        new Completeness(List.of(ranking), RELATIVE_ERROR, 0, 1, 20, WINDOW_MILLIS, null, null);
    Segment restored = state.decodeBackup(state.encodeBackup(List.of(prefix), completeness));

    Interval first = getFirstValue(reduceSegments(plan, state, ranking, restored));
    assertThat(getWidth(first))
        .isBetween(1L, (long) (2 * RELATIVE_ERROR * first.lowerBound().longValue()));
  }

  @Test
  void sumsOfManyPartitionsFitBudgetAndCancellingGroupStaysExact() {
    int partitionCount = 200;
    JobPlan plan = createPlan(GROUP_SUMS, partitionCount);
    SplittableRandom random = new SplittableRandom(1);
    List<List<Object>> rows = new ArrayList<>();
    for (int key = 0; key < 40_000; key++) {
      int group = key % 10;
      rows.add(
          createRow(
              key,
              group,
              group == 0 ? random.nextInt(-100_000, 100_000) : random.nextInt(-10_000, 100_000)));
    }
    List<Block> blocks = encodeBlocks(plan, rows);
    ScaleHints hints =
        ScaleHints.fromMergers(
            plan, 0, WINDOW_MILLIS, List.of(restorePartitions(plan, blocks, Completeness.EXACT)));

    for (ReducedTable.Row row :
        ReducedTable.fromMerger(
                restorePartitions(
                    plan, blocks, createCompleteness(ALL_KEYS, partitionCount, hints)))
            .rows()) {
      Interval sum = row.values().getFirst();
      if (row.key().getFirst().equals(0L)) {
        assertThat(getWidth(sum)).isZero();
      } else {
        assertThat(getWidth(sum))
            .isBetween(1L, (long) (2 * RELATIVE_ERROR * sum.lowerBound().longValue()));
      }
    }
    // Without hints, the partitions of group 0 might cancel, and the mixed signs reveal that.
    assertThat(
            restoreSums(
                plan, List.of(1_000_000L, -1_000_000L), createCompleteness(ALL_KEYS, 1, null)))
        .isZero();
  }

  @Test
  void higherFanInGivesSmallerSteps() {
    JobPlan plan = createPlan(GROUP_SUMS, 1);
    List<Block> blocks = encodeBlocks(plan, List.of(createRow(1, 1, 1L << 30)));
    ScaleHints hints =
        ScaleHints.fromMergers(
            plan, 0, WINDOW_MILLIS, List.of(restorePartitions(plan, blocks, Completeness.EXACT)));
    long narrowWidth =
        restoreSums(plan, List.of(1L << 30), createCompleteness(ALL_KEYS, 64, hints));
    long wideWidth = restoreSums(plan, List.of(1L << 30), createCompleteness(ALL_KEYS, 1, hints));
    assertThat(wideWidth + 1).isEqualTo(64 * (narrowWidth + 1));
  }

  @Test
  void absoluteErrorIsInDeclaredUnit() {
    JobPlan plan =
        createPlan(
            GROUP_SUMS, 1, ColumnType.Kind.BIGINT, new ColumnType(ColumnType.Kind.DECIMAL, 12, 3));
    Completeness completeness =
        new Completeness(List.of(ALL_KEYS), 0, 1, 1, WINDOW_MILLIS, WINDOW_MILLIS, null, null);
    assertThat(restoreSums(plan, List.of(123_456L), completeness)).isBetween(100L, 2000L);
  }

  @Test
  void keepsTimestampsAndSmallValuesExact() {
    AggregationPlan latest =
        new AggregationPlan(
            null,
            List.of(OperatorFixtures.NUMBER_GROUP),
            List.of(),
            List.of(new Measure(Measure.Kind.MAX, OperatorFixtures.VALUE)));
    JobPlan timestamps =
        createPlan(latest, 1, ColumnType.Kind.BIGINT, ColumnType.of(ColumnType.Kind.TIMESTAMP));
    Completeness completeness = createCompleteness(ALL_KEYS, 1, null);
    assertThat(restoreSums(timestamps, List.of(1L << 40), completeness)).isZero();
    assertThat(restoreSums(createPlan(latest, 1), List.of(1L << 40), completeness)).isPositive();
    assertThat(restoreSums(createPlan(latest, 1), List.of(1000L), completeness)).isZero();
  }

  /** Puts each value in a group of its own under one key, and returns the first group's width. */
  private static long restoreSums(JobPlan plan, List<Long> values, Completeness completeness) {
    List<List<Object>> rows =
        IntStream.range(0, values.size())
            .mapToObj(index -> createRow(1, index + 1, values.get(index)))
            .toList();
    return getWidth(
        getFirstValue(
            ReducedTable.fromMerger(
                restorePartitions(plan, encodeBlocks(plan, rows), completeness))));
  }

  private static PartialMerger restorePartitions(
      JobPlan plan, List<Block> blocks, Completeness completeness) {
    PartialMerger merger = new PartialMerger(plan, ALL_KEYS);
    for (int partition = 0; partition < plan.layout().partitionCount(); partition++) {
      AggregationState state = new AggregationState(plan, 0, partition);
      byte[] backup = state.encodeBackup(List.of(createSegment(state, blocks)), completeness);
      AggregationState replica = createReplica(plan, partition, state, state.getKeyCount());
      merger.addPartial(replica.encodePartial(ALL_KEYS, List.of(replica.decodeBackup(backup))));
    }
    return merger;
  }

  private static Completeness createCompleteness(Reduction reduction, int fanIn, ScaleHints hints) {
    return new Completeness(
        List.of(reduction), RELATIVE_ERROR, 0, fanIn, WINDOW_MILLIS, WINDOW_MILLIS, null, hints);
  }

  private static List<Block> encodeMembers(JobPlan plan, int fromKey, int toKey) {
    return encodeBlocks(
        plan, IntStream.range(fromKey, toKey).mapToObj(key -> createRow(key, 0, key)).toList());
  }

  private static Interval getFirstValue(ReducedTable table) {
    return table.rows().getFirst().values().getFirst();
  }

  private static long getWidth(Interval interval) {
    return interval.upperBound().subtract(interval.lowerBound()).longValueExact();
  }

  private static Interval createInterval(long lowerBound, long upperBound) {
    return new Interval(BigInteger.valueOf(lowerBound), BigInteger.valueOf(upperBound));
  }
}
