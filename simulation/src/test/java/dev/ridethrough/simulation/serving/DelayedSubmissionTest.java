package dev.ridethrough.simulation.serving;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ridethrough.core.control.ControlRecord;
import dev.ridethrough.gateway.GatewayNode;
import dev.ridethrough.gateway.serving.ErrorCode;
import dev.ridethrough.gateway.serving.ServingException;
import dev.ridethrough.simulator.SimulatedProcess;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** An attempt at a submission continues after another attempt's job has been deleted. */
class DelayedSubmissionTest extends GatewayFixture {
  private static final long ID_PREFIX = 7;

  @Test
  void refusesTheAttemptOfAPausedGateway() {
    first.pauseProcess(60_000);
    CompletableFuture<UUID> delayedAttempt = submitAttempt(first, ID_PREFIX);
    createAndDeleteJob();

    first.resumeProcess();

    assertThatThrownBy(() -> awaitOutcome(delayedAttempt))
        .cause()
        .isInstanceOfSatisfying(
            ServingException.class,
            error -> assertThat(error.getCode()).isEqualTo(ErrorCode.JOB_NOT_FOUND));
    assertThat(first.getAgent().getMember().getControlClient().getState().listJobs()).isEmpty();
  }

  @Test
  void acceptsAnotherSubmissionOfTheSameName() {
    createAndDeleteJob();

    assertThat(awaitOutcome(submitAttempt(first, ID_PREFIX + 1))).isEqualTo(findJob(first).getId());
  }

  @Test
  void appliesTheRecordOfAnEarlierReleaseAsThatDid() {
    createAndDeleteJob();
    UUID jobId = new UUID(ID_PREFIX, 1);
    ControlRecord record = new ControlRecord.JobSubmitted(jobId, SOURCE_TEXT, PLAN);

    awaitOutcome(
        this.<Long>startCall(
            first,
            (gateway, callback) ->
                gateway.getMember().getControlClient().appendRecord(record, callback)));

    assertThat(findJob(first).getId()).isEqualTo(jobId);
  }

  private void createAndDeleteJob() {
    UUID jobId = awaitOutcome(submitAttempt(second, ID_PREFIX));
    awaitOutcome(
        this.<UUID>startCall(second, (gateway, callback) -> gateway.deleteJob(jobId, callback)));
  }

  private CompletableFuture<UUID> submitAttempt(
      SimulatedProcess<GatewayNode> process, long idPrefix) {
    return startCall(
        process, (gateway, callback) -> gateway.submitJob(SOURCE_TEXT, PLAN, idPrefix, callback));
  }
}
