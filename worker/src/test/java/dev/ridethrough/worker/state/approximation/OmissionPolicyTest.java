package dev.ridethrough.worker.state.approximation;

import static dev.ridethrough.worker.state.operator.OperatorFixtures.LOCAL_COUNT;
import static dev.ridethrough.worker.state.operator.OperatorFixtures.MEMBER_SUMS;
import static dev.ridethrough.worker.state.operator.OperatorFixtures.createPlan;
import static dev.ridethrough.worker.state.operator.OperatorFixtures.createRow;
import static dev.ridethrough.worker.state.operator.OperatorFixtures.createSegment;
import static dev.ridethrough.worker.state.operator.OperatorFixtures.encodeBlocks;
import static dev.ridethrough.worker.state.operator.OperatorFixtures.reduceSegments;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.Reduction;
import dev.ridethrough.worker.state.operator.AggregationState;
import dev.ridethrough.worker.state.operator.Interval;
import dev.ridethrough.worker.state.partial.PartialMerger;
import dev.ridethrough.worker.state.segment.OmittedKeyStatistics;
import dev.ridethrough.worker.state.segment.Segment;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** In each window one key in 50 is heavy, and the backup is taken at 80%. */
class OmissionPolicyTest {
  private static final int KEY_COUNT = 5_000;
  private static final long HEAVY_VALUE = 1_000_000;
  private static final Reduction RANKING = new Reduction.TopMembers(0, 0, true, 20);

  private final JobPlan plan = createPlan(MEMBER_SUMS, 1);
  private final AggregationState state = new AggregationState(plan, 0, 0);
  private final Completeness completeness =
      new Completeness(
          List.of(RANKING, LOCAL_COUNT),
          0.005,
          0,
          1,
          800,
          1000,
          new OmittedKeyStatistics(),
          createHints());

  @Test
  void omitsLightValuesOnlyAfterEarlierWindowsShowSmallGains() {
    byte[] first = encodeBackup(createWindow(HEAVY_VALUE));
    closeWindows(0);
    byte[] later = encodeBackup(createWindow(HEAVY_VALUE));

    assertThat(BackupHeader.fromBackup(first).omitsValues()).isFalse();
    assertThat(later.length).isLessThan(first.length / 4);
    assertThat(getFirstValue(LOCAL_COUNT, state.decodeBackup(later)).lowerBound())
        .isEqualTo(KEY_COUNT);
  }

  @Test
  void keepsEveryValueAfterLightMemberEnteredRanking() {
    closeWindows(2 * HEAVY_VALUE);
    closeWindows(0);

    assertThat(BackupHeader.fromBackup(encodeBackup(createWindow(HEAVY_VALUE))).omitsValues())
        .isFalse();
  }

  @Test
  void keepsExactValuesWhenTheyFallFarBelowHints() {
    closeWindows(0);

    assertThat(BackupHeader.fromBackup(encodeBackup(createWindow(HEAVY_VALUE / 10))).exact())
        .isTrue();
  }

  @Test
  void ranksAbsentMemberExactlyAndNegativeMemberWithinBudget() {
    closeWindows(0);
    Segment window = createWindow(HEAVY_VALUE);
    addRow(window, 1, -HEAVY_VALUE);
    Segment restored = state.decodeBackup(encodeBackup(window));

    addRow(restored, 1, 3 * HEAVY_VALUE);
    assertThat(getWidth(getFirstValue(RANKING, restored))).isBetween(1L, HEAVY_VALUE / 100);
    addRow(restored, KEY_COUNT, 3 * HEAVY_VALUE);
    assertThat(getWidth(getFirstValue(RANKING, restored))).isZero();
  }

  @Test
  void keepsLightMemberOfPaneThatIsHeavyInLongerWindow() {
    closeWindows(0);
    Segment sealedPanes = createWindow(HEAVY_VALUE);
    addRow(sealedPanes, 1, 5 * HEAVY_VALUE);
    Segment restored = state.decodeBackup(encodeBackup(sealedPanes));
    byte[] openPaneBackup =
        state.encodeOpenPaneBackup(
            createWindow(HEAVY_VALUE), completeness, false, List.of(sealedPanes));
    restored.addSegment(state.decodeBackup(openPaneBackup));

    assertThat(BackupHeader.fromBackup(openPaneBackup).omitsValues()).isTrue();
    assertThat(getWidth(getFirstValue(RANKING, restored))).isLessThan(HEAVY_VALUE / 50);
  }

  @Test
  void sendsOnlyChangedKeysInLaterOpenPaneBackup() {
    Segment pane = createWindow(HEAVY_VALUE);
    byte[] whole = state.encodeOpenPaneBackup(pane, Completeness.EXACT, true, List.of());
    addRow(pane, 1, 2 * HEAVY_VALUE);
    byte[] increment = state.encodeOpenPaneBackup(pane, Completeness.EXACT, true, List.of());

    assertThat(increment).hasSizeLessThan(50);
    assertThat(reduceSegments(plan, state, RANKING, state.decodeBackups(List.of(whole, increment))))
        .isEqualTo(reduceSegments(plan, state, RANKING, pane));
  }

  @Test
  void keepsLargeOpenPaneBackupExactUnlessItCanOmit() {
    List<List<Object>> rows =
        LongStream.range(0, 20_000)
            .mapToObj(key -> createRow(key, 0, key % 50 == 0 ? HEAVY_VALUE + key : key))
            .toList();
    Supplier<BackupHeader> openPaneBackup =
        () ->
            BackupHeader.fromBackup(
                state.encodeOpenPaneBackup(
                    createSegment(state, encodeBlocks(plan, rows)), completeness, true, List.of()));

    assertThat(Stream.generate(openPaneBackup).limit(5).map(BackupHeader::exact))
        .containsOnly(true);
    closeWindows(0);
    assertThat(openPaneBackup.get().omitsValues()).isTrue();
  }

  @Test
  void keepsGroupWithLowCutOffInSelfContainedBackupWithoutHistory() {
    PartialMerger merger = new PartialMerger(plan, RANKING);
    merger.addPartial(state.encodePartial(RANKING, List.of(createGroups(HEAVY_VALUE))));
    ScaleHints hints = ScaleHints.fromMergers(plan, 0, 1000, List.of(merger));
    Completeness halfWindow =
        new Completeness(
            List.of(RANKING), 0.005, 0, 1, 500, 1000, new OmittedKeyStatistics(), hints);
    Segment keyPane = createGroups(HEAVY_VALUE / 2);
    byte[] backup =
        SelfContainedBackup.encodeBackup(
                state, List.of(createGroups(HEAVY_VALUE / 2)), halfWindow, keyPane, KEY_COUNT)
            .orElseThrow();

    addRow(keyPane, 5, HEAVY_VALUE);
    Segment restored = SelfContainedBackup.decodeBackup(state, backup, keyPane);

    assertThat(reduceSegments(plan, state, RANKING, restored, keyPane).rows())
        .allMatch(row -> getWidth(row.values().getFirst()) == 0);
  }

  /** Returns five groups. The heavy members of group 0 have 60% of {@code heavyValue}. */
  private Segment createGroups(long heavyValue) {
    List<List<Object>> rows =
        LongStream.range(0, 2 * KEY_COUNT)
            .mapToObj(
                key ->
                    createRow(
                        key,
                        key % 5,
                        key % 51 > 0 ? key % 1_000 : (key % 5 == 0 ? 6 : 10) * heavyValue / 10))
            .toList();
    return createSegment(state, encodeBlocks(plan, rows));
  }

  /** Backs up and closes enough windows, in which a light member gains {@code gain} afterwards. */
  private void closeWindows(long gain) {
    for (int count = 0; count < OmittedKeyStatistics.MIN_SAMPLE_COUNT; count++) {
      Segment window = createWindow(HEAVY_VALUE);
      encodeBackup(window);
      addRow(window, 1, gain);
      state.encodePartial(RANKING, List.of(window));
    }
  }

  private ScaleHints createHints() {
    PartialMerger merger = new PartialMerger(plan, RANKING);
    merger.addPartial(state.encodePartial(RANKING, List.of(createWindow(HEAVY_VALUE))));
    return ScaleHints.fromMergers(plan, 0, 1000, List.of(merger));
  }

  private Segment createWindow(long heavyValue) {
    List<List<Object>> rows =
        LongStream.range(0, KEY_COUNT)
            .mapToObj(key -> createRow(key, 0, key % 50 == 0 ? heavyValue + key : 20 * key))
            .toList();
    return createSegment(state, encodeBlocks(plan, rows));
  }

  private void addRow(Segment segment, long key, long value) {
    encodeBlocks(plan, List.of(createRow(key, 0, value))).forEach(segment::addRows);
  }

  private byte[] encodeBackup(Segment window) {
    return state.encodeBackup(List.of(window), completeness);
  }

  private Interval getFirstValue(Reduction reduction, Segment segment) {
    return reduceSegments(plan, state, reduction, segment).rows().getFirst().values().getFirst();
  }

  private static long getWidth(Interval interval) {
    return interval.upperBound().subtract(interval.lowerBound()).longValueExact();
  }
}
