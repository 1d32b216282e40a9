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
import dev.ridethrough.gateway.entry.SourceReset;
import dev.ridethrough.gateway.entry.SourceStatus;
import dev.ridethrough.gateway.entry.SourceStatus.HoldReason;
import dev.ridethrough.gateway.entry.TopicIdentity;
import dev.ridethrough.gateway.entry.TopicRanges;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SourceStateTest {
  private static final long DELAY_MILLIS = 500;
  private static final long ALL_COMMITTED = Long.MAX_VALUE;

  private SourceState state = new SourceState(DELAY_MILLIS);

  @BeforeEach
  void openTopic() {
    state.openTopic(createTopic("topic", 0L, 7L));
  }

  @Test
  void storesTheLeaderEpochOfEachOffsetThatWasLookedUp() {
    SourceState unread = new SourceState(0);
    TopicIdentity identity = new TopicIdentity("cluster", "topic");

    unread.openTopic(
        TopicRanges.createUnbounded(identity, List.of(10L)).withLookupEpochs(Map.of(0, 3)));
    assertThat(unread.listPartitions().getFirst().committedOffset())
        .isEqualTo(CommittedSourceOffset.fromLookup(0, 10, 3));

    TopicRanges later =
        TopicRanges.createUnbounded(identity, List.of(20L)).withLookupEpochs(Map.of(0, 4));
    unread.applyReset(new SourceReset(7, 0, later, null));
    assertThat(unread.listPartitions().getFirst().committedOffset())
        .isEqualTo(CommittedSourceOffset.fromLookup(7, 20, 4));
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

  @ParameterizedTest
  @CsvSource({
    "cluster, substitute",
    "mirror, substitute",
    "mirror, topic",
    "mirror, AAAAAAAAAAAAAAAAAAAAAA"
  })
  void keepsItsOffsetsWhileAnotherTopicHasTheName(String clusterId, String topicId) {
    state.applyAdvance(createAdvance(0, 11, 0));
    var identity = new TopicIdentity(clusterId, topicId);

    state.openTopic(TopicRanges.createUnbounded(identity, List.of(0L, 0L, 0L)));
    restoreSnapshot();

    assertThat(state.getBinding().topic().matchesTopic(identity)).isFalse();
    assertThat(listOffsets()).containsExactly(20L, 7L);
  }

  @Test
  void refusesAMirrorBeforeTheFirstCommitAfterAnUpgrade() {
    state = new SourceState(DELAY_MILLIS);
    var partition =
        new LegacySourcePosition.Partition(CommittedSourceOffset.createInitial(5), null, 0);
    state.restoreLegacy(
        new LegacySourcePosition("topic", false, null, 0, null, null, List.of(partition)));

    state.openTopic(createTopic("mirror", 0L));
    state.openTopic(createTopic("topic", 0L));

    assertThat(state.getBinding().topic()).isEqualTo(new TopicIdentity("cluster", "topic"));
    assertThat(listOffsets()).containsExactly(5L);
  }

  @Test
  void movesNoOffsetOfTheSameTopicBackAtAReset() {
    state.applyAdvance(createAdvance(0, 11, 0));

    state.applyReset(new SourceReset(99, 0, createTopic("topic", 3L, 9L, 4L), "gap"));
    restoreSnapshot();

    assertThat(listOffsets()).containsExactly(20L, 9L, 4L);
    assertThat(state.canAdvance(createAdvance(11, 12, 0))).isFalse();
    assertThat(state.canAdvance(createAdvance(99, 12, 0, 1, 2))).isTrue();
  }

  @Test
  void appliesOnlyTheFirstOfTwoResetsAndNoEarlierCommit() {
    state.applyReset(new SourceReset(98, 0, createTopic("substitute", 3L), null));
    state.applyReset(new SourceReset(99, 0, createTopic("substitute", 5L), null));
    assertThat(listOffsets()).containsExactly(3L);

    state.applyReset(new SourceReset(100, 1, createTopic("topic", 0L), null));
    applyReport(1, 10_000, ALL_COMMITTED, null);

    assertThat(state.canAdvance(createAdvance(0, 11, 0))).isFalse();
    assertThat(state.canAdvance(createAdvance(0, 11, 1))).isFalse();
  }

  @Test
  void refusesAnotherDefinitionOfASchemaUntilAReset() {
    state.applyAdvance(new SourceAdvance("topic", null, List.of(), Map.of("id=1", -5L), 0));
    restoreSnapshot();
    var changed = new SourceAdvance("topic", "gap", List.of(), Map.of("id=1", 6L, "id=2", 7L), 8);
    ByteWriter writer = new ByteWriter();
    changed.writeTo(writer);

    assertThat(SourceAdvance.readFrom(new ByteReader(writer.toByteArray()))).isEqualTo(changed);
    assertThat(state.canAdvance(changed)).isFalse();
    state.applyReset(new SourceReset(99, 0, createTopic("topic", 0L, 0L), null));
    assertThat(state.canAdvance(changed)).isTrue();
  }

  @Test
  void readsNoPartitionThatIsAddedToABoundedSource() {
    state = new SourceState(DELAY_MILLIS);
    state.openTopic(
        TopicRanges.fromOffsets(createTopic("topic").identity(), List.of(0L), List.of(20L)));
    state.openTopic(createTopic("topic", 0L, 0L));
    restoreSnapshot();
    assertThat(state.hasEnded()).isFalse();

    state.applyAdvance(createAdvance(0, 11, 0));

    assertThat(state.hasEnded()).isTrue();
  }

  @Test
  void keepsTheOffsetsWhileKafkaAssignsTheFirstTopicId() {
    state = new SourceState(DELAY_MILLIS);
    state.openTopic(createTopic(TopicIdentity.UNKNOWN_TOPIC_ID, 5L));
    state.openTopic(createTopic("topic", 0L));
    state.openTopic(createTopic(TopicIdentity.UNKNOWN_TOPIC_ID, 0L, 0L));
    assertThat(state.getBinding().topic().topicId()).isEqualTo("topic");
    assertThat(listOffsets()).containsExactly(5L, 0L);
  }

  @Test
  void readsATopicThatWasMissingFromItsStart() {
    state = new SourceState(DELAY_MILLIS);
    state.openTopic(TopicRanges.MISSING);
    restoreSnapshot();
    state.openTopic(createTopic("topic", 250L));
    assertThat(listOffsets()).containsExactly(0L);
  }

  @Test
  void storesTheTruncationsOfACommittedOffset() {
    var next =
        new CommittedSourceOffset(
            11, 100, null, 0, List.of(new CommittedSourceOffset.Truncation(3, 200)), true, true);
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
        .isEqualTo(
            new SourceStatus(null, null, null, null, null, null, "cluster", "topic", 0, false));
    applyReport(0, 10_000, ALL_COMMITTED, null);
    applyReport(1, 12_000, ALL_COMMITTED, null);

    assertThat(state.createStatus(true, 0, 12_500))
        .isEqualTo(
            new SourceStatus(
                0,
                HoldReason.SILENT,
                Instant.ofEpochMilli(11_000),
                13L,
                2.5,
                null,
                "cluster",
                "topic",
                0,
                false));
    assertThat(state.createStatus(false, 0, 12_500))
        .isEqualTo(
            new SourceStatus(null, null, null, 13L, 2.5, null, "cluster", "topic", 0, false));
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

  private static TopicRanges createTopic(String topicId, Long... offsets) {
    return TopicRanges.createUnbounded(new TopicIdentity("cluster", topicId), List.of(offsets));
  }
}
