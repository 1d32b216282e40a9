package dev.ridethrough.simulation.stored;

import static dev.ridethrough.simulation.stored.SampleCluster.START_MILLIS;
import static dev.ridethrough.simulation.stored.SampleCluster.WINDOW_MILLIS;
import static dev.ridethrough.simulator.StoredPartition.LEADER_INDEX;
import static dev.ridethrough.simulator.StoredPartition.REPLICA_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.codec.ByteWriter;
import dev.ridethrough.core.log.LogRecord;
import dev.ridethrough.core.log.Topics;
import dev.ridethrough.core.node.NodeIdentity.Role;
import dev.ridethrough.core.result.ResultStatus;
import dev.ridethrough.core.result.WindowResult;
import dev.ridethrough.gateway.GatewayNode;
import dev.ridethrough.simulator.LinkConditions;
import dev.ridethrough.simulator.RecordDefect;
import dev.ridethrough.simulator.Scheduler;
import dev.ridethrough.simulator.SimulatedBroker;
import dev.ridethrough.simulator.SimulatedCluster;
import dev.ridethrough.simulator.SimulatedProcess;
import dev.ridethrough.simulator.StoredPartition;
import java.io.IOException;
import java.time.Instant;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Faults while a log of version 1, with a finished, a sealed and an open window, gets manifests.
 */
class InputUpgradeTest {
  /** The offset of the sealed window's block in both input partitions. Its seal follows. */
  private static final long SEALED_BLOCK_OFFSET = 3;

  private static final int BLOCK_ID_INDEX = 2;
  private static final int ENTRY_TAG = 1;
  private static final int FORCE_CLOSE_TAG = 4;

  private final SimulatedCluster cluster;
  private final Scheduler scheduler;
  private final SimulatedBroker broker;
  private final UUID jobId;
  private int appendCount;

  InputUpgradeTest() throws IOException {
    cluster = LogSample.loadCluster(LogSample.DIRECTORY.resolve("v1", "records.txt"));
    scheduler = cluster.getScheduler();
    broker = cluster.getBroker();
    jobId = Topics.findJobId(broker.listPartitions().getLast().topic()).orElseThrow();
  }

  /** The first entry, two markers, four copies, the adoption, and two manifests. */
  static IntStream listAppendCounts() {
    return IntStream.rangeClosed(1, 10);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void ignoresBlockAfterItsSeal(boolean leaderSkipsSeal) {
    for (int index = 0; index < 2; index++) {
      LogRecord block = getInput(index).getRecord(SEALED_BLOCK_OFFSET);
      byte[] value = block.value().clone();
      value[BLOCK_ID_INDEX]++;
      broker.appendRecord(Topics.getInput(jobId, index), block.timestampMillis(), value);
      if (leaderSkipsSeal) {
        getInput(index).setDefect(LEADER_INDEX, SEALED_BLOCK_OFFSET + 1, RecordDefect.SKIPPED);
      }
    }

    assertAllWindowsBecomeExact(new SampleCluster(cluster));
  }

  /** Version 1 has no checksum of its own, so it relies on Kafka's to detect a corrupt value. */
  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "CORRUPT")
  void copiesBlockThatIsDefectiveOnLeader(RecordDefect defect) {
    getInput(0).setDefect(LEADER_INDEX, SEALED_BLOCK_OFFSET, defect);
    getInput(1).setDefect(LEADER_INDEX, SEALED_BLOCK_OFFSET, defect);

    assertAllWindowsBecomeExact(new SampleCluster(cluster));
  }

  @Test
  void reportsLossOfTheFirstRetainedRecord() {
    long offset = getInput(0).getOffsetRange().startOffset();
    for (int replicaIndex = 0; replicaIndex < REPLICA_COUNT; replicaIndex++) {
      getInput(0).setDefect(replicaIndex, offset, RecordDefect.SKIPPED);
    }
    SampleCluster sample = new SampleCluster(cluster);
    sample.startWorker();
    scheduler.runFor(1_200_000);

    assertThat(sample.listResults(0))
        .map(WindowResult::status)
        .containsExactly(ResultStatus.EXACT, ResultStatus.UNAVAILABLE);
  }

  @Test
  void reportsBlockThatNoReplicaHas() {
    for (int replicaIndex = 0; replicaIndex < REPLICA_COUNT; replicaIndex++) {
      getInput(0).setDefect(replicaIndex, SEALED_BLOCK_OFFSET, RecordDefect.SKIPPED);
    }
    SampleCluster sample = new SampleCluster(cluster);
    sample.startWorker();
    scheduler.runFor(60_000);

    assertThat(sample.listResults(0))
        .map(WindowResult::status)
        .containsExactly(ResultStatus.EXACT, ResultStatus.UNAVAILABLE);
  }

  @Test
  void waitsWithoutATimeoutWhileADeposedLeaderReportsTheOffsetRange() {
    SampleCluster sample = new SampleCluster(cluster);
    sample.gateway.getLog().setDeposedInputLeader(true);
    scheduler.runFor(1_200_000);
    sample.gateway.getLog().setDeposedInputLeader(false);

    assertAllWindowsBecomeExact(sample);
  }

  @Test
  void doesNotTakeTrimmedPrefixForLossWhileOffsetRangeIsStale() {
    SampleCluster sample = new SampleCluster(cluster);
    sample.gateway.getLog().setHidesInputTrims(true);
    scheduler.runFor(600_000);
    sample.gateway.getLog().setHidesInputTrims(false);

    assertAllWindowsBecomeExact(sample);
  }

  @ParameterizedTest
  @MethodSource("listAppendCounts")
  void resumesAfterGatewayCrash(int crashAppendCount) {
    SimulatedProcess<GatewayNode> gateway = new SampleCluster(cluster).gateway;
    runUntilAppend(crashAppendCount, gateway::cutPower);

    assertAllWindowsBecomeExact(new SampleCluster(cluster));
  }

  @ParameterizedTest
  @MethodSource("listAppendCounts")
  void countsRowsOnceIfPausedGatewayResumesItsUpgrade(int pauseAppendCount) {
    broker.setConditions(new LinkConditions(0.1, 0.3, 0.1, 1_000));
    SimulatedProcess<GatewayNode> paused =
        cluster.startProcess("paused", Role.GATEWAY, "rack-2", GatewayNode::new);
    runUntilAppend(pauseAppendCount, () -> paused.pauseProcess(20_000));
    SampleCluster sample = new SampleCluster(cluster);
    scheduler.runFor(30_000);
    broker.setConditions(LinkConditions.HEALTHY);

    assertAllWindowsBecomeExact(sample);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void appliesEntryOfVersion1OnlyBeforeFirstEntryOfVersion2(boolean followsVersion2) {
    SampleCluster sample = new SampleCluster(cluster);
    scheduler.runFor(followsVersion2 ? 1_000 : 0);
    ByteWriter entry =
        new ByteWriter().writeByte(1).writeByte(ENTRY_TAG).writeLong(7).writeVarLong(1);
    entry.writeSignedVarLong(scheduler.getEpochMillis()).writeBoolean(false).writeVarLong(0);
    entry
        .writeVarLong(1)
        .writeByte(FORCE_CLOSE_TAG)
        .writeSignedVarLong(START_MILLIS + 3 * WINDOW_MILLIS);
    broker.appendRecord(Topics.getLedger(jobId), 0, entry.toByteArray());
    scheduler.runFor(5_000);

    assertThat(
            sample
                .gateway
                .getAgent()
                .getIngestService()
                .findStatus(jobId)
                .orElseThrow()
                .closedUntil())
        .isEqualTo(Instant.ofEpochMilli(START_MILLIS + (followsVersion2 ? 2 : 3) * WINDOW_MILLIS));
  }

  private StoredPartition getInput(int logPartition) {
    return broker.findPartition(Topics.getInput(jobId, logPartition));
  }

  /** Runs {@code fault} when the job's topics have received {@code expectedCount} records. */
  private void runUntilAppend(int expectedCount, Runnable fault) {
    broker.addAppendListener(
        (partition, _) -> {
          if (!partition.equals(Topics.CONTROL) && ++appendCount == expectedCount) {
            fault.run();
          }
        });
    assertThat(scheduler.runUntil(() -> appendCount >= expectedCount, 30_000)).isTrue();
  }

  private void assertAllWindowsBecomeExact(SampleCluster sample) {
    sample.startWorker();
    scheduler.runFor(15_000);
    sample.closeWindow(2);
    sample.assertExactWindows(3);
  }
}
