package dev.ridethrough.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.control.MergerAlternates;
import dev.ridethrough.core.node.NodeIdentity;
import dev.ridethrough.simulator.SimulatedProcess;
import org.junit.jupiter.api.Test;

/** Windows that the root has merged during the watermark delay. Every partition has rows. */
class EarlyMergeTest {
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
            .listAlternates(root)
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

  private void cutPowerExcept(NodeIdentity survivor) {
    fixture.workers.stream()
        .filter(worker -> !worker.getIdentity().equals(survivor))
        .forEach(SimulatedProcess::cutPower);
  }
}
