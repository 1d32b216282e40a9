package dev.ridethrough.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.control.MergeTree;
import dev.ridethrough.core.control.MergerAlternates;
import dev.ridethrough.core.control.MergerId;
import dev.ridethrough.core.log.Topics;
import dev.ridethrough.core.merge.MergeMessage;
import dev.ridethrough.core.node.NodeIdentity;
import dev.ridethrough.core.node.Transport.Channel;
import dev.ridethrough.simulator.SimulatedProcess;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Windows that the root has merged during the watermark delay. */
class EarlyMergeTest {
  private static final String TUMBLE = "TUMBLE(TABLE events, DESCRIPTOR(ts), INTERVAL '1' SECOND)";
  private static final String CUMULATE =
      "CUMULATE(TABLE events, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '1' DAY)";

  private final LiveJobFixture fixture = new LiveJobFixture(4, 64);
  private final NodeIdentity root =
      fixture.job.getMergerAssignment(fixture.job.getMergeTree().getRoot()).primary();
  private final long endMillis = fixture.selectWindowEnd();

  @Test
  void publishesAtTheCloseAlthoughOnlyTheRootRemains() {
    fixture.scheduleAtClose(endMillis, -20, () -> cutPowerExcept(root));

    assertThat(fixture.measureDelayMillis(endMillis)).isLessThan(100);
  }

  @Test
  void publishesAlthoughOnlyTheAlternateRootRemains() {
    NodeIdentity alternate =
        new MergerAlternates(fixture.gateway.getMember().getControlClient().getState())
            .listAlternates(fixture.job, fixture.job.getMergeTree().getRoot())
            .getFirst();
    fixture.scheduleAtClose(endMillis, -20, () -> cutPowerExcept(alternate));

    assertThat(fixture.measureDelayMillis(endMillis)).isLessThan(200);
  }

  /** The worker is paused at the close, so only the early merge could give a prompt result. */
  @Test
  void countsARowThatFollowsTheEarlyClose() {
    fixture.scheduleAtClose(
        endMillis,
        -100,
        () -> CountingJob.postRows(fixture.gateway, fixture.job, endMillis - 1, 1));
    fixture.scheduleAtClose(
        endMillis,
        -20,
        () ->
            fixture.workers.stream()
                .filter(worker -> !worker.getIdentity().equals(root))
                .forEach(worker -> worker.pauseProcess(100)));

    assertThat(fixture.measureDelayMillis(endMillis, 65)).isLessThan(400);
  }

  @Test
  void mergesAgainAfterARowThatFollowsTheEarlyClose() {
    fixture.scheduleAtClose(
        endMillis,
        -200,
        () -> CountingJob.postRows(fixture.gateway, fixture.job, endMillis - 1, 64));
    fixture.scheduleAtClose(endMillis, -20, () -> cutPowerExcept(root));

    assertThat(fixture.measureDelayMillis(endMillis, 128)).isLessThan(100);
  }

  @Test
  void closesEarlyAlthoughTheRowsOfThePreviousPaneWereDelayed() {
    long previousEndMillis = endMillis - LiveJobFixture.WINDOW_MILLIS;
    fixture.scheduleAtClose(
        previousEndMillis,
        -30,
        () -> CountingJob.postRows(fixture.gateway, fixture.job, previousEndMillis - 1, 64));
    fixture.scheduleAtClose(endMillis, -20, () -> cutPowerExcept(root));

    assertThat(fixture.measureDelayMillis(endMillis)).isLessThan(100);
  }

  @Test
  void closesEarlyAlthoughTheRowsOfMostRecentPanesWereDelayed() {
    long windowEndMillis = endMillis + 4 * LiveJobFixture.WINDOW_MILLIS;
    for (long end = endMillis; end < windowEndMillis; end += LiveJobFixture.WINDOW_MILLIS) {
      postRowsAtClose(end, -50, 64);
    }
    fixture.scheduleAtClose(windowEndMillis, -100, () -> cutPowerExcept(root));

    assertThat(fixture.measureDelayMillis(windowEndMillis)).isLessThan(100);
  }

  /** One row leaves the other partitions of its log partition with a new block, but unchanged. */
  @ParameterizedTest
  @ValueSource(ints = {1, 64})
  void mergesAgainAfterEachOfManyLateRequests(int rowCount) {
    LongStream.of(-450, -380, -300, -220)
        .forEach(offsetMillis -> postRowsAtClose(endMillis, offsetMillis, rowCount));
    fixture.scheduleAtClose(endMillis, -20, () -> cutPowerExcept(root));

    assertThat(fixture.measureDelayMillis(endMillis, 64 + 4 * rowCount)).isLessThan(100);
  }

  @Test
  void repeatsFewEarlyClosesWhileRequestsKeepArriving() {
    for (long offsetMillis = -450; offsetMillis < 0; offsetMillis += 70) {
      postRowsAtClose(endMillis, offsetMillis, 64);
    }
    Set<Long> digestSums = new HashSet<>();
    fixture.setMergeListener(
        (message, _) -> {
          if (message instanceof MergeMessage.EarlyDelivery delivery
              && delivery.target().level() == 0
              && delivery.batch().getFirstInput() == 0
              && delivery.batch().getLastEndMillis() == endMillis) {
            digestSums.add(delivery.digestSum());
          }
        });

    assertThat(fixture.measureDelayMillis(endMillis, 8 * 64)).isLessThan(100);
    assertThat(digestSums).hasSizeBetween(2, 3);
  }

  /**
   * The distinct count has an operator of its own, and the two merge the new groups one after the
   * other.
   */
  @Test
  void joinsOnlyTheEarlyMergesOfTheSameRows() {
    LiveJobFixture joining =
        new LiveJobFixture(
            4,
            64,
            """
              distinct_times:
                sql: >
                  SELECT item, COUNT(*), COUNT(DISTINCT ts)
                  FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(ts), INTERVAL '1' SECOND))
                  GROUP BY window_start, window_end, item
            """);
    for (int rowCount = 65; rowCount < 75; rowCount++) {
      long windowEndMillis = joining.selectWindowEnd();
      int addedCount = rowCount;
      joining.scheduleAtClose(
          windowEndMillis,
          -200,
          () ->
              CountingJob.postRows(joining.gateway, joining.job, windowEndMillis - 1, addedCount));

      assertThat(joining.measureDelayMillis(windowEndMillis, 64 + addedCount)).isLessThan(400);
    }
  }

  /** A single row leaves three partitions, and one leaf merger, without any. */
  @ParameterizedTest
  @ValueSource(strings = {TUMBLE, CUMULATE})
  void mergesEarlyAlthoughPartitionsHaveNoRows(String window) {
    LiveJobFixture sparse = new LiveJobFixture(4, 1, jobFile -> jobFile.replace(TUMBLE, window));
    long windowEndMillis = sparse.selectWindowEnd();
    NodeIdentity survivor =
        sparse.job.getMergerAssignment(sparse.job.getMergeTree().getRoot()).primary();
    sparse.scheduleAtClose(windowEndMillis, -20, () -> cutPowerExcept(sparse, survivor));
    int rowCount = window.equals(TUMBLE) ? 1 : sparse.countWindowsWithRows(windowEndMillis);

    assertThat(sparse.measureDelayMillis(windowEndMillis, rowCount)).isLessThan(100);
  }

  /** The later rows are committed too late for another early close, so their seal sends them. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 64})
  void sendsNoSecondCopyOfAnyPartial(int laterRowCount) {
    List<MergeMessage.Delivery> deliveries = recordDeliveries();
    if (laterRowCount > 0) {
      fixture.scheduleAtClose(
          endMillis,
          -15,
          () -> CountingJob.postRows(fixture.gateway, fixture.job, endMillis - 1, laterRowCount));
    }

    assertThat(fixture.measureDelayMillis(endMillis, 64 + laterRowCount)).isLessThan(100);
    fixture.scheduler.runFor(2_000);
    assertThat(deliveries).isEmpty();
  }

  @Test
  void sendsThePartialsOfTheSealAtOnceAfterACancellation() {
    List<MergeMessage.Delivery> deliveries = recordDeliveries();
    MergerId leaf = fixture.job.getMergeTree().getLeafMerger(0);
    MergeMessage cancellation =
        new MergeMessage.EarlyCancellation(fixture.job.getLayoutId(), leaf, false, 0, endMillis);
    String leafAddress = fixture.job.getMergerAssignment(leaf).primary().address();
    fixture.scheduleAtClose(
        endMillis,
        -100,
        () ->
            fixture
                .getWorker(root)
                .sendMessage(leafAddress, Channel.MERGE, cancellation.encodeMessage()));

    fixture.measureDelayMillis(endMillis);
    fixture.scheduler.runFor(50);
    assertThat(deliveries)
        .filteredOn(delivery -> delivery.target().level() == 0)
        .flatExtracting(delivery -> delivery.batch().inputIndexes())
        .containsOnly(0, 1, 2, 3);
  }

  @Test
  void sendsThePartialsOfTheSealIfTheEarlyOnesAreLost() {
    fixture.scheduleAtClose(
        endMillis,
        -499,
        () -> fixture.workers.forEach(worker -> worker.setHandler(Channel.MERGE, (_, _) -> {})));
    List<MergeMessage.Delivery> deliveries = recordDeliveries();

    assertThat(fixture.scheduler.runUntil(() -> !deliveries.isEmpty(), 5_000)).isTrue();
    assertThat(fixture.scheduler.getEpochMillis()).isBetween(endMillis + 500, endMillis + 1_400);
  }

  /** No pause is long enough to count as silence before the close. */
  @Test
  void publishesOnTimeWhileAnyMergerPauses() {
    MergeTree tree = fixture.job.getMergeTree();
    for (int offsetMillis = -60; offsetMillis <= 0; offsetMillis += 10) {
      for (MergerId merger : List.of(tree.getLeafMerger(0), tree.getRoot())) {
        long windowEndMillis = fixture.selectWindowEnd();
        NodeIdentity primary = fixture.job.getMergerAssignment(merger).primary();
        fixture.scheduleAtClose(
            windowEndMillis, offsetMillis, () -> fixture.getWorker(primary).pauseProcess(300));

        assertThat(fixture.measureDelayMillis(windowEndMillis))
            .as("delay with %s paused at offsetMillis=%d", merger, offsetMillis)
            .isLessThan(75);
      }
    }
  }

  /** The root answers probes and announces its start, and would relay its append after 1 s. */
  @Test
  void publishesThroughTheAlternateIfTheRootCannotAppend() {
    fixture.scheduleAtClose(
        endMillis,
        -20,
        () ->
            fixture
                .getWorker(root)
                .getLog()
                .setBlockedRequestPartitions(Topics.getResults(fixture.job.getId())::equals));

    assertThat(fixture.measureDelayMillis(endMillis)).isLessThan(150);
  }

  /** No replica of a merger in those racks can receive all inputs directly. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void publishesOnTimeWhileTwoRacksCannotReachEachOther(int rack) {
    LiveJobFixture wide = new LiveJobFixture(18, 64);
    Set<String> racks = Set.of("rack-" + rack, "rack-" + (rack + 1) % 3);
    wide.cluster
        .getNetwork()
        .addPartition(
            (from, to) ->
                !from.rack().equals(to.rack())
                    && racks.containsAll(List.of(from.rack(), to.rack())));

    for (int index = 0; index < 4; index++) {
      assertThat(wide.measureDelayMillis(wide.selectWindowEnd())).isLessThan(200);
    }
  }

  private void postRowsAtClose(long windowEndMillis, long offsetMillis, int rowCount) {
    fixture.scheduleAtClose(
        windowEndMillis,
        offsetMillis,
        () -> CountingJob.postRows(fixture.gateway, fixture.job, windowEndMillis - 1, rowCount));
  }

  private List<MergeMessage.Delivery> recordDeliveries() {
    List<MergeMessage.Delivery> deliveries = new ArrayList<>();
    fixture.setMergeListener(
        (message, _) -> {
          if (message instanceof MergeMessage.Delivery delivery
              && delivery.batch().ends().containsTime(endMillis)) {
            deliveries.add(delivery);
          }
        });
    return deliveries;
  }

  private void cutPowerExcept(NodeIdentity survivor) {
    cutPowerExcept(fixture, survivor);
  }

  private static void cutPowerExcept(LiveJobFixture run, NodeIdentity survivor) {
    run.workers.stream()
        .filter(worker -> !worker.getIdentity().equals(survivor))
        .forEach(SimulatedProcess::cutPower);
  }
}
