package dev.ridethrough.gateway.ingest;

import static dev.ridethrough.gateway.ingest.IngestFixture.HISTORY_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.gateway.batch.IngestReply;
import dev.ridethrough.gateway.batch.ProducerHeaders;
import dev.ridethrough.gateway.ingest.IngestFixture.Batch;
import java.util.List;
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
    IngestReply firstReply = fixture.postBatch(0, batch);

    assertThat(fixture.postBatch(1, batch)).isEqualTo(firstReply);
    assertThat(fixture.listCountedKeys()).containsExactly(batch.firstKey());
  }

  @Test
  void countsRetriedBodyWithLateRowOnce() {
    fixture.awaitResult(fixture.closeWindows(0, HISTORY_MILLIS));
    Batch batch = fixture.createBatch(null, HISTORY_MILLIS, HISTORY_MILLIS - 1);
    IngestReply firstReply = fixture.postBatch(0, batch);

    assertThat(fixture.postBatch(1, batch)).isEqualTo(firstReply);
    assertThat(fixture.listCountedKeys()).containsExactly(batch.firstKey());
  }

  @Test
  void countsRetriedBodyOnceAfterItsFutureRowHasBecomeCurrent() {
    long nowMillis = fixture.scheduler.getEpochMillis();
    Batch batch = fixture.createBatch(null, nowMillis + 50_000, nowMillis + 65_000);
    IngestReply firstReply = fixture.postBatch(0, batch);
    fixture.scheduler.runFor(10_000);

    assertThat(fixture.postBatch(1, batch)).isEqualTo(firstReply);
    assertThat(fixture.listCountedKeys()).containsExactly(batch.firstKey());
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
}
