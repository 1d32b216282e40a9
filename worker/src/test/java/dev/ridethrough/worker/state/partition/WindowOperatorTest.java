package dev.ridethrough.worker.state.partition;

import static dev.ridethrough.worker.state.operator.OperatorFixtures.LOCAL_COUNT;
import static dev.ridethrough.worker.state.operator.OperatorFixtures.MEMBER_SUMS;
import static dev.ridethrough.worker.state.operator.OperatorFixtures.TIME;
import static dev.ridethrough.worker.state.operator.OperatorFixtures.createPlan;
import static dev.ridethrough.worker.state.operator.OperatorFixtures.createRow;
import static dev.ridethrough.worker.state.operator.OperatorFixtures.createSegment;
import static dev.ridethrough.worker.state.operator.OperatorFixtures.encodeBlocks;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.block.PaneTerm;
import dev.ridethrough.core.merge.PartialBatch;
import dev.ridethrough.core.merge.WindowPartial;
import dev.ridethrough.core.plan.CumulativeWindow;
import dev.ridethrough.core.plan.ErrorBudget;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.PaneLayout;
import dev.ridethrough.core.plan.Reduction;
import dev.ridethrough.core.plan.SlidingWindow;
import dev.ridethrough.core.plan.WindowEnds;
import dev.ridethrough.core.plan.WindowSpec;
import dev.ridethrough.core.time.TimeRanges;
import dev.ridethrough.worker.merge.OperatorPlan;
import dev.ridethrough.worker.state.approximation.Completeness;
import dev.ridethrough.worker.state.operator.AggregationState;
import dev.ridethrough.worker.state.operator.ReducedTable;
import dev.ridethrough.worker.state.operator.ReferenceModel;
import dev.ridethrough.worker.state.partial.PartialMerger;
import dev.ridethrough.worker.state.segment.Segment;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WindowOperatorTest {
  private static final PaneTerm TERM = new PaneTerm(0, 1);
  private static final long PANE_MILLIS = 1_000;
  private static final JobPlan PLAN = createPlan(MEMBER_SUMS, 1);
  private static final List<Reduction> REDUCTIONS =
      List.of(new Reduction.TopMembers(0, 0, true, 5), LOCAL_COUNT);
  private static final Completeness LOSSY =
      new Completeness(REDUCTIONS, 0.1, 0, 1, PANE_MILLIS, PANE_MILLIS, null, null);
  private static final TimeRanges ALL_ENDS = TimeRanges.of(0, Long.MAX_VALUE);
  private static final WindowSpec HOUR_BY_SECOND = new SlidingWindow(3_600_000, PANE_MILLIS);

  private static final WindowSpec DAY_BY_SECOND =
      new CumulativeWindow(86_400_000, PANE_MILLIS, 0, null);

  private final SplittableRandom random = new SplittableRandom(1);
  private final NavigableMap<Long, List<List<Object>>> rowsByPane = new TreeMap<>();

  @ParameterizedTest
  @CsvSource({
    "1,1,false",
    "4,4,false",
    "5,1,false",
    "6,2,false",
    "18,1,false",
    "18,1,true",
    "12,3,true"
  })
  void emitsEveryWindowAfterRestoringAtEveryPosition(
      int sizePanes, int slidePanes, boolean cumulative) {
    WindowSpec window =
        cumulative
            ? new CumulativeWindow(sizePanes * PANE_MILLIS, slidePanes * PANE_MILLIS, 0, null)
            : new SlidingWindow(sizePanes * PANE_MILLIS, slidePanes * PANE_MILLIS);
    long endMillis = 36 * PANE_MILLIS;
    generateRandomPanes(endMillis);
    long approximateCount = 0;
    for (long position = 0; position < endMillis; position += PANE_MILLIS) {
      for (Completeness completeness : List.of(Completeness.EXACT, LOSSY)) {
        Instance primary = new Instance(window);
        primary.readPanes(0, position);
        Instance standby = primary.restoreStandby(position, completeness);
        // A second takeover, before any replay, backs up restored state.
        Instance successor = standby.restoreStandby(position, Completeness.EXACT);
        successor.addBackedUpPane(position, completeness);
        successor.readPanes(position + PANE_MILLIS, endMillis);
        successor.readPanes(successor.operator.findUnreadPanes(endMillis));

        successor.checkBatches(endMillis);
        if (completeness.equals(Completeness.EXACT)) {
          assertThat(successor.batches).allMatch(PartialBatch::exact);
        }
        approximateCount += successor.batches.stream().filter(batch -> !batch.exact()).count();
      }
    }
    assertThat(approximateCount).isPositive();
  }

  @ParameterizedTest
  @CsvSource({"1,false", "1,true", "4,false", "4,true"})
  void usesEarlyPartialsOnlyIfNoRowFollows(int sizePanes, boolean hasFurtherRows) {
    long endMillis = sizePanes * PANE_MILLIS;
    long lastStartMillis = endMillis - PANE_MILLIS;
    LongStream.range(0, sizePanes).forEach(index -> generatePane(index * PANE_MILLIS, 200));
    Instance instance = new Instance(new SlidingWindow(endMillis, endMillis));
    instance.readPanes(0, lastStartMillis);
    List<List<Object>> rows = rowsByPane.get(lastStartMillis);
    int earlyCount = hasFurtherRows ? 100 : rows.size();
    Pane pane =
        new Pane(lastStartMillis, List.of(instance.aggregation.createSegment()), 0, 0, false);
    RowRouter router = new RowRouter(PLAN, 0);
    encodeBlocks(PLAN, rows.subList(0, earlyCount))
        .forEach(block -> pane.addBlock(block, router, pane.getSegment(0)::addRows));

    assertThat(instance.operator.computeEarlyBatch(pane.getStartMillis(), pane, TERM)).isNotNull();
    assertThat(instance.operator.computeEarlyBatch(pane.getStartMillis(), pane, TERM)).isNull();
    encodeBlocks(PLAN, rows.subList(earlyCount, rows.size()), 2)
        .forEach(block -> pane.addBlock(block, router, pane.getSegment(0)::addRows));
    instance.operator.addPanes(TimeRanges.of(lastStartMillis, endMillis), List.of(pane));
    instance.emitWindows(Long.MAX_VALUE);

    instance.checkBatches(endMillis);
  }

  @ParameterizedTest
  @CsvSource({"true,1", "false,9"})
  void mergesStepsOfCumulativeWindow(boolean finishesWindows, int maxSegmentCount) {
    generateRandomPanes(100_000);
    Instance instance = new Instance(DAY_BY_SECOND);
    for (long startMillis = 0; startMillis < 100_000; startMillis += PANE_MILLIS) {
      instance.readPanes(startMillis, startMillis + PANE_MILLIS);
      if (finishesWindows) {
        instance.operator.dropFinishedWindows(instance.exactEnds);
      }
      assertThat(instance.operator.streamSegments()).hasSizeLessThanOrEqualTo(maxSegmentCount);
    }
    instance.checkBatches(100_000);
  }

  @Test
  void refusesCumulativeBackupThatContainsEndOfUnfinishedWindow() {
    LongStream.range(0, 5).forEach(index -> generatePane(index * PANE_MILLIS, 10));
    Instance standby = new Instance(DAY_BY_SECOND);
    standby.skipWindows(WindowEnds.createEnds(DAY_BY_SECOND, 1_000, 3_000));

    assertThat(
            standby.operator.restoreSlice(
                0, TimeRanges.of(0, 5_000), standby.createPane(0).getSegment(0), 1))
        .isFalse();
    assertThat(
            standby.operator.restoreSlice(
                0, TimeRanges.of(0, 4_000), standby.createPane(0).getSegment(0), 1))
        .isTrue();
  }

  @Test
  void backsUpCumulativeWindowWithEightUnfinishedSteps() {
    assertBackupCoversUnfinishedSteps(8);
  }

  @Test
  void backsUpCumulativeWindowWithMoreUnfinishedSteps() {
    assertBackupCoversUnfinishedSteps(12);
  }

  private void assertBackupCoversUnfinishedSteps(int stepCount) {
    LongStream.range(0, stepCount).forEach(index -> generatePane(index * PANE_MILLIS, 10));
    long endMillis = stepCount * PANE_MILLIS;
    Instance primary = new Instance(DAY_BY_SECOND);

    primary.readPanes(0, endMillis);

    assertThat(
            TimeRanges.computeUnion(
                primary
                    .operator
                    .streamUnheldSlices(endMillis, TimeRanges.EMPTY)
                    .map(SliceContent::panes)))
        .isEqualTo(TimeRanges.of(0, endMillis));
  }

  @Test
  void addsPaneOfEarlyPartialsToLaterSteps() {
    LongStream.range(0, 4).forEach(index -> generatePane(index * PANE_MILLIS, 50));
    Instance instance = new Instance(DAY_BY_SECOND);
    for (long startMillis = 0; startMillis < 4_000; startMillis += PANE_MILLIS) {
      Pane pane = instance.createPane(startMillis);
      assertThat(instance.operator.computeEarlyBatch(pane.getStartMillis(), pane, TERM))
          .isNotNull();
      instance.addPane(pane);
      instance.emitWindows(Long.MAX_VALUE);
    }
    instance.checkBatches(4_000);
  }

  @Test
  void repairsEveryLevelOfCachedSums() {
    WindowSpec window = new SlidingWindow(130 * PANE_MILLIS, PANE_MILLIS);
    generateRandomPanes(200_000);
    Instance primary = new Instance(window);
    primary.readPanes(0, 140_000);
    Instance standby = primary.restoreStandby(140_000, LOSSY);
    standby.readPanes(standby.operator.findMissingPanes(140_001));
    standby.readPanes(141_000, 330_000);
    assertThat(standby.batches).anyMatch(batch -> !batch.exact());

    standby.readPanes(standby.operator.findUnreadPanes(330_000));

    standby.checkBatches(330_000);
    assertThat(standby.operator.streamSegments()).isEmpty();
  }

  @Test
  void backupsCoverEmptyPanesBetweenSlices() {
    generatePane(2_000, 10);
    generatePane(8_000, 10);
    Instance primary = new Instance(HOUR_BY_SECOND);
    primary.readPanes(0, 9_000);

    Instance standby = primary.restoreStandby(9_000, Completeness.EXACT);

    assertThat(standby.operator.findUnreadPanes(9_000)).isEqualTo(TimeRanges.EMPTY);
    assertThat(primary.operator.streamUnheldSlices(9_000, TimeRanges.of(0, 3_000)))
        .extracting(SliceContent::panes)
        .containsExactly(TimeRanges.of(3_000, 9_000));
  }

  @Test
  void retainsPaneOnceForAllWindows() {
    generatePane(0, 10_000);
    Instance hopping = new Instance(HOUR_BY_SECOND);
    Instance tumbling = new Instance(new SlidingWindow(3_600_000, 3_600_000));

    hopping.readPanes(0, 100_000);
    tumbling.readPanes(0, 100_000);

    assertThat(hopping.countRetainedBytes()).isPositive().isEqualTo(tumbling.countRetainedBytes());
  }

  @Test
  void emitsThousandsOfWindowsInBoundedBatches() {
    generatePane(0, 10);
    Instance instance = new Instance(HOUR_BY_SECOND);
    instance.operator.addPanes(TimeRanges.of(0, 9_000_000), List.of(instance.createPane(0)));

    instance.emitWindows(PANE_MILLIS);
    assertThat(instance.batches).hasSize(1);
    instance.emitWindows(Long.MAX_VALUE);

    assertThat(instance.batches)
        .allMatch(batch -> batch.partials().size() <= StepBudget.MAX_WINDOW_COUNT)
        .flatMap(PartialBatch::partials)
        .hasSize(3_600);
    instance.checkBatches(9_000_000);
    assertThat(instance.operator.streamSegments()).isEmpty();
  }

  @Test
  void buildsSumsOfLargeWindowInSeveralSteps() {
    WindowSpec window = new SlidingWindow(256 * PANE_MILLIS, PANE_MILLIS);
    generatePane(0, 2_000);
    Instance instance = new Instance(window);
    instance.skipWindows(WindowEnds.createEnds(window, PANE_MILLIS, 255_000));
    for (long startMillis = 0; startMillis < 256_000; startMillis += PANE_MILLIS) {
      rowsByPane.put(startMillis, rowsByPane.get(0L));
      instance.addPane(instance.createPane(startMillis));
    }

    assertThat(instance.emitWindows(Long.MAX_VALUE)).isGreaterThan(1);

    assertThat(instance.batches).hasSize(1);
    instance.checkBatches(256_000);
  }

  private void generateRandomPanes(long endMillis) {
    for (long startMillis = 0; startMillis < endMillis; startMillis += PANE_MILLIS) {
      if (random.nextInt(3) > 0) {
        generatePane(startMillis, random.nextInt(1, 30));
      }
    }
  }

  private void generatePane(long startMillis, int rowCount) {
    List<List<Object>> rows = new ArrayList<>();
    for (int index = 0; index < rowCount; index++) {
      long key = random.nextInt(4 * rowCount);
      rows.add(createRow(key, key % 2, random.nextInt(1_000_000)));
      rows.getLast().set(TIME, startMillis);
    }
    rowsByPane.put(startMillis, rows);
  }

  /** An operator with its own dictionary, and the batches that it has emitted. */
  private final class Instance {
    final AggregationState aggregation = new AggregationState(PLAN, 0, 0);
    final List<PartialBatch> batches = new ArrayList<>();
    final WindowSpec window;
    final WindowOperator operator;
    TimeRanges exactEnds = TimeRanges.EMPTY;

    Instance(WindowSpec window) {
      this.window = window;
      OperatorPlan plan = new OperatorPlan(0, 0, window, REDUCTIONS, List.of(0), ErrorBudget.ZERO);
      operator = new WindowOperator(plan, aggregation, 0, PaneLayout.createUniform(PANE_MILLIS));
    }

    void skipWindows(TimeRanges ends) {
      exactEnds = ends;
      operator.dropFinishedWindows(ends);
    }

    Instance restoreStandby(long timeMillis, Completeness completeness) {
      Instance standby = new Instance(window);
      operator.dropFinishedWindows(exactEnds);
      standby.skipWindows(exactEnds);
      standby.aggregation.appendKeys(aggregation.encodeKeys(0, aggregation.getKeyCount()));
      for (SliceContent slice :
          operator.streamUnheldSlices(timeMillis, TimeRanges.EMPTY).toList()) {
        byte[] backup = aggregation.encodeBackup(slice.segments(), completeness);
        standby.operator.restoreSlice(
            slice.startMillis(), slice.panes(), standby.aggregation.decodeBackup(backup), 1);
      }
      return standby;
    }

    void readPanes(TimeRanges panes) {
      panes.ranges().forEach(range -> readPanes(range.startMillis(), range.endMillis()));
    }

    void readPanes(long fromMillis, long toMillis) {
      for (long startMillis = fromMillis; startMillis < toMillis; startMillis += PANE_MILLIS) {
        addPane(createPane(startMillis));
        emitWindows(Long.MAX_VALUE);
      }
    }

    void addBackedUpPane(long startMillis, Completeness completeness) {
      byte[] backup =
          aggregation.encodeBackup(List.of(createPane(startMillis).getSegment(0)), completeness);
      addPane(new Pane(startMillis, List.of(aggregation.decodeBackup(backup)), 0, 1, false));
      emitWindows(Long.MAX_VALUE);
    }

    void addPane(Pane pane) {
      long startMillis = pane.getStartMillis();
      operator.addPanes(TimeRanges.of(startMillis, startMillis + PANE_MILLIS), List.of(pane));
      pane.release();
    }

    Pane createPane(long startMillis) {
      List<List<Object>> rows = rowsByPane.get(startMillis);
      Segment segment =
          createSegment(aggregation, rows == null ? List.of() : encodeBlocks(PLAN, rows));
      return new Pane(startMillis, List.of(segment), 0, 0, false);
    }

    /** Returns the number of steps. */
    int emitWindows(long maxEndMillis) {
      int stepCount = 0;
      while (operator.emitWindows(ALL_ENDS, maxEndMillis, end -> end, this::addBatch)) {
        stepCount++;
      }
      return stepCount;
    }

    long countRetainedBytes() {
      return operator.streamSegments().mapToLong(Segment::getRetainedBytes).sum();
    }

    /** Checks every partial, and that each window up to {@code endMillis} has become exact. */
    void checkBatches(long endMillis) {
      assertThat(exactEnds)
          .isEqualTo(WindowEnds.createEnds(window, window.slideMillis(), endMillis));
      for (PartialBatch batch : batches) {
        for (long end = window.slideMillis(); end <= endMillis; end += window.slideMillis()) {
          if (batch.ends().containsTime(end)) {
            checkWindow(batch, end);
          }
        }
      }
    }

    private void addBatch(PartialBatch batch) {
      assertThat(exactEnds.intersectRanges(batch.ends())).isEqualTo(TimeRanges.EMPTY);
      exactEnds = batch.exact() ? exactEnds.addRanges(batch.ends()) : exactEnds;
      batches.add(batch);
    }

    private void checkWindow(PartialBatch batch, long endMillis) {
      ReferenceModel model = new ReferenceModel(MEMBER_SUMS);
      rowsByPane
          .subMap(window.getStart(endMillis), endMillis)
          .values()
          .forEach(rows -> rows.forEach(model::addRow));
      for (int index = 0; index < REDUCTIONS.size(); index++) {
        PartialMerger merger = new PartialMerger(PLAN, REDUCTIONS.get(index));
        for (WindowPartial partial : batch.partials()) {
          if (partial.endMillis() == endMillis) {
            merger.addPartial(partial.reductions().get(index));
          }
        }
        model.checkTable(REDUCTIONS.get(index), ReducedTable.fromMerger(merger), batch.exact());
      }
    }
  }
}
