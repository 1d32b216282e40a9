package dev.ridethrough.simulation.ordered;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ridethrough.broker.ordered.BrokerMetadata.BrokerState;
import dev.ridethrough.broker.raft.LogPosition;
import dev.ridethrough.broker.raft.Members;
import dev.ridethrough.broker.raft.PeerReport;
import dev.ridethrough.broker.raft.RecordCodec;
import dev.ridethrough.core.codec.ByteWriter;
import io.microraft.RaftRole;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One follower sends the reports of the previous release. */
class RollingUpgradeTest extends OrderedScenario {
  /** The version, the cluster, two incarnations, and whether a report follows. */
  private static final int HEADER_BYTES = 26;

  private record RaftFields(
      long sequence,
      int term,
      RaftRole role,
      LogPosition position,
      boolean hasCommitted,
      Members committedMembers,
      Members effectiveMembers,
      PeerReport.DiskState diskState) {}

  @SuppressWarnings("ArrayRecordComponent")
  private record OldReport(RaftFields fields, byte[] attachment) {}

  /** These tests write no chunk. */
  private record OldAttachment(
      String brokerId,
      String rack,
      long epochMillis,
      long usableBytes,
      long completeIndex,
      List<Long> syncedChunks,
      List<String> liveAddresses) {}

  private static final RecordCodec<OldReport> REPORTS = new RecordCodec<>(OldReport.class);
  private static final RecordCodec<OldAttachment> ATTACHMENTS =
      new RecordCodec<>(OldAttachment.class);

  private int maxVoterCount;

  private byte[] downgradeReport(byte[] message) {
    if (message[HEADER_BYTES - 1] == 0) {
      return message;
    }
    OldReport report =
        REPORTS.decodeValue(Arrays.copyOfRange(message, HEADER_BYTES, message.length));
    maxVoterCount = Math.max(maxVoterCount, report.fields.effectiveMembers.voters().size());
    ByteWriter writer = new ByteWriter().writeRawBytes(message, 0, HEADER_BYTES);
    byte[] attachment = ATTACHMENTS.encodeValue(ATTACHMENTS.decodeValue(report.attachment));
    REPORTS.writeValue(writer, new OldReport(report.fields, attachment));
    return writer.toByteArray();
  }

  @BeforeEach
  void startMixedCluster() {
    startCluster(1, 4);
    cluster.raftMessageEditors.put(cluster.listFollowers().getLast().id, this::downgradeReport);
    cluster.scheduler.runFor(1_000);
  }

  private void drainSpare() {
    cluster.<Long>awaitCall(callback -> getClient().drainBroker("broker3", callback));
  }

  @Test
  void refusesADrainUntilEveryBrokerKnowsItsCommand() {
    assertThatThrownBy(this::drainSpare).hasMessageContaining("previous release");
    assertThat(readState(getMachine(3))).isEqualTo(BrokerState.ACTIVE);
    cluster.raftMessageEditors.clear();
    cluster.scheduler.runFor(1_000);
    drainSpare();
    assertThat(readState(getMachine(3))).isEqualTo(BrokerState.DRAINING);
  }

  @Test
  void movesAVoteWithoutAFourthVoter() {
    // Each configuration then lasts for several reports.
    cluster.machines.forEach(machine -> machine.disk.setExtraLatencyMillis(200));
    setState(getMachine(0), BrokerState.DRAINING);
    cluster.waitUntil("a drain", () -> getClient().getMetadata().isDrained("broker0"));
    assertThat(maxVoterCount).isEqualTo(3);
  }
}
