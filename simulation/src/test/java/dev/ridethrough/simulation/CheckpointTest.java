package dev.ridethrough.simulation;

import static dev.ridethrough.simulation.CheckpointFixture.EAGER_POLICY;
import static dev.ridethrough.simulation.CheckpointFixture.formatWindow;
import static dev.ridethrough.simulation.CheckpointFixture.getMillis;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.checkpoint.CheckpointChain;
import dev.ridethrough.core.log.Topics;
import dev.ridethrough.core.node.NodeIdentity;
import dev.ridethrough.simulator.RecordDefect;
import dev.ridethrough.simulator.SimulatedLog;
import dev.ridethrough.worker.checkpoint.CheckpointPolicy;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Checkpoints replace the input of open windows, and of closed ones that take late rows. */
final class CheckpointTest {
  private static final int ITEM_COUNT = 10;
  private static final String ONE_PARTITION = "partitions: 1";
  private static final String TUMBLING_WINDOW = formatWindow("TUMBLE", 20);

  static Stream<String> streamWindows() {
    return Stream.of(TUMBLING_WINDOW, formatWindow("HOP", 2, 20), formatWindow("CUMULATE", 2, 20));
  }

  @ParameterizedTest
  @MethodSource("streamWindows")
  void finishesWindowAfterItsInputIsTrimmedAndAllWorkersAreLost(String window) {
    CheckpointFixture fixture = new CheckpointFixture(EAGER_POLICY, window, "partitions: 3");
    fixture.runUntilMinute(13, ITEM_COUNT);
    assertThat(fixture.findOldestInputMinute()).isGreaterThanOrEqualTo(10);

    fixture.killWorkers();
    fixture.startWorkers();
    fixture.runUntilMinute(20, ITEM_COUNT);

    fixture.assertCounts(20, ITEM_COUNT, 20 * ITEM_COUNT);
  }

  static Stream<String> streamLongPaneWindows() {
    return Stream.of(
        formatWindow("TUMBLE", 1_440),
        formatWindow("HOP", 720, 1_440),
        formatWindow("CUMULATE", 720, 1_440));
  }

  @ParameterizedTest
  @MethodSource("streamLongPaneWindows")
  void trimsInsideALongPaneAndStillCountsItsOlderRows(String window) {
    CheckpointFixture fixture =
        CheckpointFixture.createWithOneQuery(EAGER_POLICY, window, "partitions: 3");
    fixture.runUntilMinute(13, ITEM_COUNT);
    assertThat(fixture.findOldestInputMinute()).isBetween(10L, 13L);

    fixture.postRows(1, 100, 2);
    fixture.killWorkers();
    fixture.startWorkers();
    fixture.postRows(2, 101, 2);
    fixture.closeUntilMinute(1_440);
    fixture.assertCounts(1_440, ITEM_COUNT + 3, 13 * ITEM_COUNT + 4);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"partitions: 3", "partitions: 6", "partitions: 3\n  allowed_lateness: 1h"})
  void keepsRowsThatArriveAfterTheirSlideInTheFirstWindowOfAnAddedQuery(String settings) {
    String dailyWindow = formatWindow("TUMBLE", 1_440);
    CheckpointFixture fixture =
        CheckpointFixture.createWithOneQuery(EAGER_POLICY, dailyWindow, "partitions: 3");
    fixture.runUntilMinute(1, ITEM_COUNT);
    fixture.updateJob(dailyWindow, formatWindow("HOP", 20, 120));
    fixture.closeUntilMinute(1_440);
    fixture.runUntilMinute(1_462, ITEM_COUNT);
    fixture.postRows(1_441, 100, 2);
    fixture.runUntilMinute(1_468, ITEM_COUNT);
    assertThat(fixture.findOldestInputMinute()).isGreaterThan(1_462);

    fixture.updateJob("partitions: 3", settings);
    fixture.killWorkers();
    fixture.startWorkers();
    fixture.closeUntilMinute(1_560);

    fixture.assertCounts(1_560, ITEM_COUNT + 2, 28 * ITEM_COUNT + 2);
  }

  @Test
  @ExpectedToFail(
      value = "only the watermark closes a pane, and it is in the window's last one",
      withExceptions = AssertionError.class)
  void trimsUnsortedInputOfALongPane() {
    CheckpointFixture fixture =
        CheckpointFixture.createWithOneQuery(
            EAGER_POLICY, formatWindow("TUMBLE", 1_440), ONE_PARTITION);
    fixture.closeUntilMinute(1_439);
    for (int minute = 0; minute < 10; minute++) {
      fixture.postRows(minute, 0, ITEM_COUNT);
      fixture.scheduler.runFor(10_000);
    }

    assertThat(fixture.job.findInputFloorMillis()).isGreaterThan(getMillis(1_439));
  }

  @Test
  void restoresStateOfManyChunks() {
    CheckpointFixture fixture = new CheckpointFixture(EAGER_POLICY, TUMBLING_WINDOW, ONE_PARTITION);
    fixture.runUntilMinute(1, 200_000);
    fixture.runUntilMinute(4, ITEM_COUNT);
    assertThat(fixture.findOldestInputMinute()).isPositive();

    fixture.killWorkers();
    fixture.startWorkers();
    fixture.closeUntilMinute(20);

    fixture.assertCounts(20, 200_000, 200_000 + 3 * ITEM_COUNT);
  }

  @Test
  void readsTheOnlyIntactReplicaOfBothCheckpoints() {
    CheckpointFixture fixture = startAndKillWorkers();
    fixture.damageCheckpoint(fixture.getChain().latest(), RecordDefect.CORRUPT, 0, 1);
    fixture.damageCheckpoint(fixture.getChain().previous(), RecordDefect.SKIPPED, 0, 1, 2);

    assertRecovers(fixture);
  }

  @Test
  void usesPreviousCheckpointIfNoReplicaHasTheLatest() {
    CheckpointFixture fixture = startAndKillWorkers();
    fixture.damageCheckpoint(fixture.getChain().latest(), RecordDefect.CORRUPT, 0, 1, 2);

    assertRecovers(fixture);
  }

  @Test
  void reportsMissingInputUntilAReplicaOfEitherCheckpointReturns() {
    CheckpointFixture fixture = startAndKillWorkers();
    CheckpointChain chain = fixture.getChain();
    fixture.damageCheckpoint(chain.latest(), RecordDefect.SKIPPED, 0, 1, 2);
    fixture.damageCheckpoint(chain.previous(), RecordDefect.TRUNCATED, 0, 1, 2);

    fixture.startWorkers();
    fixture.closeUntilMinute(20);
    fixture.scheduler.runFor(60_000);
    assertThat(fixture.findExactCounts(20)).isEmpty();
    assertThat(fixture.job.findLostPanes().containsTime(getMillis(0))).isTrue();

    fixture.getCheckpointTopic().repairReplica(2);
    fixture.assertCounts(20, ITEM_COUNT, 5 * ITEM_COUNT);
    fixture.scheduler.runFor(5_000);
    assertThat(fixture.job.findLostPanes().ranges()).isEmpty();
  }

  @Test
  void keepsInputUntilTheStandbyHasReadTheCheckpointsBack() {
    CheckpointFixture fixture = new CheckpointFixture(EAGER_POLICY, TUMBLING_WINDOW, ONE_PARTITION);
    NodeIdentity standby = fixture.job.getAssignment(0).standby();
    SimulatedLog standbyLog =
        fixture.workers.stream()
            .filter(worker -> worker.getIdentity().equals(standby))
            .findFirst()
            .orElseThrow()
            .getLog();

    standbyLog.setBlockedReadPartitions(Set.of(Topics.getCheckpoints(fixture.job.getId(), 0)));
    fixture.runUntilMinute(12, ITEM_COUNT);
    assertThat(fixture.getChain().candidate()).isNotNull();
    assertThat(fixture.findOldestInputMinute()).isZero();

    standbyLog.setBlockedReadPartitions(Set.of());
    fixture.runUntilMinute(16, ITEM_COUNT);
    assertThat(fixture.findOldestInputMinute()).isGreaterThanOrEqualTo(12);
  }

  @Test
  void trimsSupersededCheckpoints() {
    CheckpointFixture fixture = new CheckpointFixture(EAGER_POLICY, TUMBLING_WINDOW, ONE_PARTITION);
    fixture.runUntilMinute(10, ITEM_COUNT);

    assertThat(fixture.getCheckpointTopic().getTrimTimeMillis())
        .isEqualTo(fixture.getChain().findReleasedMillis())
        .isEqualTo(getMillis(9));
  }

  @Test
  void revisesWindowsOfHoursAgoWithoutTheirInput() {
    CheckpointFixture fixture =
        new CheckpointFixture(
            EAGER_POLICY, formatWindow("TUMBLE", 15), "partitions: 2", "allowed_lateness: 24h");
    fixture.runUntilMinute(20, ITEM_COUNT);
    fixture.postRows(3, 100, 2);
    fixture.assertCounts(15, ITEM_COUNT + 2, 15 * ITEM_COUNT + 2);
    fixture.closeUntilMinute(600);
    fixture.runUntilMinute(604, ITEM_COUNT);
    assertThat(fixture.findOldestInputMinute()).isGreaterThanOrEqualTo(600);

    fixture.killWorkers();
    fixture.startWorkers();
    fixture.postRows(7, 101, 2);
    fixture.postRows(16, 0, 1);

    fixture.assertCounts(15, ITEM_COUNT + 3, 15 * ITEM_COUNT + 4);
    fixture.assertCounts(30, ITEM_COUNT, 5 * ITEM_COUNT + 1);
  }

  @Test
  void revisesCumulativeStepsAfterTheFinalOnesAreTrimmed() {
    CheckpointFixture fixture =
        new CheckpointFixture(
            EAGER_POLICY, formatWindow("CUMULATE", 1, 60), ONE_PARTITION, "allowed_lateness: 3m");
    fixture.runUntilMinute(5, ITEM_COUNT);
    fixture.postRows(3, 100, 1);
    fixture.runUntilMinute(15, ITEM_COUNT);
    assertThat(fixture.findOldestInputMinute()).isGreaterThanOrEqualTo(8);

    fixture.killWorkers();
    fixture.startWorkers();
    fixture.postRows(13, 101, 1);

    fixture.assertCounts(14, ITEM_COUNT + 2, 14 * ITEM_COUNT + 2);
    fixture.assertCounts(13, ITEM_COUNT + 1, 13 * ITEM_COUNT + 1);
  }

  @Test
  void trimsFinalCumulativeStepsAlthoughWorkersRestartWithinTheLateness() {
    CheckpointFixture fixture =
        new CheckpointFixture(
            EAGER_POLICY, formatWindow("CUMULATE", 1, 60), ONE_PARTITION, "allowed_lateness: 3m");
    for (int minute = 2; minute <= 12; minute += 2) {
      fixture.runUntilMinute(minute, ITEM_COUNT);
      fixture.killWorkers();
      fixture.startWorkers();
    }

    assertThat(fixture.findOldestInputMinute()).isPositive();
  }

  @Test
  void writesNoCheckpointOfFiveMinuteWindowsByDefault() {
    CheckpointFixture fixture =
        new CheckpointFixture(CheckpointPolicy.DEFAULT, formatWindow("TUMBLE", 5), ONE_PARTITION);
    fixture.runUntilMinute(2, ITEM_COUNT);
    fixture.scheduler.runFor(600_000);

    assertThat(fixture.getCheckpointTopic()).isNull();
  }

  /** A batch takes 160 kB, so 5 minutes fit in 64 MiB with 60 batches each, and not with 110. */
  @ParameterizedTest
  @CsvSource({"60, false", "110, true"})
  void writesCheckpointOfFiveMinuteWindowOnlyIfItsInputExceedsTheLog(
      int batchesPerMinute, boolean expectsCheckpoint) {
    CheckpointFixture fixture =
        new CheckpointFixture(
            CheckpointPolicy.DEFAULT,
            formatWindow("TUMBLE", 5),
            ONE_PARTITION,
            "max_log_size: 64MiB");
    fixture.runUntilMinute(5, ITEM_COUNT);

    // Each minute is read before the previous one closes.
    for (int minute = 5; minute < 8; minute++) {
      for (int count = 0; count < batchesPerMinute; count++) {
        fixture.postRows(minute, 0, 20_000);
      }
      fixture.closeUntilMinute(minute);
    }
    fixture.killWorkers();
    fixture.startWorkers();
    fixture.closeUntilMinute(8);
    fixture.scheduler.runFor(30_000);

    assertThat(fixture.getCheckpointTopic() != null).isEqualTo(expectsCheckpoint);
  }

  @Test
  void trimsInputOfPartitionsWithoutRowsByDefault() {
    CheckpointFixture fixture =
        new CheckpointFixture(CheckpointPolicy.DEFAULT, TUMBLING_WINDOW, "partitions: 4");
    for (int minute = 0; minute < 3; minute++) {
      for (int count = 0; count < 20; count++) {
        fixture.postRows(minute, 0, 1);
      }
      fixture.closeUntilMinute(minute + 1);
      fixture.scheduler.runFor(400_000);
    }

    assertThat(fixture.findOldestInputMinute()).isEqualTo(2);
  }

  @Test
  void releasesOneIntervalThatFillsTheLogWithoutFurtherInput() {
    CheckpointFixture fixture =
        new CheckpointFixture(
            CheckpointPolicy.DEFAULT, TUMBLING_WINDOW, ONE_PARTITION, "max_log_size: 64MiB");
    for (int count = 0; count < 120; count++) {
      fixture.postRows(0, 0, 20_000);
    }
    fixture.closeUntilMinute(1);
    fixture.scheduler.runFor(10_000);

    assertThat(fixture.job.findInputFloorMillis()).isEqualTo(getMillis(1));
  }

  @Test
  void releasesALogThatUncommittedBlocksFill() {
    CheckpointFixture fixture =
        new CheckpointFixture(
            CheckpointPolicy.DEFAULT, TUMBLING_WINDOW, ONE_PARTITION, "max_log_size: 64MiB");
    for (int count = 0; count < 60; count++) {
      fixture.postRows(0, 0, 20_000);
    }
    fixture.closeUntilMinute(1);
    fixture.scheduler.runFor(10_000);
    assertThat(fixture.getChain().latest()).isNotNull();
    fixture.postRows(1, 0, 20_000);

    fixture.repeatLargestRecord(1, 56 << 20);
    fixture.closeUntilMinute(2);
    fixture.scheduler.runFor(30_000);

    assertThat(fixture.job.findInputFloorMillis()).isEqualTo(getMillis(2));
  }

  private static CheckpointFixture startAndKillWorkers() {
    CheckpointFixture fixture = new CheckpointFixture(EAGER_POLICY, TUMBLING_WINDOW, ONE_PARTITION);
    fixture.runUntilMinute(5, ITEM_COUNT);
    assertThat(fixture.findOldestInputMinute()).isGreaterThanOrEqualTo(3);
    fixture.killWorkers();
    return fixture;
  }

  private static void assertRecovers(CheckpointFixture fixture) {
    fixture.startWorkers();
    fixture.closeUntilMinute(20);
    fixture.assertCounts(20, ITEM_COUNT, 5 * ITEM_COUNT);
  }
}
