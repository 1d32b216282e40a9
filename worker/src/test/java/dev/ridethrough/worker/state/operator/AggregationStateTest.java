package dev.ridethrough.worker.state.operator;

import static dev.ridethrough.worker.state.operator.OperatorFixtures.ALL_KEYS;
import static dev.ridethrough.worker.state.operator.OperatorFixtures.GROUP_SUMS;
import static dev.ridethrough.worker.state.operator.OperatorFixtures.LOCAL_COUNT;
import static dev.ridethrough.worker.state.operator.OperatorFixtures.MEMBER_SUMS;
import static dev.ridethrough.worker.state.operator.OperatorFixtures.createPlan;
import static dev.ridethrough.worker.state.operator.OperatorFixtures.createReplica;
import static dev.ridethrough.worker.state.operator.OperatorFixtures.createRow;
import static dev.ridethrough.worker.state.operator.OperatorFixtures.createSegment;
import static dev.ridethrough.worker.state.operator.OperatorFixtures.encodeBlocks;
import static dev.ridethrough.worker.state.operator.OperatorFixtures.reduceSegments;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ridethrough.core.codec.FormatException;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.Reduction;
import dev.ridethrough.worker.state.approximation.Completeness;
import dev.ridethrough.worker.state.segment.Segment;
import java.math.BigInteger;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class AggregationStateTest {
  private static final Reduction TOP_THREE = new Reduction.TopMembers(0, 0, true, 3);

  private final JobPlan plan = createPlan(MEMBER_SUMS, 1);
  private final AggregationState state = new AggregationState(plan, 0, 0);

  @Test
  void sumDoesNotWrapBeyond64Bits() {
    JobPlan sums = createPlan(GROUP_SUMS, 1);
    AggregationState sumState = new AggregationState(sums, 0, 0);
    Segment segment =
        createSegment(
            sumState, encodeBlocks(sums, Collections.nCopies(5, createRow(1, 1, Long.MIN_VALUE))));
    BigInteger expected = BigInteger.valueOf(Long.MIN_VALUE).multiply(BigInteger.valueOf(5));
    assertThat(reduceSegments(sums, sumState, ALL_KEYS, segment).rows().getFirst().values())
        .containsExactly(new Interval(expected, expected));
  }

  @Test
  void matchesModelWhenInterleavedSegmentsSpanManyAggregationPasses() {
    for (int groupCount : new int[] {5, 70_000}) {
      SplittableRandom random = new SplittableRandom(groupCount);
      AggregationState largeState = new AggregationState(plan, 0, 0);
      Segment[] segments = {largeState.createSegment(), largeState.createSegment()};
      ReferenceModel model = new ReferenceModel(MEMBER_SUMS);
      for (int batch = 0; batch < 60; batch++) {
        List<List<Object>> rows =
            Stream.generate(
                    () ->
                        createRow(
                            random.nextInt(100_000 / groupCount + 1),
                            random.nextInt(groupCount),
                            random.nextInt(-50, 1000)))
                .limit(random.nextInt(5000))
                .toList();
        rows.forEach(model::addRow);
        encodeBlocks(plan, rows).forEach(segments[random.nextInt(2)]::addRows);
      }
      for (Reduction reduction : List.of(TOP_THREE, LOCAL_COUNT)) {
        model.checkTable(reduction, reduceSegments(plan, largeState, reduction, segments), true);
      }
    }
  }

  @Test
  void segmentWithFewRowsStaysSmallWhenDictionaryIsLarge() {
    Segment early = addKeys(0, 2);
    assertThat(early.getPresentKeyCount()).isEqualTo(2);
    addKeys(0, 50_000).release();
    encodeBlocks(plan, List.of(createRow(49_999, 0, 1))).forEach(early::addRows);
    for (Segment segment : List.of(early, addKeys(40_000, 40_003))) {
      assertThat(segment.getPresentKeyCount()).isEqualTo(3);
      assertThat(segment.getRetainedBytes()).isLessThan(1000);
      assertThat(state.encodeBackup(List.of(segment), Completeness.EXACT)).hasSizeLessThan(100);
    }
  }

  @Test
  void compactsOnlyAfterKeysHaveChanged() {
    Segment first = addKeys(0, 1000);
    assertThat(state.compactKeys(List.of(first))).isFalse();
    first.getPresentKeyCount();
    first.release();
    assertThat(state.compactKeys(List.of())).isFalse();

    addKeys(1000, 2000).release();
    Segment live = addKeys(1900, 2100);
    ReducedTable expected = reduceSegments(plan, state, TOP_THREE, live);
    assertThat(state.compactKeys(List.of(live))).isTrue();
    assertThat(state.getKeyCount()).isEqualTo(200);
    assertThat(reduceSegments(plan, state, TOP_THREE, live)).isEqualTo(expected);
  }

  @Test
  void replicaHasNoIndexUntilItAggregatesRows() {
    addKeys(0, 10_000);
    AggregationState replica = createReplica(plan, 0, state, state.getKeyCount());
    assertThat(replica.getRetainedBytes()).isLessThan(13 * 10_000);
    createSegment(
        replica, encodeBlocks(plan, List.of(createRow(9_999, 0, 1), createRow(10_000, 0, 1))));
    assertThat(replica.getKeyCount()).isEqualTo(10_001);
  }

  @Test
  void replicaRejectsKeysAndBackupsThatSkipKeys() {
    byte[] backup = state.encodeBackup(List.of(addKeys(0, 10)), Completeness.EXACT);
    AggregationState replica = createReplica(plan, 0, state, 4);
    assertThatThrownBy(() -> replica.appendKeys(state.encodeKeys(5, 10)))
        .isInstanceOf(FormatException.class)
        .hasMessageContaining("fromId=5");
    assertThatThrownBy(() -> replica.decodeBackup(backup))
        .isInstanceOf(FormatException.class)
        .hasMessageContaining("heldKeyCount=10");
  }

  @Test
  void releasedSegmentCannotBeRead() {
    Segment segment = addKeys(0, 10);
    segment.release();
    assertThatThrownBy(() -> state.encodePartial(TOP_THREE, List.of(segment)))
        .isInstanceOf(IllegalStateException.class);
  }

  /** Returns a new segment with one row for each key, whose value is the key. */
  private Segment addKeys(int fromKey, int toKey) {
    return createSegment(
        state,
        encodeBlocks(
            plan,
            IntStream.range(fromKey, toKey).mapToObj(key -> createRow(key, 0, key)).toList()));
  }
}
