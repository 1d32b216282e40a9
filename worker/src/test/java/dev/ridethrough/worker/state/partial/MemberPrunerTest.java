package dev.ridethrough.worker.state.partial;

import static dev.ridethrough.worker.state.operator.OperatorFixtures.MEMBER_SUMS;
import static dev.ridethrough.worker.state.operator.OperatorFixtures.VALUE;
import static dev.ridethrough.worker.state.operator.OperatorFixtures.createPlan;
import static dev.ridethrough.worker.state.operator.OperatorFixtures.createRow;
import static dev.ridethrough.worker.state.operator.OperatorFixtures.createSegment;
import static dev.ridethrough.worker.state.operator.OperatorFixtures.encodeBlocks;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.Reduction;
import dev.ridethrough.worker.state.operator.AggregationState;
import dev.ridethrough.worker.state.operator.ReducedTable;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class MemberPrunerTest {
  private static final JobPlan PLAN = createPlan(MEMBER_SUMS, 1);
  private static final int PARTITION_COUNT = 24;
  private static final int ROW_COUNT = 600;

  static IntStream listSeeds() {
    return IntStream.range(0, 24);
  }

  /** Later partitions have further groups, and some have ties, NULLs or sums beyond 64 bits. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void keepsTheFirstMembersOfAllPartitions(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    Reduction ranking = new Reduction.TopMembers(0, 0, seed % 2 == 0, 1 + random.nextInt(12));
    long maxValue = List.of(2L, 1_000L, Long.MAX_VALUE).get(seed % 3);
    List<List<Object>> allRows = new ArrayList<>();
    PartialMerger merger = new PartialMerger(PLAN, ranking);
    for (int partition = 0; partition < PARTITION_COUNT; partition++) {
      List<List<Object>> rows = drawRows(random, partition, maxValue);
      if (random.nextInt(PARTITION_COUNT) == 0) {
        rows.subList(0, ROW_COUNT / 2).forEach(row -> row.set(VALUE, null));
      }
      if (random.nextInt(PARTITION_COUNT) == 0) {
        rows.addAll(List.copyOf(rows));
      }
      allRows.addAll(rows);
      merger.addPartial(encodePartial(ranking, rows));
    }

    PartialMerger expected = new PartialMerger(PLAN, ranking);
    expected.addPartial(encodePartial(ranking, allRows));
    assertThat(ReducedTable.fromMerger(merger).rows())
        .containsExactlyInAnyOrderElementsOf(ReducedTable.fromMerger(expected).rows());
  }

  @Test
  void retainsLittleMoreForManyPartialsThanForFew() {
    SplittableRandom random = new SplittableRandom(1);
    Reduction ranking = new Reduction.TopMembers(0, 0, true, 10);
    PartialMerger merger = new PartialMerger(PLAN, ranking);
    long earlyBytes = 0;
    for (int partition = 0; partition < 2 * PARTITION_COUNT; partition++) {
      merger.addPartial(encodePartial(ranking, drawRows(random, partition, 1_000_000)));
      earlyBytes = partition == 1 ? merger.getRetainedBytes() : earlyBytes;
    }

    assertThat(merger.getRetainedBytes()).isLessThan(4 * earlyBytes);
  }

  private static List<List<Object>> drawRows(
      SplittableRandom random, int partition, long maxValue) {
    List<List<Object>> rows = new ArrayList<>();
    for (int index = 0; index < ROW_COUNT; index++) {
      rows.add(
          createRow(
              index * 100L + partition,
              random.nextInt(60 + partition),
              random.nextLong(-maxValue, maxValue)));
    }
    return rows;
  }

  private static byte[] encodePartial(Reduction ranking, List<List<Object>> rows) {
    AggregationState state = new AggregationState(PLAN, 0, 0);
    return state.encodePartial(ranking, List.of(createSegment(state, encodeBlocks(PLAN, rows))));
  }
}
