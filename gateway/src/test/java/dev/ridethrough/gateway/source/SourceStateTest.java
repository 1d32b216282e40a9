package dev.ridethrough.gateway.source;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import dev.ridethrough.gateway.batch.CommittedSourceOffset;
import dev.ridethrough.gateway.batch.SourceAdvance;
import dev.ridethrough.gateway.entry.Format1SourceOffset;
import dev.ridethrough.gateway.entry.Format1SourceOffset.OffsetRange;
import dev.ridethrough.gateway.entry.LegacySourcePosition;
import dev.ridethrough.gateway.entry.SourceReport;
import dev.ridethrough.gateway.entry.SourceReport.EventTimes;
import dev.ridethrough.gateway.entry.SourceReport.IdleTime;
import dev.ridethrough.gateway.entry.SourceReport.WritePattern;
import dev.ridethrough.gateway.entry.SourceStatus;
import dev.ridethrough.gateway.entry.SourceStatus.HoldReason;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SourceStateTest {
  private static final long DELAY_MILLIS = 500;
  private static final long ALL_COMMITTED = Long.MAX_VALUE;

  private SourceState state = new SourceState(DELAY_MILLIS);

  @BeforeEach
  void openTopic() {
    state.openTopic("topic", List.of(0L, 7L));
  }

  @Test
  void acceptsOnlyTheFirstOfTwoOverlappingAdvances() {
    SourceAdvance first = createAdvance(0, 11, 0, 1);
    SourceAdvance second = createAdvance(0, 12, 1);
    assertThat(state.canAdvance(second)).isTrue();
    state.applyAdvance(first);
    restoreSnapshot();

    assertThat(state.canAdvance(second)).isFalse();
    assertThat(state.canAdvance(first)).isFalse();
    assertThat(state.hasAdvanced(first)).isTrue();
    assertThat(state.hasAdvanced(second)).isFalse();
    assertThat(state.canAdvance(createAdvance(11, 13, 1))).isTrue();
  }

  @Test
  void resumesATopicThatReturnsAfterASubstitute() {
    state.applyAdvance(createAdvance(0, 11, 0));
    state.openTopic("substitute", List.of(0L));
    assertThat(state.canAdvance(createAdvance(11, 12, 0))).isFalse();
    restoreSnapshot();
    state.openTopic("topic", List.of(0L, 0L, 0L));
    assertThat(listOffsets()).containsExactly(20L, 7L, 0L);
    assertThat(state.canAdvance(createAdvance(11, 12, 0))).isTrue();
  }

  @Test
  void keepsTheOffsetsWhileKafkaAssignsTheFirstTopicId() {
    state = new SourceState(DELAY_MILLIS);
    state.openTopic(SourceState.UNKNOWN_TOPIC_ID, List.of(5L));
    state.openTopic("topic", List.of(0L));
    state.openTopic(SourceState.UNKNOWN_TOPIC_ID, List.of(0L, 0L));
    assertThat(state.getTopicId()).isEqualTo("topic");
    assertThat(listOffsets()).containsExactly(5L, 0L);
  }

  @Test
  void readsATopicThatWasMissingFromItsStart() {
    state = new SourceState(DELAY_MILLIS);
    state.openTopic("", List.of());
    restoreSnapshot();
    state.openTopic("topic", List.of(250L));
    assertThat(listOffsets()).containsExactly(0L);
  }

  @Test
  void storesTheOriginOfRowsUntilTheyAreFinal() {
    for (long rowsEndMillis : List.of(9_000L, 5_000L)) {
      var advance =
          new SourceAdvance("topic", "gap", List.of(), "cluster", rowsEndMillis, rowsEndMillis + 1);
      ByteWriter writer = new ByteWriter();
      advance.writeTo(writer);
      assertThat(SourceAdvance.readFrom(new ByteReader(writer.toByteArray()))).isEqualTo(advance);
      state.applyAdvance(advance);
    }
    restoreSnapshot();

    SourceOrigin origin = state.findOriginOfOpenRows(8_999);
    assertThat(origin).isEqualTo(new SourceOrigin("cluster", "topic", 9_000, 9_001, 0));
    assertThat(origin.mayHaveCopiesIn("other", "mirror")).isTrue();
    assertThat(origin.mayHaveCopiesIn("cluster", "recreated")).isFalse();
    assertThat(origin.mayHaveCopiesIn("other", "topic")).isFalse();
    assertThat(state.findOriginOfOpenRows(9_000)).isNull();
  }

  @Test
  void keepsTheFormerOriginAfterRowsOfAnotherCluster() {
    commitRows("cluster", 0, 9_000, 9_000);
    SourceOrigin origin = state.findOriginOfOpenRows(0);
    state.openTopic("mirror", List.of(0L));
    commitRows("other", 0, 0, 0);
    assertThat(state.findOriginOfOpenRows(0)).as("after invalid messages").isEqualTo(origin);

    commitRows("other", 0, 20_000, 20_000);
    commitRows("other", 0, 30_000, 30_000);
    restoreSnapshot();

    assertThat(state.findFormerOriginOfOpenRows(8_999)).isEqualTo(origin);
    assertThat(state.findFormerOriginOfOpenRows(9_000)).isNull();
    assertThat(state.findOriginOfOpenRows(29_999).mayHaveCopiesIn("cluster", "topic")).isTrue();
  }

  @Test
  void endsTheHistoryAfterTheFirstRowsAndTheWatermarks() {
    state = new SourceState(500);
    state.openTopic("topic", List.of(0L, 0L));
    commitRows("cluster", 0, 1_000, 1_001);
    commitRows("cluster", 0, 9_000, 60_000);
    assertThat(state.findOriginOfOpenRows(0).historyEndMillis()).isEqualTo(8_501);

    commitRows("cluster", 1, 9_000, 9_001);
    assertThat(state.findOriginOfOpenRows(0).historyEndMillis()).isEqualTo(9_001);
  }

  private void commitRows(
      String clusterId, int partitionIndex, long reachedMillis, long rowsEndMillis) {
    var step =
        new SourceAdvance.Step(
            partitionIndex, 0, new CommittedSourceOffset(0, 1, null, reachedMillis));
    state.applyAdvance(
        new SourceAdvance(state.getTopicId(), null, List.of(step), clusterId, rowsEndMillis, 1));
  }

  @Test
  void storesTheCycleOfAReport() {
    var report =
        new SourceReport(
            0,
            1,
            2,
            new EventTimes(3, 4, 5, 6),
            7,
            SourceReport.WritePattern.RARE,
            null,
            SourceStatus.HoldReason.SILENT,
            8,
            new SourceReport.MessageCycle(9, List.of(10L, 11L)));
    state.applyReports("topic", List.of(report), 0);
    restoreSnapshot();

    assertThat(state.listPartitions().getFirst().report()).isEqualTo(report);
  }

  @Test
  void storesTheTruncationsOfACommittedOffset() {
    var next =
        new CommittedSourceOffset(
            11, 100, null, 0, List.of(new CommittedSourceOffset.Truncation(3, 200)));
    state.applyAdvance(
        new SourceAdvance("topic", null, List.of(new SourceAdvance.Step(0, 0, next))));
    restoreSnapshot();
    assertThat(state.listPartitions().getFirst().committedOffset()).isEqualTo(next);
  }

  @Test
  void advancesTheWatermarkUpToUncommittedRows() {
    applyReport(0, 20_000, ALL_COMMITTED, null);
    assertThat(state.getWatermarkMillis()).isZero();

    applyReport(1, 30_000, 15_000, null);
    restoreSnapshot();
    assertThat(state.getWatermarkMillis()).isEqualTo(15_000);

    applyReport(1, 30_000, 29_000, null);
    assertThat(state.getWatermarkMillis()).isEqualTo(19_500);
  }

  @Test
  void followsTheClockOnlyWhileEveryPartitionDoes() {
    IdleTime clock = new IdleTime(90_000, true);
    applyReport(0, 0, ALL_COMMITTED, clock);
    applyReport(1, 0, ALL_COMMITTED, clock);
    assertThat(state.getWatermarkMillis()).isEqualTo(89_500);

    state.applyAdvance(createAdvance(0, 11, 0));

    assertThat(state.getWatermarkMillis()).isZero();
  }

  @Test
  void reportsTheHoldOnlyWhileTheSourceLimitsTheWatermark() {
    assertThat(state.createStatus(true, 0, 12_500))
        .isEqualTo(new SourceStatus(null, null, null, null, null, null));
    applyReport(0, 10_000, ALL_COMMITTED, null);
    applyReport(1, 12_000, ALL_COMMITTED, null);

    assertThat(state.createStatus(true, 0, 12_500))
        .isEqualTo(
            new SourceStatus(0, HoldReason.SILENT, Instant.ofEpochMilli(11_000), 13L, 2.5, null));
    assertThat(state.createStatus(false, 0, 12_500))
        .isEqualTo(new SourceStatus(null, null, null, 13L, 2.5, null));
  }

  @Test
  void keepsAFormat1CommittedOffsetUntilItsBatchIsRepeated() {
    state = new SourceState(DELAY_MILLIS);
    var committedOffset =
        new Format1SourceOffset(1, 8_000, "topic", null, List.of(new OffsetRange(3, 9)));
    var partition =
        new LegacySourcePosition.Partition(CommittedSourceOffset.createInitial(3), null, 0);
    state.restoreLegacy(
        new LegacySourcePosition(
            "topic", false, null, 0, null, committedOffset, List.of(partition)));
    restoreSnapshot();
    assertThat(state.findFormat1SourceOffset()).isEqualTo(committedOffset);
    assertThat(state.getWatermarkMillis()).isEqualTo(8_000);
    assertThat(listOffsets()).containsExactly(3L);

    state.applyAdvance(createAdvance(0, 11, 0));

    assertThat(state.findFormat1SourceOffset()).isNull();
  }

  private void restoreSnapshot() {
    ByteWriter writer = new ByteWriter();
    state.writeTo(writer);
    state = new SourceState(DELAY_MILLIS);
    state.readFrom(new ByteReader(writer.toByteArray()));
  }

  private List<Long> listOffsets() {
    return state.listPartitions().stream().map(each -> each.committedOffset().offset()).toList();
  }

  private void applyReport(int index, long reachedMillis, long uncommittedMillis, IdleTime idle) {
    EventTimes times = new EventTimes(reachedMillis, reachedMillis, 0, uncommittedMillis);
    var report =
        new SourceReport(
            index, 10, 10, times, 0, WritePattern.BUSY, idle, HoldReason.SILENT, 11_000);
    state.applyReports("topic", List.of(report), 0);
  }

  private static SourceAdvance createAdvance(long previousVersion, long version, int... indexes) {
    CommittedSourceOffset next = new CommittedSourceOffset(version, 20, 5, 10_000);
    return new SourceAdvance(
        "topic",
        null,
        IntStream.of(indexes)
            .mapToObj(index -> new SourceAdvance.Step(index, previousVersion, next))
            .toList());
  }
}
