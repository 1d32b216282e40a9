package dev.ridethrough.simulation;

import static dev.ridethrough.simulation.CheckpointFixture.EAGER_POLICY;
import static dev.ridethrough.simulation.CheckpointFixture.formatJobFile;
import static dev.ridethrough.simulation.CheckpointFixture.formatWindow;
import static dev.ridethrough.simulation.CheckpointFixture.getMillis;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ridethrough.core.checkpoint.OperatorCheckpoints;
import dev.ridethrough.core.control.LogCapacity;
import dev.ridethrough.worker.checkpoint.CheckpointPolicy;
import org.junit.jupiter.api.Test;

/** Checkpoints release each limit of the log, and stay within those limits themselves. */
final class LogCapacityTest {
  private static final String SMALL_LOG = "max_log_size: 64MiB";
  private static final String DAILY_QUERY =
      """
        days:
          sql: >
            SELECT window_end, MAX(item) AS max_item
            FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(ts), INTERVAL '1' DAY))
            GROUP BY window_end
      """;

  /** A cumulative window keeps its input for the lateness, so no checkpoint can release any. */
  @Test
  void doesNotRepeatCheckpointsWhileAnotherOperatorHoldsTheFullLog() {
    String jobFile =
        formatJobFile(
            formatWindow("CUMULATE", 1, 1_440), "partitions: 1", "allowed_lateness: 6h", SMALL_LOG);
    CheckpointFixture fixture =
        new CheckpointFixture(
            jobFile + DAILY_QUERY, new CheckpointPolicy(0, 0, 0, 300_000, 1, 1 << 20));
    fixture.runUntilMinute(20, 1_000);
    fixture.repeatLargestRecord(20, 56 << 20);
    fixture.scheduler.runFor(20_000);
    long initialCount = countCheckpoints(fixture);

    for (int minute = 21; minute < 60; minute++) {
      fixture.closeUntilMinute(minute);
    }

    assertThat(countCheckpoints(fixture)).isEqualTo(initialCount);
  }

  @Test
  void releasesSplitPanesBeforeTheyFillTheManifests() {
    String jobFile =
        formatJobFile(formatWindow("TUMBLE", 7 * 1_440), "partitions: 64")
            .replace("log_partitions: 1", "log_partitions: 64");
    CheckpointFixture fixture = new CheckpointFixture(jobFile, CheckpointPolicy.DEFAULT);
    fixture.postRows(3 * 1_440, 0, 1_000);
    fixture.closeUntilMinute(4 * 1_440);

    assertThat(
            fixture.scheduler.runUntil(
                () -> fixture.job.findInputFloorMillis() == getMillis(4 * 1_440), 60_000))
        .isTrue();
  }

  @Test
  void keepsDiskSpaceForTwoCheckpoints() {
    CheckpointFixture fixture =
        CheckpointFixture.createWithOneQuery(
            EAGER_POLICY, formatWindow("TUMBLE", 1_440), "partitions: 1");
    fixture.runUntilMinute(3, 100_000);
    long checkpointBytes = fixture.getChain().latest().cost().stateBytes();

    fixture.cluster.getBroker().setUsableBytes((64 << 20) + 3 * checkpointBytes);
    fixture.runUntilMinute(6, 1);
    fixture.cluster.getBroker().setUsableBytes((64 << 20) + 3 * checkpointBytes / 2);

    assertThatThrownBy(() -> fixture.runUntilMinute(9, 1)).hasMessageContaining("free disk space");
  }

  @Test
  void countsClosedWindowsTowardsMaxLogSize() {
    CheckpointFixture fixture =
        CheckpointFixture.createWithOneQuery(
            EAGER_POLICY,
            formatWindow("TUMBLE", 1),
            "partitions: 1",
            "allowed_lateness: 1d",
            SMALL_LOG);

    assertThatThrownBy(() -> fixture.runUntilMinute(80, 150_000))
        .hasMessageContaining("the input log holds");
    assertThat(LogCapacity.computeClosedWindowBytes(fixture.job)).isBetween(32L << 20, 72L << 20);

    fixture.closeUntilMinute(3_000);
    fixture.runUntilMinute(3_001, 1);
  }

  private static long countCheckpoints(CheckpointFixture fixture) {
    return fixture.job.getCheckpoints().listOperators().stream()
        .mapToLong(OperatorCheckpoints::verifiedCount)
        .sum();
  }
}
