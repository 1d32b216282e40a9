package dev.ridethrough.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The listener calls its own producer. */
@Timeout(30)
class RejectionListenerTest {
  private static final String REJECTION =
      "{\"accepted\":0,\"rejected\":[{\"index\":0,\"reason\":\"invalid\",\"message\":\"\"}]}";

  @AutoClose private final FakeGateway gateway;

  RejectionListenerTest() throws IOException {
    gateway =
        new FakeGateway(
            (request, exchange) -> {
              if (request.body().contains("invalid")) {
                FakeGateway.sendText(exchange, 422, REJECTION);
              } else {
                FakeGateway.acceptRecords(request, exchange);
              }
            });
  }

  @Test
  void sendsCorrectedRecordsAlthoughTheBuffersAreFull() {
    try (Producer producer =
        createProducer(
            self -> {
              self.sendRecord(Map.of("id", 1));
              self.sendRecord(Map.of("id", 2));
            })) {
      producer.sendRecord(Map.of("id", "invalid"));
      producer.flushRecords();

      assertThat(producer.flushRecords()).isEqualTo(new Producer.Totals(2, 1));
    }
  }

  @Test
  void failsInsteadOfWaitingForItsOwnBatch() {
    Producer producer = createProducer(Producer::flushRecords);
    producer.sendRecord(Map.of("id", "invalid"));

    assertThatThrownBy(producer::close).hasStackTraceContaining("rejection listener");
  }

  @Test
  void deliversRecordThatIsCorrectedDuringClose() {
    Producer producer = createCorrectingProducer(Map.of("id", 1));
    producer.sendRecord(Map.of("id", "invalid"));

    producer.close();

    assertThat(producer.flushRecords()).isEqualTo(new Producer.Totals(1, 1));
    assertThatThrownBy(() -> producer.sendRecord(Map.of("id", 2))).hasMessageContaining("closed");
  }

  @Test
  void failsCloseIfEveryCorrectionIsRejected() {
    Producer producer = createCorrectingProducer(Map.of("id", "invalid"));
    producer.sendRecord(Map.of("id", "invalid"));

    assertThatThrownBy(producer::close).hasMessageContaining("still sends records");
  }

  /** The linger exceeds the test's timeout, so only {@code close} sends a batch. */
  private Producer createCorrectingProducer(Object correctedRecord) {
    AtomicReference<Producer> producer = new AtomicReference<>();
    ProducerOptions options =
        new ProducerOptions("job", rejected -> producer.get().sendRecord(correctedRecord));
    producer.set(gateway.createClient().createProducer(options.setLinger(Duration.ofMinutes(1))));
    return producer.get();
  }

  private Producer createProducer(Consumer<Producer> listener) {
    AtomicReference<Producer> producer = new AtomicReference<>();
    ProducerOptions options =
        new ProducerOptions("job", rejected -> listener.accept(producer.get()));
    producer.set(
        gateway.createClient().createProducer(options.setBatchBytes(1).setMaxInFlightBatches(1)));
    return producer.get();
  }
}
