package dev.ridethrough.worker.merge;

import static dev.ridethrough.worker.state.operator.OperatorFixtures.ALL_KEYS;
import static dev.ridethrough.worker.state.operator.OperatorFixtures.GROUP_SUMS;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.ridethrough.core.merge.PartialBatch;
import dev.ridethrough.core.merge.WindowPartial;
import dev.ridethrough.core.plan.ErrorBudget;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.SlidingWindow;
import dev.ridethrough.core.plan.WindowEnds;
import dev.ridethrough.core.plan.WindowSpec;
import dev.ridethrough.worker.state.operator.AggregationState;
import dev.ridethrough.worker.state.operator.Interval;
import dev.ridethrough.worker.state.operator.OperatorFixtures;
import dev.ridethrough.worker.state.operator.ReducedTable;
import dev.ridethrough.worker.state.segment.Segment;
import java.lang.management.ManagementFactory;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class OperatorMergerTest {
  private static final int INPUT_COUNT = 200;
  private static final int GROUP_COUNT = 1_000;
  private static final WindowSpec WINDOW = new SlidingWindow(1_000, 1_000);

  private final JobPlan plan = OperatorFixtures.createPlan(GROUP_SUMS, 1);
  private final OperatorPlan operator =
      new OperatorPlan(0, 0, WINDOW, List.of(ALL_KEYS), List.of(0), ErrorBudget.ZERO);
  private final OperatorMerger merger = new OperatorMerger(plan, operator, 0, INPUT_COUNT);
  private final byte[] partial = encodePartialOfOnes(GROUP_COUNT);

  @Test
  void compactsWindowsThatWaitForOneInputAndEmitsOnePerStep() {
    for (int input = 1; input < INPUT_COUNT; input++) {
      addPartial(input, 1_000);
      addPartial(input, 2_000);
    }
    long expandedBytes = merger.getRetainedBytes();

    merger.compactWindows(Long.MAX_VALUE);
    assertThat(merger.getRetainedBytes()).isLessThan(expandedBytes / 4);
    addPartial(0, 1_000);
    addPartial(0, 2_000);

    assertEmitsOnly(1_000);
    assertEmitsOnly(2_000);
    assertThat(merger.getRetainedBytes()).isZero();
  }

  @Test
  void expandsWindowWhoseEncodedPartialsOutgrowTheirMerge() {
    addPartial(0, 1_000);
    long expandedBytes = merger.getRetainedBytes();
    merger.compactWindows(Long.MAX_VALUE);

    IntStream.range(1, INPUT_COUNT).forEach(input -> addPartial(input, 1_000));

    assertThat((long) INPUT_COUNT * partial.length).isGreaterThan(expandedBytes);
    assertThat(merger.getRetainedBytes()).isEqualTo(expandedBytes);
    assertEmitsOnly(1_000);
  }

  @Test
  void compactsAWindowAgainAfterItsExpansion() {
    addPartial(0, 1_000);
    long expandedBytes = merger.getRetainedBytes();
    merger.compactWindows(Long.MAX_VALUE);
    IntStream.range(1, INPUT_COUNT).forEach(input -> addPartial(input, 1_000));

    merger.compactWindows(Long.MAX_VALUE);

    assertThat(merger.getRetainedBytes()).isLessThan(expandedBytes / 4);
    assertEmitsOnly(1_000);
  }

  @Test
  void emitsACompactedWindowWithoutCopyingTheBacklog() {
    int windowCount = 20_000;
    List<byte[]> reductions = List.of(encodePartialOfOnes(1));
    List<WindowPartial> partials =
        LongStream.rangeClosed(1, windowCount)
            .mapToObj(second -> new WindowPartial(second * 1_000, 0, reductions))
            .toList();
    var ends = WindowEnds.createEnds(WINDOW, 1_000, windowCount * 1_000L);
    OperatorMerger backlogMerger = new OperatorMerger(plan, operator, 0, 1);
    backlogMerger.addBatch(new PartialBatch(0, 0, ends, true, partials));
    backlogMerger.compactWindows(Long.MAX_VALUE);
    List<MergedBatch> batches = new ArrayList<>();
    Consumer<MergedBatch> output = batches::add;
    // The first call also loads classes.
    backlogMerger.emitBatches(0, output);
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long startBytes = threads.getCurrentThreadAllocatedBytes();

    backlogMerger.emitBatches(0, output);

    long allocatedBytes = threads.getCurrentThreadAllocatedBytes() - startBytes;
    assertThat(allocatedBytes).isLessThan(4L * windowCount);
    assertThat(batches).hasSize(2);
  }

  @Test
  void countsEachInputOfCombinedBatchesOnceAndRefusesAnOverlap() {
    PartialBatch combined = combinePartials(1, INPUT_COUNT);
    merger.addBatch(combined);
    addPartial(1, 1_000);

    assertThat(merger.canAddBatch(combinePartials(0, 2))).isFalse();
    assertThat(merger.canAddBatch(combined)).isTrue();
    merger.addBatch(combined);
    addPartial(0, 1_000);
    assertEmitsOnly(1_000);
  }

  private PartialBatch combinePartials(int firstInput, int endInput) {
    return BatchCombiner.combineBatches(
        plan,
        operator,
        IntStream.range(firstInput, endInput)
            .mapToObj(input -> createBatch(input, 1_000))
            .toList());
  }

  private void assertEmitsOnly(long endMillis) {
    List<MergedBatch> batches = new ArrayList<>();
    merger.emitBatches(0, batches::add);

    assertThat(batches).hasSize(1);
    assertThat(batches.getFirst().ends())
        .isEqualTo(WindowEnds.createEnds(WINDOW, endMillis, endMillis));
    BigInteger expectedSum = BigInteger.valueOf(INPUT_COUNT);
    assertThat(
            ReducedTable.fromMerger(
                    batches.getFirst().windows().firstEntry().getValue().reductions().getFirst())
                .rows())
        .hasSize(GROUP_COUNT)
        .allSatisfy(
            row ->
                assertThat(row.values()).containsExactly(new Interval(expectedSum, expectedSum)));
  }

  private void addPartial(int input, long endMillis) {
    merger.addBatch(createBatch(input, endMillis));
  }

  private PartialBatch createBatch(int input, long endMillis) {
    List<WindowPartial> partials = List.of(new WindowPartial(endMillis, 0, List.of(partial)));
    return new PartialBatch(
        0, input, WindowEnds.createEnds(WINDOW, endMillis, endMillis), true, partials);
  }

  private byte[] encodePartialOfOnes(int groupCount) {
    List<List<Object>> rows =
        LongStream.range(0, groupCount)
            .mapToObj(group -> OperatorFixtures.createRow(group, group, 1))
            .toList();
    AggregationState state = new AggregationState(plan, 0, 0);
    Segment segment =
        OperatorFixtures.createSegment(state, OperatorFixtures.encodeBlocks(plan, rows));
    return state.encodePartial(ALL_KEYS, List.of(segment));
  }
}
