package dev.ridethrough.gateway.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.time.LatePosition;
import dev.ridethrough.core.time.TimeRanges;
import dev.ridethrough.gateway.batch.AcceptedRange;
import dev.ridethrough.gateway.batch.BlockRanges;
import dev.ridethrough.gateway.batch.ProducerHeaders;
import dev.ridethrough.gateway.batch.ProducerKey;
import dev.ridethrough.gateway.entry.LedgerCodec;
import dev.ridethrough.gateway.entry.LedgerCommand;
import dev.ridethrough.gateway.entry.LedgerCommand.AdvanceWatermark;
import dev.ridethrough.gateway.entry.LedgerCommand.Commit;
import dev.ridethrough.gateway.entry.LedgerCommand.FollowClock;
import dev.ridethrough.gateway.entry.LedgerRecord;
import dev.ridethrough.sql.ClusterSize;
import dev.ridethrough.sql.JobPlanner;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** The protocol between the {@link WatermarkPolicy} and the ledger's state machine. */
class WatermarkProposalTest {
  private static final long WINDOW_END_MILLIS = 1_700_000_010_000L;
  private static final long DUE_MILLIS = WINDOW_END_MILLIS + 500;
  private static final JobPlan PLAN =
      JobPlanner.planJob(
          """
          name: job
          source:
            name: events
            columns: {id: BIGINT, ts: TIMESTAMP}
            partition_key: id
            event_time: ts
            watermark_delay: 500ms
          queries:
            counts:
              sql: >
                SELECT window_start, window_end, COUNT(*) AS n
                FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(ts), INTERVAL '10' SECOND))
                GROUP BY window_start, window_end
          """,
          new ClusterSize(1, 1));

  private LedgerReplica replica = new LedgerReplica(PLAN);
  private long clockMillis = WINDOW_END_MILLIS - 5_000;
  private long sequence;

  @Test
  void closesNoWindowUntilEntryCarriesDecision() {
    applyEntry(List.of(createHeartbeat("a", 25_000L)));
    applyEntry(List.of());
    assertThat(replica.getState().getClosingMillis()).isZero();

    applyEntry(proposeCommands());

    assertThat(replica.getState().getClosingMillis()).isEqualTo(20_000);
    assertThat(proposeCommands()).isEmpty();
  }

  @Test
  void followsLoggedDecisionOfAnotherPolicy() {
    applyEntry(List.of(createHeartbeat("a", 5_000L)));
    applyEntry(List.of(new AdvanceWatermark(WINDOW_END_MILLIS - 10_000, true)));

    assertThat(replica.getPolicy().getWatermark().isLive()).isTrue();
    assertThat(replica.getPolicy().getClosingMillis()).isEqualTo(WINDOW_END_MILLIS - 10_000);
  }

  @Test
  void closesByClockInOneEntryDespiteConcurrentCommitWithLaterWatermark() {
    List<LedgerCommand> proposals = proposeCloseByClock();
    applyEntry(List.of(createHeartbeat("a", WINDOW_END_MILLIS)));
    applyEntry(proposals);

    assertThat(replica.getState().getClosingMillis()).isEqualTo(WINDOW_END_MILLIS);
  }

  static Stream<Arguments> listConcurrentHolds() {
    return Stream.of(
            createHeartbeat("a", WINDOW_END_MILLIS - 1),
            createHeartbeat("a", null),
            new LedgerCommand.RenewProducer(new ProducerKey("a")),
            new LedgerCommand.AnnounceSequence(new ProducerKey("a"), 0))
        .flatMap(hold -> Stream.of(Arguments.of(hold, 0), Arguments.of(hold, 100)));
  }

  @ParameterizedTest
  @MethodSource("listConcurrentHolds")
  void keepsWindowOpenForHoldThatProposerHasNotObserved(LedgerCommand hold, int laterEntryCount) {
    List<LedgerCommand> proposals = proposeCloseByClock();
    applyEntry(List.of(hold));
    IntStream.range(0, laterEntryCount).forEach(_ -> applyEntry(List.of()));
    applyEntry(proposals);

    assertThat(replica.getState().getClosingMillis()).isLessThan(WINDOW_END_MILLIS);
  }

  @Test
  void keepsWindowOpenIfOnlyClockOfProposerHasReachedItsEnd() {
    List<LedgerCommand> proposals = proposeCloseByClock();
    replica.applyEntry(createEntry(proposals), DUE_MILLIS - 1);

    assertThat(replica.getState().getClosingMillis()).isLessThan(WINDOW_END_MILLIS);
  }

  @Test
  void restoresHoldsAndUnloggedDecisionFromSnapshot() {
    applyEntry(List.of(createHeartbeat("a", 25_000L), createHeartbeat("b", 95_000L)));
    replica = LedgerReplica.decodeSnapshot(PLAN, replica.encodeSnapshot());
    applyEntry(proposeCommands());
    applyEntry(proposeCommands());
    assertThat(replica.getState().getClosingMillis()).isEqualTo(20_000);

    applyEntry(List.of(new LedgerCommand.DeleteProducer(new ProducerKey("a"))));
    applyEntry(proposeCommands());

    assertThat(replica.getState().getClosingMillis()).isEqualTo(90_000);
  }

  private List<LedgerCommand> proposeCloseByClock() {
    applyEntry(List.of(new AdvanceWatermark(WINDOW_END_MILLIS - 10_000, true)));
    clockMillis = DUE_MILLIS;
    assertThat(proposeCommands()).singleElement().isInstanceOf(FollowClock.class);
    return proposeCommands();
  }

  private List<LedgerCommand> proposeCommands() {
    return replica.getPolicy().proposeCommands(clockMillis);
  }

  private void applyEntry(List<LedgerCommand> commands) {
    assertThat(replica.applyEntry(createEntry(commands), clockMillis)).isTrue();
  }

  private LedgerRecord.Entry createEntry(List<LedgerCommand> commands) {
    return new LedgerRecord.Entry(
        LedgerCodec.VERSION, 1, ++sequence, clockMillis, false, LatePosition.ZERO, commands);
  }

  private static LedgerCommand createHeartbeat(String producerId, @Nullable Long watermarkMillis) {
    return new Commit(
        null,
        new AcceptedRange(0, Long.MAX_VALUE),
        TimeRanges.EMPTY,
        null,
        new ProducerHeaders(producerId, null, watermarkMillis),
        false,
        new BlockRanges(),
        0,
        0,
        null,
        null);
  }
}
