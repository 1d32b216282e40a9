package dev.ridethrough.simulation.ingest;

import static dev.ridethrough.simulation.ingest.IngestFixture.HISTORY_MILLIS;
import static dev.ridethrough.simulation.ingest.IngestFixture.JOB_ID;
import static dev.ridethrough.simulation.ingest.IngestFixture.createHeaders;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.block.RowBatch;
import dev.ridethrough.core.codec.ByteWriter;
import dev.ridethrough.core.control.ClusterMember;
import dev.ridethrough.core.control.ControlRecord;
import dev.ridethrough.core.gateway.ingest.BatchRequest;
import dev.ridethrough.core.gateway.ingest.IngestReply;
import dev.ridethrough.core.log.LogPartition;
import dev.ridethrough.core.log.TopicSpec;
import dev.ridethrough.core.log.Topics;
import dev.ridethrough.core.node.NodeIdentity;
import dev.ridethrough.simulation.environment.SimulatedProcess;
import dev.ridethrough.simulation.environment.StoredPartition;
import java.util.List;
import java.util.UUID;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RollingUpgradeTest {
  private final IngestFixture fixture = new IngestFixture();

  @Test
  void keepsPreviousLedgerFormatUntilGatewayOfPreviousReleaseHasLeft() {
    SimulatedProcess<ClusterMember> oldGateway =
        fixture.cluster.startProcess(
            "old", NodeIdentity.Role.GATEWAY, "rack-2", ClusterMember::new);
    UUID jobId = new UUID(3, 4);
    LogPartition ledger = Topics.getLedger(jobId);
    List<TopicSpec> topics = Topics.listJobTopics(jobId, fixture.plan.layout().logPartitionCount());
    fixture.appendControlRecord(new ControlRecord.JobDeleted(JOB_ID));
    fixture.scheduler.runFor(2_000);
    fixture.<Integer>awaitResult(
        fixture.callGateway(
            0, (_, callback) -> fixture.getGateway(0).getLog().createTopics(topics, callback)));
    long writerId =
        fixture
            .getGateway(0)
            .getAgent()
            .control()
            .getState()
            .listMembers(NodeIdentity.Role.GATEWAY)
            .stream()
            .filter(member -> member.id().equals("old"))
            .findFirst()
            .orElseThrow()
            .incarnation();
    ByteWriter emptyEntry =
        new ByteWriter().writeByte(2).writeByte(1).writeLong(writerId).writeVarLong(1);
    emptyEntry.writeSignedVarLong(0).writeBoolean(false).writeVarLong(0).writeVarLong(0);
    fixture.cluster.getBroker().appendRecord(ledger, 0, emptyEntry.toByteArray());
    fixture.appendControlRecord(new ControlRecord.JobSubmitted(jobId, "", fixture.plan));
    fixture.scheduler.runFor(500);

    // Longer than the interval of snapshots.
    for (int sequence = 0; sequence < 100; sequence++) {
      assertThat(postBatch(jobId, sequence).acceptedCount()).isEqualTo(1);
      fixture.scheduler.runFor(900);
    }
    assertThat(listVersions(ledger)).containsOnly(2);

    oldGateway.killProcess();
    fixture.scheduler.runFor(20_000);
    assertThat(listVersions(ledger)).endsWith(3);
    assertThat(postBatch(jobId, 0).acceptedCount()).isEqualTo(1);
  }

  private IngestReply postBatch(UUID jobId, int sequence) {
    RowBatch rows =
        RowBatch.fromRows(
            fixture.plan,
            List.of(List.of(1L, HISTORY_MILLIS + sequence * 1_000L), List.of(2L, -1L)));
    BatchRequest request = new BatchRequest(createHeaders("a", sequence), sequence);
    return fixture.awaitResult(
        fixture.callGateway(
            sequence % 2,
            (gateway, callback) -> gateway.service().ingestBatch(jobId, request, rows, callback)));
  }

  private List<Integer> listVersions(LogPartition ledger) {
    StoredPartition stored = fixture.cluster.getBroker().findPartition(ledger);
    return LongStream.range(0, stored.getOffsetRange().endOffset())
        .mapToObj(offset -> (int) stored.getRecord(offset).value()[0])
        .toList();
  }
}
