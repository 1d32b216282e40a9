package dev.ridethrough.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import dev.ridethrough.core.follower.LogFollower;
import dev.ridethrough.core.follower.LogFollower.RestorePoint;
import dev.ridethrough.core.follower.SnapshotFragment;
import dev.ridethrough.core.follower.StateMachine;
import dev.ridethrough.core.log.LogPartition;
import dev.ridethrough.core.log.LogRecord;
import dev.ridethrough.core.log.TopicSpec;
import dev.ridethrough.core.node.Agent;
import dev.ridethrough.core.node.Log;
import dev.ridethrough.core.node.NodeEnvironment;
import dev.ridethrough.core.node.NodeIdentity.Role;
import dev.ridethrough.simulator.LinkConditions;
import dev.ridethrough.simulator.Scheduler;
import dev.ridethrough.simulator.SimulatedBroker;
import dev.ridethrough.simulator.SimulatedCluster;
import dev.ridethrough.simulator.SimulatedProcess;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Followers of a state whose snapshot is larger than a log record. */
class LogFollowerTest {
  private static final LogPartition PARTITION = new LogPartition("topic", 0);
  private static final int STATE_BYTES = Log.MAX_RECORD_BYTES + 1_000;

  /** Each one-byte record changes the state at an index that depends on the record's offset. */
  private static final class ArrayMachine implements StateMachine<byte[]>, Agent {
    private final LogFollower<byte[]> follower;
    private byte[] state = new byte[STATE_BYTES];
    private int updateCount;
    private int restoreCount;

    ArrayMachine(NodeEnvironment environment, RestorePoint restorePoint) {
      follower = new LogFollower<>(environment, PARTITION, restorePoint, this);
    }

    @Override
    public int doWork() {
      return follower.applyRecords(4);
    }

    @Override
    public void applyRecord(LogRecord record) {
      if (record.byteCount() == 1) {
        updateState(state, record.offset());
        updateCount++;
      }
    }

    @Override
    public Supplier<byte[]> captureSnapshot() {
      byte[] copy = state.clone();
      return () -> copy;
    }

    @Override
    public byte[] decodeSnapshot(byte[] bytes) {
      return bytes;
    }

    @Override
    public void restoreSnapshot(byte[] snapshot) {
      state = snapshot;
      restoreCount++;
    }

    @Override
    public byte[] encodeFragment(SnapshotFragment fragment) {
      ByteWriter writer = new ByteWriter();
      writer.writeLong(fragment.baseOffset()).writeLong(fragment.snapshotId());
      writer.writeVarLong(fragment.index()).writeVarLong(fragment.count());
      return writer.writeBytes(fragment.bytes()).toByteArray();
    }

    @Override
    public SnapshotFragment decodeFragment(LogRecord record) {
      ByteReader reader = new ByteReader(record.value());
      return record.byteCount() == 1
          ? null
          : new SnapshotFragment(
              reader.readLong(),
              reader.readLong(),
              reader.readVarInt(),
              reader.readVarInt(),
              reader.readBytes());
    }
  }

  private final SimulatedCluster cluster = new SimulatedCluster(1);
  private final Scheduler scheduler = cluster.getScheduler();
  private final SimulatedBroker broker = cluster.getBroker();
  private final List<SimulatedProcess<ArrayMachine>> processes = new ArrayList<>();
  private final byte[] expectedState = new byte[STATE_BYTES];

  LogFollowerTest() {
    broker.createTopic(new TopicSpec(PARTITION.topic(), 1, true));
  }

  @ParameterizedTest
  @CsvSource({"OLDEST_SNAPSHOT, 200", "NEWEST_SNAPSHOT, 100"})
  void restoresSelectedSnapshot(RestorePoint restorePoint, int expectedUpdateCount) {
    ArrayMachine writer = startFollower(restorePoint);
    appendUpdates(100);
    for (int index = 0; index < 2; index++) {
      writer.follower.writeSnapshot(100);
      scheduler.runFor(1_000);
      appendUpdates(100);
    }

    ArrayMachine reader = startFollower(restorePoint);

    assertAllStatesAreCurrent();
    assertThat(getOffsetRange().startOffset()).isEqualTo(100);
    assertThat(reader.updateCount).isEqualTo(expectedUpdateCount);
  }

  @Test
  void doesNotTrimAfterIncompleteSnapshot() {
    ArrayMachine writer = startFollower(RestorePoint.NEWEST_SNAPSHOT);
    appendUpdates(10);
    broker.addAppendListener((_, _) -> processes.getFirst().getLog().setRequestsBlocked(true));

    writer.follower.writeSnapshot(10);
    scheduler.runFor(10_000);
    startFollower(RestorePoint.NEWEST_SNAPSHOT);

    assertAllStatesAreCurrent();
    assertThat(writer.follower.isWritingSnapshot()).isFalse();
    assertThat(getOffsetRange()).isEqualTo(new Log.OffsetRange(0, 11));
  }

  @Test
  void refusesTrimBeyondSnapshot() {
    ArrayMachine writer = startFollower(RestorePoint.OLDEST_SNAPSHOT);
    appendUpdates(10);

    assertThatIllegalArgumentException()
        .isThrownBy(() -> writer.follower.writeSnapshot(11))
        .withMessage("trimOffset=11 exceeds nextOffset=10");
  }

  @ParameterizedTest
  @EnumSource
  void convergesWithConcurrentWritersOnUnreliableLog(RestorePoint restorePoint) {
    RandomGenerator random = scheduler.getRandom().split();
    broker.setConditions(new LinkConditions(0.1, 0.3, 0.1, 2_000));
    broker.setStaleReadProbability(0.2);
    for (int step = 0; step < 200; step++) {
      if (step % 40 == 0) {
        startFollower(restorePoint);
      }
      SimulatedProcess<ArrayMachine> process = processes.get(random.nextInt(processes.size()));
      LogFollower<byte[]> follower = process.getAgent().follower;
      switch (random.nextInt(8)) {
        case 0 -> process.pauseProcess(random.nextLong(10_000));
        case 1, 2 -> process.submitTask(() -> follower.writeSnapshot(follower.getNextOffset()));
        default -> appendUpdates(random.nextInt(50));
      }
    }

    assertAllStatesAreCurrent();
    assertThat(processes).anyMatch(process -> process.getAgent().restoreCount > 1);
  }

  private static void updateState(byte[] state, long offset) {
    state[(int) (offset * 100_003 % STATE_BYTES)]++;
  }

  private ArrayMachine startFollower(RestorePoint restorePoint) {
    processes.add(
        cluster.startProcess(
            "node-" + processes.size(),
            Role.GATEWAY,
            "rack-0",
            environment -> new ArrayMachine(environment, restorePoint)));
    return processes.getLast().getAgent();
  }

  private void appendUpdates(int updateCount) {
    for (int index = 0; index < updateCount; index++) {
      updateState(expectedState, broker.appendRecord(PARTITION, 0, new byte[1]));
    }
    scheduler.runFor(500);
  }

  private Log.OffsetRange getOffsetRange() {
    return broker.findPartition(PARTITION).getOffsetRange();
  }

  private void assertAllStatesAreCurrent() {
    scheduler.runFor(60_000);
    for (SimulatedProcess<ArrayMachine> process : processes) {
      ArrayMachine machine = process.getAgent();
      assertThat(machine.follower.getNextOffset()).isEqualTo(getOffsetRange().endOffset());
      assertThat(Arrays.mismatch(machine.state, expectedState))
          .as("first differing index")
          .isEqualTo(-1);
    }
  }
}
