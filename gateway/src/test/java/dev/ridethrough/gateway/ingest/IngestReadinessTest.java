package dev.ridethrough.gateway.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.control.ControlRecord;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.gateway.ingest.IngestFixture.Gateway;
import dev.ridethrough.sql.ClusterSize;
import dev.ridethrough.sql.JobPlanner;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class IngestReadinessTest {
  private static final String OTHER_JOB_FILE =
      """
      name: other
      source:
        name: events
        columns: {id: BIGINT, ts: TIMESTAMP}
        partition_key: id
        event_time: ts
      queries:
        counts:
          sql: >
            SELECT window_start, window_end, COUNT(*) AS row_count
            FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(ts), INTERVAL '10' SECOND))
            GROUP BY window_start, window_end
      """;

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

  @Test
  void becomesReadyForOtherJobsIfOneJobHasNoTopics() {
    UUID jobId = new UUID(3, 4);
    JobPlan plan = JobPlanner.planJob(OTHER_JOB_FILE, new ClusterSize(3, 3));
    fixture.appendControlRecord(new ControlRecord.JobSubmitted(jobId, "", plan));
    Gateway gateway = fixture.startGateway(2).getAgent();

    fixture.scheduler.runFor(29_000);
    assertThat(gateway.service().isReady()).isFalse();

    fixture.scheduler.runFor(3_000);
    assertThat(hasAppliedLedger(gateway, IngestFixture.JOB_ID)).isTrue();
    assertThat(hasAppliedLedger(gateway, jobId)).isFalse();
    assertThat(gateway.service().isReady()).isTrue();
  }

  @Test
  void staysUnreadyWhileNoLedgerIsApplied() {
    fixture.appendControlRecord(new ControlRecord.JobDeleted(IngestFixture.JOB_ID));
    fixture.appendControlRecord(new ControlRecord.JobSubmitted(new UUID(3, 4), "", fixture.plan));
    Gateway gateway = fixture.startGateway(2).getAgent();

    assertThat(fixture.scheduler.runUntil(gateway.service()::isReady, 60_000)).isFalse();
  }

  private static boolean hasAppliedLedger(Gateway gateway, UUID jobId) {
    return gateway.service().findSource(jobId).isPresent();
  }

  @Test
  void keepsProducersActiveWhileNoGatewayIsReady() {
    IngestFixture warmingUp = new IngestFixture();
    warmingUp.postHeartbeat("a", IngestFixture.HISTORY_MILLIS);
    List.of(0, 1)
        .forEach(
            index -> warmingUp.getGateway(index).getAgent().service().setWarmUpCheck(() -> false));
    warmingUp.scheduler.runFor(30_000);
    warmingUp.getGateway(0).getAgent().service().setWarmUpCheck(() -> true);

    warmingUp.scheduler.runFor(9_000);
    assertThat(warmingUp.getStatus(0).producers().getFirst().state())
        .isEqualTo(IngestStatus.HoldState.ACTIVE);
    warmingUp.scheduler.runFor(3_000);
    assertThat(warmingUp.getStatus(0).producers().getFirst().state())
        .isEqualTo(IngestStatus.HoldState.TIMED_OUT);
  }
}
