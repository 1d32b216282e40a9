package dev.ridethrough.worker.state.operator;

import static dev.ridethrough.worker.state.operator.OperatorFixtures.MEMBER_SUMS;
import static dev.ridethrough.worker.state.operator.OperatorFixtures.createPlan;
import static dev.ridethrough.worker.state.operator.OperatorFixtures.createRow;
import static dev.ridethrough.worker.state.operator.OperatorFixtures.createSegment;
import static dev.ridethrough.worker.state.operator.OperatorFixtures.encodeBlocks;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.block.BlockSet;
import dev.ridethrough.core.block.Manifest;
import dev.ridethrough.core.block.Seal;
import dev.ridethrough.core.merge.PartialBatch;
import dev.ridethrough.core.plan.ErrorBudget;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.Reduction;
import dev.ridethrough.core.plan.SlidingWindow;
import dev.ridethrough.core.time.TimeRanges;
import dev.ridethrough.worker.merge.OperatorPlan;
import dev.ridethrough.worker.state.approximation.Completeness;
import dev.ridethrough.worker.state.partition.Pane;
import dev.ridethrough.worker.state.partition.PaneAssembler;
import dev.ridethrough.worker.state.partition.PartitionState;
import dev.ridethrough.worker.state.segment.Segment;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A partition resumes from a lossy open-pane backup of the first pane of a three-pane window. */
class RestoredPaneTest {
  private static final long PANE_MILLIS = 1_000;
  private static final Reduction RANKING = new Reduction.TopMembers(0, 0, true, 3);

  private final JobPlan plan = createPlan(MEMBER_SUMS, 1);
  private final List<PartialBatch> batches = new ArrayList<>();
  private final PartitionState state =
      new PartitionState(
          plan,
          List.of(createOperator(0, PANE_MILLIS), createOperator(1, 3 * PANE_MILLIS)),
          0,
          0,
          batches::add);

  @Test
  void servesEveryWindowFromPaneWithAllKeys() {
    restoreAndSealPane(false);

    assertThat(batches).singleElement().matches(batch -> !batch.exact());
    assertThat(state.getBacklog().findMissingPanes()).isEqualTo(TimeRanges.EMPTY);
    assertThat(state.getBacklog().findUnreadPanes()).isEqualTo(TimeRanges.of(0, PANE_MILLIS));
  }

  @Test
  void leavesPaneWithOmittedKeysMissingInLongerWindow() {
    restoreAndSealPane(true);

    assertThat(batches).singleElement().matches(batch -> !batch.exact());
    assertThat(state.getBacklog().findMissingPanes()).isEqualTo(TimeRanges.of(0, PANE_MILLIS));

    state
        .getLiveAssembler()
        .applyManifest(new Manifest(0, new Seal(3 * PANE_MILLIS, 0), new BlockSet(), 0));
    assertThat(batches).noneMatch(batch -> batch.operatorIndex() == 1);
  }

  private void restoreAndSealPane(boolean omitsLightKeys) {
    AggregationState primary = new AggregationState(plan, 0, 0);
    List<List<Object>> rows =
        LongStream.range(0, 1_000).mapToObj(key -> createRow(key, 0, 1_001 * key)).toList();
    Completeness completeness =
        new Completeness(List.of(RANKING), 0.01, 0, 1, 950, PANE_MILLIS, null, null);
    byte[] backup =
        primary.encodeBackup(
            List.of(createSegment(primary, encodeBlocks(plan, rows))), completeness);
    state.listAggregations().getFirst().appendKeys(primary.encodeKeys(0, primary.getKeyCount()));
    Segment segment = state.listAggregations().getFirst().decodeBackup(backup);
    PaneAssembler live = state.getLiveAssembler();
    live.restoreOpenPaneBackup(
        new BlockSet(), 1, List.of(new Pane(0, List.of(segment), rows.size(), 1, omitsLightKeys)));
    live.applyManifest(new Manifest(0, new Seal(PANE_MILLIS, 0), new BlockSet(), 0));
  }

  private static OperatorPlan createOperator(int index, long windowMillis) {
    return new OperatorPlan(
        index,
        0,
        new SlidingWindow(windowMillis, windowMillis),
        List.of(RANKING),
        List.of(index),
        new ErrorBudget(new BigDecimal("0.02"), BigDecimal.ZERO));
  }
}
