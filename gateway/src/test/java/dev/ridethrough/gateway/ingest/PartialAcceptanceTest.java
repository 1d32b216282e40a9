package dev.ridethrough.gateway.ingest;

import static dev.ridethrough.gateway.ingest.IngestFixture.HISTORY_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ridethrough.gateway.batch.IngestRefusedException;
import dev.ridethrough.gateway.batch.IngestReply;
import dev.ridethrough.gateway.batch.ProducerHeaders;
import dev.ridethrough.gateway.ingest.IngestFixture.Batch;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Equal bodies without a sequence. A negative event time makes a row invalid. */
class PartialAcceptanceTest {
  private final IngestFixture fixture = new IngestFixture();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void countsRetriedBodyWithInvalidRowOnce(boolean hasProducerId) {
    ProducerHeaders producer = hasProducerId ? new ProducerHeaders("a", null, null) : null;
    Batch batch = fixture.createBatch(producer, HISTORY_MILLIS, -1);
    assertThat(fixture.postBatch(0, batch).acceptedCount()).isOne();

    assertRefused(fixture.sendBatch(1, batch));
    assertThat(fixture.listCountedKeys()).containsExactly(batch.firstKey());
  }

  @Test
  void countsRetriedBodyWithLateRowOnce() {
    fixture.awaitResult(fixture.closeWindows(0, HISTORY_MILLIS));
    Batch batch = fixture.createBatch(null, HISTORY_MILLIS, HISTORY_MILLIS - 1);
    assertThat(fixture.postBatch(0, batch).acceptedCount()).isOne();

    assertRefused(fixture.sendBatch(1, batch));
    assertThat(fixture.listCountedKeys()).containsExactly(batch.firstKey());
  }

  @Test
  void countsRetriedBodyOnceAfterItsFutureRowHasBecomeCurrent() {
    long nowMillis = fixture.scheduler.getEpochMillis();
    Batch batch = fixture.createBatch(null, nowMillis + 50_000, nowMillis + 65_000);
    assertThat(fixture.postBatch(0, batch).acceptedCount()).isOne();
    fixture.scheduler.runFor(10_000);

    assertRefused(fixture.sendBatch(1, batch));
    assertThat(fixture.listCountedKeys()).containsExactly(batch.firstKey());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void acknowledgesOnlyOneOfTwoConcurrentEqualBodies(int secondGatewayIndex) {
    Batch batch = fixture.createBatch(null, HISTORY_MILLIS, -1);
    List<CompletableFuture<IngestReply>> replies =
        List.of(fixture.sendBatch(0, batch), fixture.sendBatch(secondGatewayIndex, batch));
    fixture.scheduler.runFor(2_000);

    assertThat(replies).allMatch(CompletableFuture::isDone);
    assertThat(replies)
        .filteredOn(CompletableFuture::isCompletedExceptionally)
        .singleElement()
        .satisfies(this::assertRefused);
    assertThat(fixture.listCountedKeys()).containsExactly(batch.firstKey());
  }

  @Test
  void timesOutProducerThatRetriesRefusedBody() {
    Batch batch = fixture.createBatch(new ProducerHeaders("a", null, null), HISTORY_MILLIS, -1);
    fixture.postBatch(0, batch);
    for (int retry = 0; retry < 13; retry++) {
      assertRefused(fixture.sendBatch(0, batch));
      fixture.scheduler.runFor(1_000);
    }

    assertThat(fixture.getStatus(0).producers().getFirst().state())
        .isEqualTo(IngestStatus.HoldState.TIMED_OUT);
  }

  @Test
  void countsFullyAcceptedBodyEachTime() {
    Batch batch = fixture.createBatch(null, HISTORY_MILLIS);
    fixture.postBatch(0, batch);
    fixture.postBatch(0, batch);

    assertThat(fixture.listCountedKeys()).hasSize(2);
  }

  @Test
  void acceptsFullyRejectedBodyOnceItsFutureRowIsCurrent() {
    Batch batch = fixture.createBatch(null, fixture.scheduler.getEpochMillis() + 65_000);
    assertThat(fixture.postBatch(0, batch).acceptedCount()).isZero();
    fixture.scheduler.runFor(10_000);

    assertThat(fixture.postBatch(0, batch).acceptedCount()).isOne();
  }

  @Test
  void countsEqualBodiesOfTwoProducersSeparately() {
    for (String producerId : List.of("a", "b")) {
      ProducerHeaders producer = new ProducerHeaders(producerId, null, null);
      fixture.postBatch(0, new Batch(producer, 0, List.of(HISTORY_MILLIS, -1L)));
    }

    assertThat(fixture.listCountedKeys()).hasSize(2);
  }

  private void assertRefused(CompletableFuture<IngestReply> reply) {
    assertThatThrownBy(() -> fixture.awaitResult(reply))
        .hasCauseInstanceOf(IngestRefusedException.class)
        .hasMessageContaining("rejection_status=200");
  }
}
