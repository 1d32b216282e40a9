package dev.ridethrough.simulation.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.control.ControlRecord;
import dev.ridethrough.simulation.ingest.IngestFixture.Gateway;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class IngestReadinessTest {
  private final IngestFixture fixture = new IngestFixture();

  @Test
  void staysReadyWhileApplyingLedgerOfSubmittedJob() {
    Gateway gateway = fixture.getGateway(0).getAgent();
    assertThat(gateway.service().isReady()).isTrue();
    UUID jobId = new UUID(3, 4);
    fixture.appendControlRecord(new ControlRecord.JobDeleted(IngestFixture.JOB_ID));

    // The topics of jobId are not created, so the state of its ledger stays incomplete.
    fixture.appendControlRecord(new ControlRecord.JobSubmitted(jobId, "", fixture.plan));

    assertThat(gateway.service().findStatus(jobId)).isPresent();
    assertThat(hasAppliedLedger(gateway, jobId)).isFalse();
    assertThat(gateway.service().isReady()).isTrue();
  }

  @Test
  void becomesReadyOnlyAfterApplyingLedgerOfExistingJob() {
    Gateway gateway = fixture.startGateway(2).getAgent();

    assertThat(fixture.scheduler.runUntil(gateway.service()::isReady, 5_000)).isTrue();

    assertThat(hasAppliedLedger(gateway, IngestFixture.JOB_ID)).isTrue();
  }

  private static boolean hasAppliedLedger(Gateway gateway, UUID jobId) {
    return gateway.service().findSource(jobId).isPresent();
  }
}
