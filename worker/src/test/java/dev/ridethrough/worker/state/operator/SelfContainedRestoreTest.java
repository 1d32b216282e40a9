package dev.ridethrough.worker.state.operator;

import static dev.ridethrough.worker.state.operator.OperatorFixtures.LOCAL_COUNT;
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
import dev.ridethrough.core.plan.SlidingWindow;
import dev.ridethrough.core.time.TimeRanges;
import dev.ridethrough.worker.merge.OperatorPlan;
import dev.ridethrough.worker.state.approximation.Completeness;
import dev.ridethrough.worker.state.approximation.SelfContainedBackup;
import dev.ridethrough.worker.state.partial.PartialMerger;
import dev.ridethrough.worker.state.partition.KeyPane;
import dev.ridethrough.worker.state.partition.Pane;
import dev.ridethrough.worker.state.partition.PaneAssembler;
import dev.ridethrough.worker.state.partition.PartitionState;
import dev.ridethrough.worker.state.segment.Segment;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A distinct count over three panes of 1 s, whose first two come from a self-contained backup. They
 * have the keys 0 to 999, and the key pane has the keys 100 to 1,199.
 */
class SelfContainedRestoreTest {
  private static final TimeRanges BACKED_PANES = TimeRanges.of(0, 2_000);

  private final JobPlan plan = createPlan(MEMBER_SUMS, 1);
  private final List<PartialBatch> batches = new ArrayList<>();
  private final PartitionState state =
      new PartitionState(
          plan,
          List.of(
              new OperatorPlan(
                  0,
                  0,
                  new SlidingWindow(3_000, 3_000),
                  List.of(LOCAL_COUNT),
                  List.of(0),
                  new ErrorBudget(new BigDecimal("0.02"), BigDecimal.ZERO))),
          0,
          2_000,
          batches::add);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void countsEveryKeyOnceAlthoughReplayHasReadAPane(boolean closesEarly) {
    restoreBackup();
    assertThat(state.getBacklog().findMissingPanes()).isEqualTo(TimeRanges.EMPTY);
    assertThat(state.listOperators().getFirst().findSlice(2_000, 0))
        .as("a further backup")
        .isEmpty();
    sealPane(openPane(state.openAssembler(TimeRanges.of(0, 1_000)), 0, 0, 500));

    PaneAssembler live = openPane(state.getLiveAssembler(), 2_000, 100, 1_200);
    if (closesEarly) {
      assertThat(state.closeEarly(2_000, (batch, _) -> assertThat(batch.exact()).isFalse()))
          .isTrue();
    }
    sealPane(live);
    sealPane(openPane(state.openAssembler(TimeRanges.of(1_000, 2_000)), 1_000, 500, 1_000));

    assertThat(batches).extracting(PartialBatch::exact).containsExactly(false, true);
    ReferenceModel model = new ReferenceModel(MEMBER_SUMS);
    createRows(0, 1_200).forEach(model::addRow);
    for (PartialBatch batch : batches) {
      PartialMerger merger = new PartialMerger(plan, LOCAL_COUNT);
      merger.addPartial(batch.partials().getFirst().reductions().getFirst());
      model.checkTable(LOCAL_COUNT, ReducedTable.fromMerger(merger), true);
    }
  }

  @Test
  void waitsForReplayIfKeyPaneHasFewerRowsThanAtTheBackup() {
    restoreBackup();

    sealPane(openPane(state.getLiveAssembler(), 2_000, 100, 200));

    assertThat(batches).isEmpty();
    assertThat(state.getBacklog().findMissingPanes()).isEqualTo(BACKED_PANES);
  }

  private void restoreBackup() {
    AggregationState primary = new AggregationState(plan, 0, 0);
    byte[] backup =
        SelfContainedBackup.encodeBackup(
                primary,
                List.of(aggregateKeys(primary, 0, 1_000)),
                new Completeness(List.of(LOCAL_COUNT), 0.01, 0, 1, 2_000, 3_000, null, null),
                aggregateKeys(primary, 100, 1_100),
                100)
            .orElseThrow();
    state
        .listOperators()
        .getFirst()
        .restoreSelfContainedSlice(0, BACKED_PANES, backup, 1, new KeyPane(2_000, 1_000));
  }

  private PaneAssembler openPane(
      PaneAssembler assembler, long startMillis, long fromKey, long toKey) {
    Segment segment = aggregateKeys(state.listAggregations().getFirst(), fromKey, toKey);
    assembler.restoreOpenPaneBackup(
        new BlockSet(),
        1,
        List.of(new Pane(startMillis, List.of(segment), toKey - fromKey, 0, false)));
    return assembler;
  }

  private void sealPane(PaneAssembler assembler) {
    long startMillis = assembler.getSealedTimeMillis();
    assembler.applyManifest(
        new Manifest(startMillis, new Seal(startMillis + 1_000, 0), new BlockSet(), 0));
    while (state.emitPendingWindows(true, Long.MAX_VALUE)) {}
  }

  private Segment aggregateKeys(AggregationState aggregation, long fromKey, long toKey) {
    return createSegment(aggregation, encodeBlocks(plan, createRows(fromKey, toKey)));
  }

  private static List<List<Object>> createRows(long fromKey, long toKey) {
    return LongStream.range(fromKey, toKey).mapToObj(key -> createRow(key, key % 3, 1)).toList();
  }
}
