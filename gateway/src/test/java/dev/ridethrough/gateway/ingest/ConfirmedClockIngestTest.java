package dev.ridethrough.gateway.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.block.RowBatch;
import dev.ridethrough.core.control.ClusterMember;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.node.Clock;
import dev.ridethrough.core.node.NodeEnvironment;
import dev.ridethrough.core.node.NodeIdentity;
import dev.ridethrough.gateway.batch.BatchRequest;
import dev.ridethrough.gateway.batch.IngestReply;
import dev.ridethrough.gateway.ingest.IngestFixture.Gateway;
import dev.ridethrough.simulator.Scheduler;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ConfirmedClockIngestTest {
  private static final long LOG_CLOCK_LAG_MILLIS = 600_000;

  @Test
  void acceptsACurrentRecordWhileTheClockOfTheLogIsBehind() {
    IngestFixture fixture = new IngestFixture();
    var process =
        fixture.cluster.startProcess(
            "confirmed",
            NodeIdentity.Role.GATEWAY,
            "rack-2",
            ConfirmedClockIngestTest::createGateway);
    fixture.scheduler.runFor(1_000);
    long nowMillis = Scheduler.START_EPOCH_MILLIS + LOG_CLOCK_LAG_MILLIS;
    RowBatch rows =
        RowBatch.fromRows(
            fixture.plan, List.of(List.of(0L, nowMillis), List.of(1L, nowMillis + 120_000)));
    CompletableFuture<IngestReply> reply = new CompletableFuture<>();
    process.submitTask(
        () ->
            process
                .getAgent()
                .service()
                .ingestBatch(
                    IngestFixture.JOB_ID,
                    new BatchRequest(null, 0),
                    rows,
                    Callback.of(reply::complete, reply::completeExceptionally)));
    assertThat(fixture.awaitResult(reply).rejections())
        .extracting(rejection -> rejection.index())
        .containsExactly(1);
  }

  @Test
  void closesLiveWindowWhileTheClockOfTheLogIsBehind() {
    IngestFixture fixture = new IngestFixture();
    long startMillis = fixture.scheduler.getEpochMillis();
    fixture.postRows(null, startMillis, startMillis, startMillis, startMillis);
    assertThat(fixture.runAndGetSealed(30_000)).isGreaterThan(startMillis);

    fixture.getGateway(0).getClock().setSkewMillis(LOG_CLOCK_LAG_MILLIS);
    fixture.getGateway(1).getClock().setSkewMillis(LOG_CLOCK_LAG_MILLIS);
    fixture.cluster.startProcess(
        "confirmed", NodeIdentity.Role.GATEWAY, "rack-2", ConfirmedClockIngestTest::createGateway);

    assertThat(fixture.runAndGetSealed(30_000)).isGreaterThan(startMillis + LOG_CLOCK_LAG_MILLIS);
  }

  @Test
  void closesAnIdleJobsWindowOnceTheClockOfTheLogIsCorrected() {
    IngestFixture fixture = new IngestFixture();
    long startMillis = fixture.scheduler.getEpochMillis();
    fixture.postRows(null, startMillis, startMillis, startMillis, startMillis);
    long sealedMillis = fixture.runAndGetSealed(30_000);
    fixture.cluster.getBroker().getClock().setSkewMillis(-LOG_CLOCK_LAG_MILLIS);
    fixture.scheduler.runFor(30_000);

    fixture.cluster.getBroker().getClock().setSkewMillis(0);

    assertThat(fixture.runAndGetSealed(2_000)).isGreaterThanOrEqualTo(sealedMillis + 30_000);
  }

  private static Gateway createGateway(NodeEnvironment simulated) {
    Clock clock =
        new Clock() {
          @Override
          public long getEpochMillis() {
            return simulated.clock().getEpochMillis() + LOG_CLOCK_LAG_MILLIS;
          }

          @Override
          public long getLatestEpochMillis() {
            return getEpochMillis();
          }

          @Override
          public boolean isConfirmed() {
            return true;
          }

          @Override
          public long getNanos() {
            return simulated.clock().getNanos();
          }
        };
    var environment =
        new NodeEnvironment(
            simulated.identity(),
            clock,
            simulated.random(),
            simulated.log(),
            simulated.transport(),
            simulated.tasks(),
            simulated.memory());
    ClusterMember member = new ClusterMember(environment);
    return new Gateway(
        member, new IngestService(environment, member.getControlClient(), member.getPeerMonitor()));
  }
}
