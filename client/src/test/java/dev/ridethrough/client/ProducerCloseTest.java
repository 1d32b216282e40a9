package dev.ridethrough.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class ProducerCloseTest {
  private final ProducerOptions options =
      new ProducerOptions("job", rejected -> throwUnchecked(new IOException("disk full")))
          .setLinger(Duration.ofHours(1));

  @Test
  void waitsForConcurrentClose() throws Exception {
    CountDownLatch requestLatch = new CountDownLatch(1);
    CountDownLatch responseLatch = new CountDownLatch(1);
    try (FakeGateway gateway =
        new FakeGateway(
            (request, exchange) -> {
              requestLatch.countDown();
              responseLatch.await();
              FakeGateway.acceptRecords(request, exchange);
            })) {
      Producer producer = createProducerWithRecord(gateway);
      FutureTask<?> firstClose = startClose(producer);
      requestLatch.await();
      FutureTask<?> secondClose = startClose(producer);

      assertThatThrownBy(() -> secondClose.get(500, TimeUnit.MILLISECONDS))
          .isInstanceOf(TimeoutException.class);
      responseLatch.countDown();
      secondClose.get();
      assertThat(gateway.requests).map(FakeGateway.Request::method).endsWith("DELETE");
      firstClose.get();
    }
  }

  @Test
  void failsAgainAfterInterruptedClose() throws Exception {
    try (FakeGateway gateway = new FakeGateway((request, exchange) -> FakeGateway.freezeThread())) {
      Producer producer = createProducerWithRecord(gateway);
      Thread.currentThread().interrupt();
      assertThatThrownBy(producer::close).hasMessageContaining("interrupted");
      assertThat(Thread.interrupted()).isTrue();

      assertThatThrownBy(producer::close).hasMessageContaining("the producer has failed");
    }
  }

  @Test
  void failsIfListenerThrowsCheckedException() throws Exception {
    String reply =
        "{\"accepted\":0,\"rejected\":[{\"index\":0,\"reason\":\"late\",\"message\":\"closed\"}]}";
    try (FakeGateway gateway =
        new FakeGateway((request, exchange) -> FakeGateway.sendText(exchange, 422, reply))) {
      Producer producer = createProducerWithRecord(gateway);

      assertThatThrownBy(producer::close).hasRootCauseMessage("disk full");
    }
  }

  private Producer createProducerWithRecord(FakeGateway gateway) {
    Producer producer = gateway.createClient().createProducer(options);
    producer.sendRecord(Map.of("id", 1));
    return producer;
  }

  private static FutureTask<?> startClose(Producer producer) {
    FutureTask<?> task = new FutureTask<>(producer::close, true);
    new Thread(task).start();
    return task;
  }

  /** Throws a checked exception as a Kotlin or Scala lambda does. */
  @SuppressWarnings("unchecked")
  private static <T extends Throwable> void throwUnchecked(Throwable cause) throws T {
    throw (T) cause;
  }
}
