package dev.ridethrough.simulation;

import static dev.ridethrough.simulator.StoredPartition.LEADER_INDEX;
import static dev.ridethrough.simulator.StoredPartition.REPLICA_COUNT;

import dev.ridethrough.core.log.LogRecord;
import dev.ridethrough.simulation.InputFaultFixture.Mode;
import dev.ridethrough.simulator.RecordDefect;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** While each input record has one intact copy, every window becomes exact within P4's 15 s. */
class DamagedReplicaTest {
  private static final long TIMEOUT_MILLIS = 13_000;

  private final InputFaultFixture fixture = new InputFaultFixture(Mode.LIVE);

  @ParameterizedTest
  @EnumSource
  void readsBlocksThatAreDefectiveOnLeader(RecordDefect defect) {
    fixture.addBlockListener(
        block -> fixture.getInput().setDefect(LEADER_INDEX, block.offset(), defect));

    fixture.postAndCloseWindows(3);

    fixture.assertExactWithin(TIMEOUT_MILLIS);
  }

  @ParameterizedTest
  @EnumSource
  void readsSealsThatAreDefectiveOnLeader(RecordDefect defect) {
    fixture.addSealListener(
        seal -> fixture.getInput().setDefect(LEADER_INDEX, seal.offset(), defect));

    fixture.postAndCloseWindows(3);

    fixture.assertExactWithin(TIMEOUT_MILLIS);
  }

  @ParameterizedTest
  @EnumSource
  void combinesReplicasAfterRestartIfNoneIsIntact(RecordDefect defect) {
    List<LogRecord> blocks = fixture.postWindow();
    for (int blockIndex = 0; blockIndex < blocks.size(); blockIndex++) {
      for (int distance = 1; distance < REPLICA_COUNT; distance++) {
        int replicaIndex = (blockIndex + distance) % REPLICA_COUNT;
        fixture.getInput().setDefect(replicaIndex, blocks.get(blockIndex).offset(), defect);
      }
    }

    fixture.restartWorker();
    fixture.closeWindows();

    fixture.assertExactWithin(TIMEOUT_MILLIS);
  }
}
