package dev.ridethrough.simulation;

import static dev.ridethrough.simulation.CheckpointFixture.EAGER_POLICY;
import static dev.ridethrough.simulation.CheckpointFixture.MINUTE_QUERY;
import static dev.ridethrough.simulation.CheckpointFixture.formatJobFile;
import static dev.ridethrough.simulation.CheckpointFixture.formatWindow;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ridethrough.simulator.RecordDefect;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** An update multiplies the partitions inside windows whose input has been trimmed. */
final class PartitionGrowthTest {
  private static final int ITEM_COUNT = 100;
  private static final String TUMBLING_WINDOW = formatWindow("TUMBLE", 20);

  static Stream<String> streamWindows() {
    return CheckpointTest.streamWindows();
  }

  @ParameterizedTest
  @MethodSource("streamWindows")
  void countsEachItemOnceAfterTwoChangesAndALossOfAllWorkers(String window) {
    CheckpointFixture fixture = new CheckpointFixture(EAGER_POLICY, window, "partitions: 2");
    fixture.runUntilMinute(5, ITEM_COUNT);
    fixture.updateJob("log_partitions: 1\n  partitions: 2", "log_partitions: 2\n  partitions: 6");
    fixture.runUntilMinute(9, ITEM_COUNT);
    assertThat(fixture.job.isReplacingLayout()).isFalse();

    fixture.updateJob("log_partitions: 2\n  partitions: 6", "log_partitions: 5\n  partitions: 12");
    fixture.killWorkers();
    fixture.startWorkers();
    fixture.runUntilMinute(20, ITEM_COUNT);

    fixture.assertCounts(20, ITEM_COUNT, 20 * ITEM_COUNT);
    assertThat(fixture.job.isReplacingLayout()).isFalse();
  }

  @Test
  void dividesAParentsCheckpointByAGuardedKey() {
    String jobFile =
        formatJobFile(TUMBLING_WINDOW, "partitions: 2")
            .replace("COUNT(DISTINCT item)", "COUNT(DISTINCT item) FILTER (WHERE item <> 0)");
    CheckpointFixture fixture = new CheckpointFixture(jobFile + MINUTE_QUERY, EAGER_POLICY);
    fixture.runUntilMinute(5, ITEM_COUNT);

    fixture.updateJob("  partitions: 2", "  partitions: 8");
    fixture.runUntilMinute(20, ITEM_COUNT);

    fixture.assertCounts(20, ITEM_COUNT - 1, 20 * ITEM_COUNT);
  }

  @Test
  void usesTheParentsPreviousCheckpointIfNoReplicaHasTheLatest() {
    CheckpointFixture fixture =
        new CheckpointFixture(EAGER_POLICY, TUMBLING_WINDOW, "partitions: 1");
    fixture.runUntilMinute(5, ITEM_COUNT);
    fixture.damageCheckpoint(fixture.getChain().latest(), RecordDefect.CORRUPT, 0, 1, 2);

    fixture.updateJob("  partitions: 1", "  partitions: 3");
    fixture.scheduler.runFor(60_000);
    assertThat(fixture.job.isReplacingLayout()).isFalse();
    fixture.runUntilMinute(20, ITEM_COUNT);

    fixture.assertCounts(20, ITEM_COUNT, 20 * ITEM_COUNT);
  }

  @Test
  void revisesAWindowThatAParentHasStored() {
    CheckpointFixture fixture =
        new CheckpointFixture(
            EAGER_POLICY, formatWindow("TUMBLE", 5), "partitions: 2", "allowed_lateness: 24h");
    fixture.runUntilMinute(8, ITEM_COUNT);
    fixture.postRows(3, ITEM_COUNT, 20);
    fixture.runUntilMinute(12, ITEM_COUNT);

    fixture.updateJob("log_partitions: 1\n  partitions: 2", "log_partitions: 2\n  partitions: 8");
    fixture.runUntilMinute(18, ITEM_COUNT);
    assertThat(fixture.findOldestInputMinute()).isGreaterThan(12);
    fixture.killWorkers();
    fixture.startWorkers();
    fixture.postRows(2, 0, ITEM_COUNT + 30);

    fixture.assertCounts(5, ITEM_COUNT + 30, 6 * ITEM_COUNT + 50);
  }

  @Test
  void listsARecoveryThatBeganBeforeTheChange() {
    CheckpointFixture fixture =
        new CheckpointFixture(EAGER_POLICY, TUMBLING_WINDOW, "partitions: 2");
    fixture.runUntilMinute(1, ITEM_COUNT);
    fixture.killWorkers();
    fixture.scheduler.runFor(30_000);

    fixture.updateJob("  partitions: 2", "  partitions: 4");
    assertThat(fixture.job.listRecoveriesOfAllLayouts()).anyMatch(each -> each.endMillis() == null);
    fixture.startWorkers();
    fixture.scheduler.runFor(30_000);

    assertThat(fixture.job.listRecoveriesOfAllLayouts())
        .noneMatch(each -> each.endMillis() == null);
  }

  @Test
  void refusesASecondChangeUntilTheFirstHasEnded() {
    CheckpointFixture fixture =
        new CheckpointFixture(EAGER_POLICY, TUMBLING_WINDOW, "partitions: 2");
    fixture.killWorkers();
    fixture.updateJob("  partitions: 2", "  partitions: 4");

    assertThatThrownBy(() -> fixture.updateJob("  partitions: 4", "  partitions: 8"))
        .hasStackTraceContaining("still changing to partitions=4");
  }
}
