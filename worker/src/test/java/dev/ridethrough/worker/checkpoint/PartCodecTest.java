package dev.ridethrough.worker.checkpoint;

import static dev.ridethrough.worker.state.operator.OperatorFixtures.FLAG;
import static dev.ridethrough.worker.state.operator.OperatorFixtures.KEY;
import static dev.ridethrough.worker.state.operator.OperatorFixtures.SUM;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.plan.AggregationPlan;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.worker.state.operator.AggregationState;
import dev.ridethrough.worker.state.operator.OperatorFixtures;
import dev.ridethrough.worker.state.partition.StoredRows;
import dev.ridethrough.worker.state.segment.Segment;
import java.util.List;
import org.junit.jupiter.api.Test;

class PartCodecTest {
  private static final JobPlan PLAN =
      OperatorFixtures.createPlan(
          new AggregationPlan(FLAG, List.of(KEY), List.of(), List.of(SUM)), 1);

  /** No other child of the partition has a key that would give the window its result. */
  @Test
  void keepsSliceWhoseRowsFailedTheFilterWhenItSelectsNoKey() {
    AggregationState parent = new AggregationState(PLAN, 0, 0);
    byte[] bytes =
        PartCodec.encodeRows(
            parent, List.of(createRows(parent, 0, false), createRows(parent, 1_000, true)));

    assertThat(
            PartCodec.decodeSelectedRows(new AggregationState(PLAN, 0, 0), bytes, _ -> new int[0]))
        .extracting(StoredRows::startMillis)
        .containsExactly(0L);
  }

  private static StoredRows createRows(
      AggregationState state, long startMillis, boolean passesFilter) {
    List<Object> row = OperatorFixtures.createRow(1, 1, 1);
    row.set(FLAG, passesFilter ? 1L : 0L);
    Segment segment =
        OperatorFixtures.createSegment(state, OperatorFixtures.encodeBlocks(PLAN, List.of(row)));
    return new StoredRows(startMillis, null, List.of(segment));
  }
}
