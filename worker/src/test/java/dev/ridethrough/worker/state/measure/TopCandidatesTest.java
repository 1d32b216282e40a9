package dev.ridethrough.worker.state.measure;

import static dev.ridethrough.worker.state.operator.OperatorFixtures.LOCAL_COUNT;
import static dev.ridethrough.worker.state.operator.OperatorFixtures.MEMBER_SUMS;
import static dev.ridethrough.worker.state.operator.OperatorFixtures.createPlan;
import static dev.ridethrough.worker.state.operator.OperatorFixtures.createSegment;
import static dev.ridethrough.worker.state.operator.OperatorFixtures.encodeBlocks;
import static dev.ridethrough.worker.state.operator.OperatorFixtures.reduceSegments;

import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.Reduction;
import dev.ridethrough.worker.state.operator.AggregationState;
import dev.ridethrough.worker.state.operator.ReferenceModel;
import dev.ridethrough.worker.state.segment.Segment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** The tables are large enough for the pass that keeps the members above a sampled score. */
class TopCandidatesTest {
  private static final int KEY_COUNT = 6_000;

  private interface ValueSource {
    Long drawValue(SplittableRandom random, long group);
  }

  @Test
  void ranksGroupsOfDifferentScales() {
    checkPanes((random, group) -> random.nextLong(1L << 3 * group + 1) * (group % 3 - 1));
  }

  @Test
  void ranksTiesAndSumsThatCancelToZero() {
    checkPanes((random, _) -> random.nextLong(-1, 2));
  }

  @Test
  void ranksNullSumsLast() {
    checkPanes(
        (random, group) ->
            group % 2 == 0 && random.nextInt(500) > 0 ? null : random.nextLong(-9, 0));
  }

  @Test
  void ranksScoresWhoseDifferencesExceed63Bits() {
    checkPanes((random, _) -> random.nextLong() >> 3);
  }

  /** The panes share a dictionary, of which they have most, few and then more keys. */
  private static void checkPanes(ValueSource values) {
    JobPlan plan = createPlan(MEMBER_SUMS, 1);
    AggregationState state = new AggregationState(plan, 0, 0);
    SplittableRandom random = new SplittableRandom(1);
    for (int rowCount : new int[] {2 * KEY_COUNT, KEY_COUNT / 4, 3 * KEY_COUNT}) {
      List<List<Object>> rows = new ArrayList<>();
      for (int row = 0; row < rowCount; row++) {
        long key = random.nextInt(KEY_COUNT);
        long group = Long.numberOfTrailingZeros(key + 1);
        rows.add(Arrays.asList(key, group, null, 0L, values.drawValue(random, group), 1L));
      }
      ReferenceModel model = new ReferenceModel(MEMBER_SUMS);
      rows.forEach(model::addRow);
      Segment segment = createSegment(state, encodeBlocks(plan, rows));
      for (Reduction reduction :
          List.of(
              LOCAL_COUNT,
              new Reduction.TopMembers(0, 0, true, 4),
              new Reduction.TopMembers(0, 0, false, 4))) {
        model.checkTable(reduction, reduceSegments(plan, state, reduction, segment), true);
      }
      segment.release();
    }
  }
}
