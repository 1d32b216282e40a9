package dev.ridethrough.gateway.serving;

import static dev.ridethrough.core.result.ResultStatus.APPROXIMATE;
import static dev.ridethrough.core.result.ResultStatus.EXACT;
import static dev.ridethrough.core.result.ResultStatus.UNAVAILABLE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ridethrough.core.codec.FormatException;
import dev.ridethrough.core.node.Log;
import dev.ridethrough.core.plan.ErrorBudget;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.KafkaEndpoint;
import dev.ridethrough.core.plan.LatenessPlan;
import dev.ridethrough.core.plan.PlanNode;
import dev.ridethrough.core.plan.QueryPlan;
import dev.ridethrough.core.plan.ResultSchema;
import dev.ridethrough.core.plan.SinkFormat;
import dev.ridethrough.core.plan.SlidingWindow;
import dev.ridethrough.core.plan.SourcePlan;
import dev.ridethrough.core.plan.TextFormat;
import dev.ridethrough.core.result.ResultStatus;
import dev.ridethrough.core.result.WindowResult;
import dev.ridethrough.core.result.WindowResult.Bounds;
import dev.ridethrough.core.result.WindowResult.Group;
import dev.ridethrough.core.result.WindowResult.Row;
import dev.ridethrough.core.result.codec.ResultRecord;
import dev.ridethrough.core.result.codec.ResultRecordCodec;
import dev.ridethrough.core.result.codec.SinkPosition;
import dev.ridethrough.core.time.TimeRanges;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ResultIndexTest {
  private static final long RETENTION_MILLIS = 60_000;
  private static final long END_MILLIS = 10_000;
  private static final QueryPlan QUERY =
      new QueryPlan(
          "totals",
          new SlidingWindow(10_000, 10_000),
          ErrorBudget.ZERO,
          new PlanNode.Union(List.of()),
          new ResultSchema(List.of(), List.of()));
  private static final JobPlan PLAN = createPlan(null);
  private static final JobPlan LATE_PLAN = createPlan(new LatenessPlan(600_000, 60_000));

  private final ResultRecordCodec codec = new ResultRecordCodec(PLAN);
  private final Random random = new Random(1);
  private final List<byte[]> log = new ArrayList<>();
  private ResultIndex resultIndex = new ResultIndex(PLAN);
  private long appendTimeMillis = 1_000_000;

  @Test
  void preservesEveryValueType() {
    BigDecimal huge = new BigDecimal("-170141183460469231731687303715884105728.125");
    Row row =
        new Row(
            Arrays.asList(huge, null, true, Instant.ofEpochMilli(5), "Zoë \"\n"),
            Arrays.asList(new Bounds(huge, BigDecimal.ONE), null, null, null, null));
    List<Group> groups =
        List.of(
            new Group(Arrays.asList((Object) null), UNAVAILABLE, List.of()),
            new Group(List.of(BigDecimal.valueOf(Long.MIN_VALUE)), APPROXIMATE, List.of(row)));
    WindowResult result = new WindowResult(0, END_MILLIS, 10_500, APPROXIMATE, null, groups);

    appendCandidate(result);

    assertThat(readWindow()).isEqualTo(result);
  }

  @Test
  void keepsTheFirstExactCandidate() {
    appendCandidate(createResult(UNAVAILABLE));
    appendCandidate(createResult(APPROXIMATE, APPROXIMATE));
    appendCandidate(createResult(EXACT, EXACT));
    appendCandidate(createResult(EXACT, EXACT, EXACT));
    appendCandidate(createResult(APPROXIMATE, APPROXIMATE));
    appendCandidate(createResult(UNAVAILABLE));

    assertThat(getVersion().version()).isEqualTo(2);
    assertThat(readWindow()).isEqualTo(createResult(EXACT, EXACT));
  }

  @Test
  void dropsCandidateThatImprovesNoGroupOrWorsensOne() {
    appendCandidate(createResult(APPROXIMATE, APPROXIMATE, UNAVAILABLE, UNAVAILABLE));
    appendCandidate(createResult(APPROXIMATE, APPROXIMATE, UNAVAILABLE, UNAVAILABLE));
    appendCandidate(createResult(APPROXIMATE, UNAVAILABLE, APPROXIMATE, APPROXIMATE));
    appendCandidate(createResult(UNAVAILABLE));
    assertThat(getVersion().version()).isZero();

    appendCandidate(createResult(APPROXIMATE, APPROXIMATE, APPROXIMATE, UNAVAILABLE));
    assertThat(getVersion().version()).isEqualTo(4);
  }

  @Test
  void comparesGroupsByKeyWhenCandidatesListThemInDifferentOrders() {
    appendCandidate(createResult(APPROXIMATE, APPROXIMATE, UNAVAILABLE, UNAVAILABLE));
    List<Group> worseGroups =
        createResult(APPROXIMATE, UNAVAILABLE, APPROXIMATE, APPROXIMATE).groups();

    appendCandidate(new WindowResult(0, END_MILLIS, 0, APPROXIMATE, null, worseGroups.reversed()));

    assertThat(getVersion().version()).isZero();
  }

  @Test
  void turnsUnavailableWindowIntoEmptyExactOneWhenItFinishes() {
    appendCandidate(createResult(UNAVAILABLE));
    appendRecord(codec.encodeProgress(List.of(TimeRanges.of(0, END_MILLIS + 1))));
    appendCandidate(createResult(EXACT, EXACT));

    assertThat(getVersion().version()).isEqualTo(1);
    assertThat(readWindow()).isEqualTo(createResult(EXACT));
  }

  @Test
  void assemblesReorderedAndRepeatedFragmentsAcrossSnapshots() {
    ResultStatus[] statuses = new ResultStatus[200_000];
    Arrays.fill(statuses, APPROXIMATE);
    WindowResult result = createResult(APPROXIMATE, statuses);
    List<byte[]> fragments = new ArrayList<>(codec.encodeCandidate(result, 7));
    assertThat(fragments)
        .hasSizeGreaterThan(2)
        .allMatch(bytes -> bytes.length <= Log.MAX_RECORD_BYTES);
    Collections.shuffle(fragments, random);
    fragments.add(1, fragments.getFirst());

    for (byte[] fragment : fragments) {
      assertThat(resultIndex.getQuery(0).hasVersion(END_MILLIS)).isFalse();
      appendRecord(fragment);
      resultIndex = ResultIndex.decodeSnapshot(PLAN, resultIndex.captureSnapshot().get());
    }

    assertThat(readWindow().equals(result)).isTrue();
    assertThat(resultIndex.findFirstRequiredOffset()).isEqualTo(1);
  }

  @Test
  void rejectsCandidatesOfAnExpiredWindow() {
    appendCandidate(createResult(EXACT, EXACT));
    appendTimeMillis += RETENTION_MILLIS + 1;
    appendRecord(codec.encodeBarrier(appendTimeMillis));
    resultIndex = ResultIndex.decodeSnapshot(PLAN, resultIndex.captureSnapshot().get());

    appendCandidate(createResult(APPROXIMATE, APPROXIMATE));

    assertThat(resultIndex.getQuery(0).getWindowCount()).isZero();
    assertThat(resultIndex.findFirstRequiredOffset()).isEqualTo(3);
  }

  @Test
  void retainsSupersededVersionsUntilARowSinkHasTheCurrentOne() {
    JobPlan plan = PLAN.withSink(new KafkaEndpoint("output", null), SinkFormat.ROWS);
    ResultRecordCodec sinkCodec = new ResultRecordCodec(plan);
    resultIndex = new ResultIndex(plan);
    appendCandidate(createResult(APPROXIMATE, APPROXIMATE));
    appendSinkProgress("output", new SinkPosition(0, 0, END_MILLIS));
    appendCandidate(createResult(EXACT, EXACT));
    SinkPosition position = new SinkPosition(getVersion().version(), 0, END_MILLIS);
    appendTimeMillis++;

    appendRecord(
        sinkCodec.encodeSinkBarrier(
            resultIndex.findDeliveredTimeMillis("output"), appendTimeMillis));
    resultIndex = ResultIndex.decodeSnapshot(plan, resultIndex.captureSnapshot().get());
    assertThat(resultIndex.getQuery(0).getSupersededVersions().listVersions(END_MILLIS))
        .map(ResultVersion::status)
        .containsExactly(APPROXIMATE);
    assertThat(resultIndex.findFirstRequiredOffset()).isZero();

    appendSinkProgress("output", position);
    appendRecord(
        sinkCodec.encodeSinkBarrier(
            resultIndex.findDeliveredTimeMillis("output"), appendTimeMillis));
    assertThat(resultIndex.countSupersededVersions()).isZero();
    assertThat(resultIndex.findFirstRequiredOffset()).isEqualTo(position.version());
  }

  @Test
  void expiresAResultOnlyOnceTheSinkHasItsFinalVersion() {
    appendCandidate(createResult(APPROXIMATE, APPROXIMATE));
    SinkPosition position = new SinkPosition(getVersion().version(), 0, END_MILLIS);
    appendSinkProgress("output", position);
    long earlierSinkTimeMillis = resultIndex.findDeliveredTimeMillis("output");
    appendCandidate(createResult(EXACT, EXACT));
    appendTimeMillis += 2 * RETENTION_MILLIS;

    appendRecord(codec.encodeSinkBarrier(earlierSinkTimeMillis, appendTimeMillis));
    appendSinkBarrier("output");
    appendSinkProgress("output", new SinkPosition(getVersion().version(), 0, END_MILLIS));
    appendSinkBarrier("unwritten-topic");
    assertThat(getVersion().status()).isEqualTo(EXACT);

    // The delayed record of a fenced session must not lower the position.
    appendSinkProgress("output", position);
    resultIndex = ResultIndex.decodeSnapshot(PLAN, resultIndex.captureSnapshot().get());
    appendSinkBarrier("output");
    assertThat(getVersion()).isNull();
  }

  private void appendSinkProgress(String topic, SinkPosition position) {
    appendRecord(
        ResultRecordCodec.encodeSinkProgress(
            new ResultRecord.SinkProgress(
                SinkFeed.computeTopicKey(topic), new UUID(1, 1), position, position)));
  }

  private void appendSinkBarrier(String topic) {
    appendRecord(
        codec.encodeSinkBarrier(resultIndex.findDeliveredTimeMillis(topic), appendTimeMillis));
  }

  @Test
  void appliesAnUnavailableRangeOnlyToWindowsWithoutAResult() {
    appendCandidate(createResult(APPROXIMATE, APPROXIMATE));
    appendRecord(codec.encodeProgress(List.of(TimeRanges.of(20_001, 30_001))));
    var range = new ResultRecord.WindowRange(0, END_MILLIS, 10_000, 4, 41_000);
    byte[] record =
        ResultRecordCodec.encodeUnavailableWindows(
            new ResultRecord.UnavailableWindows("no worker", List.of(range)));

    appendRecord(record);
    appendRecord(record);
    resultIndex = ResultIndex.decodeSnapshot(PLAN, resultIndex.captureSnapshot().get());

    var versions = resultIndex.getQuery(0).selectWindows(0, Long.MAX_VALUE);
    assertThat(versions.keySet()).containsExactly(10_000L, 20_000L, 40_000L);
    assertThat(versions.values()).map(ResultVersion::version).containsExactly(0L, 2L, 2L);
    QueryHandle query = new QueryHandle(new UUID(0, 0), PLAN, 0);
    assertThat(new ServedResult(query, versions.get(40_000L), List.of(record)).decodeResult())
        .isEqualTo(new WindowResult(0, 40_000, 41_000, UNAVAILABLE, "no worker", List.of()));
    assertThat(versions.get(40_000L).fragmentOffsets()).containsExactly(2L);
  }

  @Test
  void retainsAResultAfterTheClockThatStampedItIsCorrected() {
    long lagMillis = 100 * RETENTION_MILLIS;
    appendCandidate(createResult(EXACT, EXACT));
    appendRecord(codec.encodeBarrier(appendTimeMillis + lagMillis));

    for (long stepMillis : new long[] {lagMillis, RETENTION_MILLIS - 1}) {
      resultIndex = ResultIndex.decodeSnapshot(PLAN, resultIndex.captureSnapshot().get());
      appendTimeMillis += stepMillis;
      appendRecord(codec.encodeBarrier(appendTimeMillis));
      assertThat(getVersion()).isNotNull();
    }

    appendRecord(codec.encodeBarrier(++appendTimeMillis));
    assertThat(getVersion()).isNull();
  }

  @Test
  void expiresNothingWhenOneClockIsAhead() {
    appendCandidate(createResult(EXACT, EXACT));
    long trueTimeMillis = appendTimeMillis;

    appendRecord(codec.encodeBarrier(trueTimeMillis + 100 * RETENTION_MILLIS));
    appendTimeMillis += 100 * RETENTION_MILLIS;
    appendRecord(codec.encodeBarrier(trueTimeMillis));

    assertThat(resultIndex.getQuery(0).getWindowCount()).isOne();
  }

  @Test
  void retainsInexactWindowBeyondTheRetention() {
    appendCandidate(createResult(APPROXIMATE, APPROXIMATE));
    appendTimeMillis += 2 * RETENTION_MILLIS;
    appendRecord(codec.encodeBarrier(appendTimeMillis));

    assertThat(getVersion().status()).isEqualTo(APPROXIMATE);
  }

  @Test
  void encodesACapturedSnapshotAfterTheIndexHasAdvanced() {
    appendCandidate(createResult(APPROXIMATE, APPROXIMATE));
    byte[] expected = resultIndex.captureSnapshot().get();
    var encoder = resultIndex.captureSnapshot();
    appendCandidate(createResult(EXACT, EXACT));
    assertThat(encoder.get()).isEqualTo(expected);
  }

  @Test
  void retainsEveryResultOfOverAMillionWindows() {
    var payload = new ResultRecord.Fragment(0, 1, new byte[1]);
    for (int index = 0; index <= 1_000_000; index++) {
      resultIndex.applyRecord(
          appendTimeMillis,
          new ResultRecord.Candidate(
              0, true, 0, END_MILLIS * (index + 1), 1, 0, EXACT, new byte[0], payload));
    }

    assertThat(getVersion()).isNotNull();
  }

  @Test
  void neverReturnsToEarlierRoundOrLeavesFinalVersion() {
    resultIndex = new ResultIndex(LATE_PLAN);
    appendRevision(0, createResult(APPROXIMATE, APPROXIMATE));
    appendRevision(0, createResult(EXACT, EXACT));
    appendRevision(5, createResult(EXACT, EXACT, EXACT));
    appendRevision(5, createResult(EXACT, EXACT, EXACT));
    appendRevision(3, createResult(EXACT, EXACT));
    appendRevision(0, createResult(EXACT, EXACT));
    resultIndex = ResultIndex.decodeSnapshot(LATE_PLAN, resultIndex.captureSnapshot().get());
    assertThat(getVersion().version()).isEqualTo(2);
    assertThat(getVersion().revision()).isEqualTo(new Revision(5, 1, false));

    appendRecord(ResultRecordCodec.encodeFinalization(List.of(TimeRanges.of(0, END_MILLIS + 1))));
    appendRevision(9, createResult(EXACT, EXACT));

    assertThat(getVersion().revision()).isEqualTo(new Revision(5, 1, true));
    assertThat(readWindow()).isEqualTo(createResult(EXACT, EXACT, EXACT));
  }

  @Test
  void retainsExactWindowThatIsNotFinalBeyondTheRetention() {
    resultIndex = new ResultIndex(LATE_PLAN);
    appendRevision(0, createResult(EXACT, EXACT));
    appendTimeMillis += 2 * RETENTION_MILLIS;
    appendRecord(codec.encodeBarrier(appendTimeMillis));

    assertThat(getVersion().revision().isFinal()).isFalse();
  }

  @Test
  void rejectsEveryTruncatedRecord() {
    byte[] record = codec.encodeCandidate(createResult(APPROXIMATE, APPROXIMATE), 1).getFirst();
    for (int length = 0; length < record.length; length++) {
      byte[] prefix = Arrays.copyOf(record, length);
      assertThatThrownBy(() -> codec.decodeRecord(prefix)).isInstanceOf(FormatException.class);
    }
  }

  private static JobPlan createPlan(LatenessPlan lateness) {
    return new JobPlan(
        "job",
        new SourcePlan(
            "events",
            List.of(),
            0,
            0,
            0,
            0,
            0,
            TextFormat.DEFAULT,
            null,
            lateness,
            null,
            List.of(),
            false),
        List.of(),
        null,
        10_000,
        List.of(),
        List.of(QUERY),
        null,
        RETENTION_MILLIS,
        null,
        null);
  }

  private static WindowResult createResult(ResultStatus status, ResultStatus... groupStatuses) {
    List<Row> rows = List.of(new Row(List.of(BigDecimal.TEN), List.of()));
    List<Group> groups =
        IntStream.range(0, groupStatuses.length)
            .mapToObj(
                index -> new Group(List.of(BigDecimal.valueOf(index)), groupStatuses[index], rows))
            .toList();
    return new WindowResult(
        0, END_MILLIS, 10_500, status, status == UNAVAILABLE ? "no worker" : null, groups);
  }

  private void appendCandidate(WindowResult result) {
    codec.encodeCandidate(result, random.nextLong()).forEach(this::appendRecord);
  }

  private void appendRevision(long round, WindowResult result) {
    new ResultRecordCodec(LATE_PLAN)
        .encodeCandidate(result, random.nextLong(), round, false)
        .forEach(this::appendRecord);
  }

  private void appendRecord(byte[] record) {
    log.add(record);
    resultIndex.applyRecord(appendTimeMillis, codec.decodeRecord(record));
  }

  private ResultVersion getVersion() {
    return resultIndex.getQuery(0).selectWindows(0, Long.MAX_VALUE).get(END_MILLIS);
  }

  private WindowResult readWindow() {
    List<byte[]> records =
        getVersion().fragmentOffsets().stream().map(offset -> log.get(offset.intValue())).toList();
    return new ServedResult(new QueryHandle(new UUID(0, 0), PLAN, 0), getVersion(), records)
        .decodeResult();
  }
}
