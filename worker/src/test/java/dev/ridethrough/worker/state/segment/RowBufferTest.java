package dev.ridethrough.worker.state.segment;

import static dev.ridethrough.worker.state.operator.OperatorFixtures.ALL_KEYS;
import static dev.ridethrough.worker.state.operator.OperatorFixtures.FLAG;
import static dev.ridethrough.worker.state.operator.OperatorFixtures.KEY;
import static dev.ridethrough.worker.state.operator.OperatorFixtures.LOCAL_COUNT;
import static dev.ridethrough.worker.state.operator.OperatorFixtures.MEMBER_SUMS;
import static dev.ridethrough.worker.state.operator.OperatorFixtures.NUMBER_GROUP;
import static dev.ridethrough.worker.state.operator.OperatorFixtures.SUM;
import static dev.ridethrough.worker.state.operator.OperatorFixtures.TEXT_GROUP;
import static dev.ridethrough.worker.state.operator.OperatorFixtures.createPlan;
import static dev.ridethrough.worker.state.operator.OperatorFixtures.createRow;
import static dev.ridethrough.worker.state.operator.OperatorFixtures.createSegment;
import static dev.ridethrough.worker.state.operator.OperatorFixtures.encodeBlocks;
import static dev.ridethrough.worker.state.operator.OperatorFixtures.reduceSegments;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.plan.AggregationPlan;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.Reduction;
import dev.ridethrough.worker.state.operator.AggregationState;
import dev.ridethrough.worker.state.operator.ReferenceModel;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RowBufferTest {
  private final JobPlan plan = createPlan(MEMBER_SUMS, 1);
  private final AggregationState state = new AggregationState(plan, 0, 0);

  @Test
  void aggregatesOlderPaneWhenNewPaneOpensAndLeavesNewRowsBufferedAtItsClose() {
    Segment older = createSegment(state, encodeBlocks(plan, List.of(createRow(1, 0, 1))));
    Segment newer = createSegment(state, encodeBlocks(plan, List.of(createRow(2, 0, 1))));
    assertThat(state.getAggregatedKeyCount()).isEqualTo(1);

    encodeBlocks(plan, List.of(createRow(3, 0, 1))).forEach(older::addRows);
    assertThat(older.getPresentKeyCount()).isEqualTo(2);
    assertThat(state.getAggregatedKeyCount()).isEqualTo(2);

    encodeBlocks(plan, List.of(createRow(4, 0, 1))).forEach(newer::addRows);
    assertThat(newer.getPresentKeyCount()).isEqualTo(2);
    assertThat(state.getAggregatedKeyCount()).isEqualTo(4);
  }

  @Test
  void reusesReleasedSlotsWithoutTheirKeysOrCarries() {
    List<List<Object>> overflowingRows =
        LongStream.range(0, 200).mapToObj(row -> createRow(row / 2, 0, Long.MAX_VALUE)).toList();
    Segment released = createSegment(state, encodeBlocks(plan, overflowingRows));
    assertThat(released.getPresentKeyCount()).isEqualTo(100);
    long[] releasedSums = released.getSlots().getMeasures()[0].getLower().getLows();
    released.release();

    List<List<Object>> rows =
        LongStream.range(0, 50).mapToObj(key -> createRow(2 * key, 0, key)).toList();
    Segment segment = createSegment(state, encodeBlocks(plan, rows));
    ReferenceModel model = new ReferenceModel(MEMBER_SUMS);
    rows.forEach(model::addRow);
    for (Reduction reduction : List.of(LOCAL_COUNT, new Reduction.TopMembers(0, 0, true, 3))) {
      model.checkTable(reduction, reduceSegments(plan, state, reduction, segment), true);
    }
    assertThat(segment.getSlots().getMeasures()[0].getLower().getLows()).isSameAs(releasedSums);
  }

  @Test
  void unpacksValuesOfEveryBitWidthFromUnalignedSlices() {
    AggregationPlan sums = new AggregationPlan(FLAG, List.of(KEY), List.of(), List.of(SUM));
    JobPlan sumPlan = createPlan(sums, 1);
    AggregationState sumState = new AggregationState(sumPlan, 0, 0);
    Segment segment = sumState.createSegment();
    ReferenceModel model = new ReferenceModel(sums);
    SplittableRandom random = new SplittableRandom(1);
    for (int width = 1; width <= Long.SIZE; width++) {
      int shift = Long.SIZE - width;
      List<List<Object>> rows =
          LongStream.range(0, 100)
              .mapToObj(
                  key ->
                      Arrays.<Object>asList(
                          key, 0L, null, 0L, random.nextLong() >> shift, key % 11 == 0 ? 0L : 1L))
              .toList();
      rows.forEach(model::addRow);
      encodeBlocks(sumPlan, rows).forEach(segment::addRows);
    }
    model.checkTable(ALL_KEYS, reduceSegments(sumPlan, sumState, ALL_KEYS, segment), true);
  }

  /** A NULL key has the hash of 0 or of the empty string, so some proposed IDs are wrong. */
  @Test
  void matchesModelWhenKeysAreVerifiedInSeparatePass() {
    Reduction ranking = new Reduction.TopMembers(0, 0, true, 3);
    checkLargeDictionary(List.of(NUMBER_GROUP), List.of(KEY), ranking, LOCAL_COUNT);
    checkLargeDictionary(List.of(KEY), List.of(TEXT_GROUP), ranking, LOCAL_COUNT);
    checkLargeDictionary(List.of(TEXT_GROUP, NUMBER_GROUP), List.of(), ALL_KEYS);
  }

  private static void checkLargeDictionary(
      List<Integer> groupColumns, List<Integer> memberColumns, Reduction... reductions) {
    AggregationPlan aggregation =
        new AggregationPlan(FLAG, groupColumns, memberColumns, List.of(SUM));
    JobPlan largePlan = createPlan(aggregation, 1);
    AggregationState largeState = new AggregationState(largePlan, 0, 0);
    Segment[] segments = {largeState.createSegment(), largeState.createSegment()};
    ReferenceModel model = new ReferenceModel(aggregation);
    SplittableRandom random = new SplittableRandom(2);
    for (int batch = 0; batch < 50; batch++) {
      List<List<Object>> rows = Stream.generate(() -> drawRow(random)).limit(3000).toList();
      rows.forEach(model::addRow);
      encodeBlocks(largePlan, rows).forEach(segments[random.nextInt(2)]::addRows);
    }
    for (Reduction reduction : reductions) {
      model.checkTable(reduction, reduceSegments(largePlan, largeState, reduction, segments), true);
    }
    assertThat(largeState.getKeyCount()).isGreaterThan(40_000);
  }

  private static List<Object> drawRow(SplittableRandom random) {
    long key = random.nextLong(20_000);
    String text = new String[] {null, "", "name-" + key, "name-" + key}[random.nextInt(4)];
    Long group = new Long[] {null, 0L, key % 7, 7 + key % 5}[random.nextInt(4)];
    return Arrays.asList(
        key << 20, group, text, 0L, random.nextLong(-50, 1000), random.nextInt(20) == 0 ? 0L : 1L);
  }
}
