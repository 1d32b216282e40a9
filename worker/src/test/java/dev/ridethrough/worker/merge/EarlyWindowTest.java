package dev.ridethrough.worker.merge;

import static dev.ridethrough.worker.state.operator.OperatorFixtures.ALL_KEYS;
import static dev.ridethrough.worker.state.operator.OperatorFixtures.GROUP_SUMS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.control.MergerId;
import dev.ridethrough.core.merge.MergeMessage.EarlyDelivery;
import dev.ridethrough.core.merge.PartialBatch;
import dev.ridethrough.core.merge.WindowPartial;
import dev.ridethrough.core.plan.ErrorBudget;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.SlidingWindow;
import dev.ridethrough.core.plan.WindowEnds;
import dev.ridethrough.worker.state.operator.AggregationState;
import dev.ridethrough.worker.state.operator.OperatorFixtures;
import dev.ridethrough.worker.state.operator.ReducedTable;
import dev.ridethrough.worker.state.segment.Segment;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class EarlyWindowTest {
  private static final JobPlan PLAN = OperatorFixtures.createPlan(GROUP_SUMS, 1);
  private static final OperatorPlan OPERATOR =
      new OperatorPlan(
          0, 0, new SlidingWindow(1_000, 1_000), List.of(ALL_KEYS), List.of(0), ErrorBudget.ZERO);

  /** The primary of inputs 0 and 1 fails after their first block, and two standbys take over. */
  @Test
  void mergesTheLatestBatchOfEachInputInAnyOrderOfArrival() {
    List<EarlyDelivery> deliveries =
        new ArrayList<>(
            List.of(
                createDelivery(List.of(0, 1), 1, true),
                createDelivery(List.of(0), 2, false),
                createDelivery(List.of(0), 2, true),
                createDelivery(List.of(1), 2, true),
                createDelivery(List.of(2, 3), 1, true),
                createDelivery(List.of(2, 3), 3, true),
                createDelivery(List.of(2, 3), 3, true),
                createDelivery(List.of(3), 3, true)));
    for (int seed = 0; seed < 200; seed++) {
      Collections.shuffle(deliveries, new Random(seed));
      EarlyWindow window = new EarlyWindow(() -> new OperatorMerger(PLAN, OPERATOR, 0, 4));
      for (EarlyDelivery delivery : deliveries) {
        window.addDelivery(delivery);
        while (window.mergeNextBatch()) {}
      }

      EarlyWindow.Merge merge = window.findMerge();
      assertThat(merge.batch().exact()).as("seed=%d", seed).isTrue();
      assertThat(List.of(merge.digestSum(), merge.blockCount(), getSum(merge)))
          .as("seed=%d", seed)
          .containsOnly(10L);
    }
  }

  /** Each block adds 1 to the sum, and to the digest. */
  private static EarlyDelivery createDelivery(
      List<Integer> inputs, long blockCount, boolean isExact) {
    long sum = blockCount * inputs.size();
    AggregationState state = new AggregationState(PLAN, 0, 0);
    Segment segment =
        OperatorFixtures.createSegment(
            state,
            OperatorFixtures.encodeBlocks(PLAN, List.of(OperatorFixtures.createRow(0, 0, sum))));
    WindowPartial partial =
        new WindowPartial(1_000, 0, List.of(state.encodePartial(ALL_KEYS, List.of(segment))));
    return new EarlyDelivery(
        new UUID(0, 0),
        0,
        new MergerId(0, 0),
        sum,
        Collections.nCopies(inputs.size(), blockCount),
        new PartialBatch(
            0,
            inputs,
            WindowEnds.createEnds(OPERATOR.window(), 1_000, 1_000),
            isExact,
            List.of(partial),
            0));
  }

  private static long getSum(EarlyWindow.Merge merge) {
    return ReducedTable.fromMerger(merge.batch().windows().get(1_000L).reductions().getFirst())
        .rows()
        .getFirst()
        .values()
        .getFirst()
        .lowerBound()
        .longValueExact();
  }
}
