package dev.ridethrough.gateway.ingest;

import static dev.ridethrough.gateway.ingest.IngestFixture.HISTORY_MILLIS;
import static dev.ridethrough.gateway.ingest.IngestFixture.JOB_ID;
import static dev.ridethrough.gateway.ingest.IngestFixture.createHeaders;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.node.Callback;
import dev.ridethrough.gateway.batch.ProducerKey;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A producer keeps its hold although gateway 1, which has its request, gets little CPU time. */
class OverloadedGatewayHoldTest {
  private static final List<String> OTHER_IDS =
      IntStream.range(0, 4_090).mapToObj(index -> "p" + index).toList();

  private final IngestFixture fixture = new IngestFixture();

  /** The other producers are behind closed windows, so that only producer {@code a} holds any. */
  @BeforeEach
  void startHold() {
    callService(
        0, service -> OTHER_IDS.forEach(id -> service.renewProducer(JOB_ID, new ProducerKey(id))));
    fixture.scheduler.runFor(1_500);
    fixture.awaitResult(fixture.closeWindows(0, HISTORY_MILLIS));
    fixture.scheduler.runFor(15_000);
    fixture.postHistory(createHeaders("a", 0), 1, 2);
    fixture.postHistory(null, 41, 42);
  }

  @Test
  void keepsHoldIfRenewalIsQueuedBehindSeveralEntriesOfRenewals() {
    pauseGatewayAcrossDeadline();
    callService(
        1,
        service -> {
          OTHER_IDS.forEach(id -> service.renewProducer(JOB_ID, new ProducerKey(id)));
          service.renewProducer(JOB_ID, new ProducerKey("a"));
        });

    assertRetryIsAccepted();
  }

  @Test
  void keepsHoldIfRenewalOfAllIsQueuedBehindSeveralEntriesOfCommands() {
    pauseGatewayAcrossDeadline();
    callService(
        1,
        service -> {
          for (int index = 0; index < 8_000; index++) {
            service.deleteProducer(JOB_ID, new ProducerKey("unknown"), Callback.ignoreOutcome());
          }
          service.renewAllProducers();
        });

    assertRetryIsAccepted();
  }

  @Test
  void keepsHoldIfGatewayThatHasOnlyRefusedRequestsIsSilentAtDeadline() {
    callService(1, service -> service.renewProducer(JOB_ID, new ProducerKey("a")));
    fixture.scheduler.runFor(9_000);
    fixture.getGateway(1).pauseProcess(20_000);

    assertRetryIsAccepted();
  }

  private void pauseGatewayAcrossDeadline() {
    fixture.postBatch(1, fixture.createBatch(null, HISTORY_MILLIS + 43_000));
    fixture.scheduler.runFor(9_000);
    fixture.getGateway(1).pauseProcess(1_800);
  }

  private void callService(int gatewayIndex, Consumer<IngestService> action) {
    fixture.callGateway(gatewayIndex, (gateway, _) -> action.accept(gateway.service()));
  }

  private void assertRetryIsAccepted() {
    fixture.scheduler.runFor(8_000);
    assertThat(fixture.postHistory(createHeaders("a", 1), 3, 4)).isEmpty();
    assertThat(fixture.runAndGetSealed(40_000))
        .as("once the producer has stopped")
        .isEqualTo(HISTORY_MILLIS + 40_000);
  }
}
