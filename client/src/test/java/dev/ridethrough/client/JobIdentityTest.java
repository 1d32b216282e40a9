package dev.ridethrough.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class JobIdentityTest {
  private static final EncodedBatch BATCH =
      new EncodedBatch("p", 0, null, "application/x-ndjson", "{}\n".getBytes(UTF_8));

  @AutoClose private final FakeGateway gateway;
  private final RidethroughClient client;
  private final ProducerOptions options = new ProducerOptions("job", rejection -> {});

  JobIdentityTest() throws IOException {
    gateway = new FakeGateway(this::checkJobId);
    client = gateway.createClient();
  }

  @Test
  void sendsJobIdWithEveryWrite() {
    client.sendBatch("job", BATCH);
    client.sendAnonymousBatch("job", BATCH.contentType(), BATCH.body());
    client.sendHeartbeat("job", "p", Instant.EPOCH);
    client.closeWindows("job", Instant.EPOCH);
    client.deleteProducer("job", "p");
    client.updateJob("job", "text", List.of());
    client.deleteJob("job");

    assertThat(gateway.requests)
        .hasSize(7)
        .allMatch(request -> gateway.jobId.toString().equals(request.getHeader("Job-Id")));
  }

  @Test
  void sendsNewBatchToResubmittedJob() {
    client.sendBatch("job", BATCH);
    gateway.jobId = new UUID(3, 4);

    assertThat(client.sendBatch("job", BATCH).acceptedCount()).isEqualTo(1);
  }

  @Test
  void producerFailsInsteadOfContinuingIntoResubmittedJob() {
    Producer producer = client.createProducer(options);
    producer.sendRecord(Map.of("id", 1));
    producer.flushRecords();
    gateway.jobId = new UUID(3, 4);
    producer.sendRecord(Map.of("id", 2));

    assertThatThrownBy(producer::close).hasMessageContaining("HTTP 404");
  }

  @Test
  void successiveProducersNeverShareBatchIdentity() {
    for (int index = 0; index < 4; index++) {
      try (Producer producer =
          client.createProducer(index < 2 ? options : options.setProducerId("p"))) {
        producer.sendRecord(Map.of("id", 1));
      }
    }

    assertThat(gateway.requests)
        .filteredOn(request -> request.method().equals("POST"))
        .map(
            request ->
                List.of(
                    request.getHeader("Producer-Id"),
                    request.getHeader("Producer-Sequence"),
                    request.body()))
        .hasSize(4)
        .doesNotHaveDuplicates();
  }

  @Test
  void sendsOwnInstanceWithEveryRequestOfANamedProducer() {
    for (int index = 0; index < 2; index++) {
      try (Producer producer = client.createProducer(options.setProducerId("p"))) {
        producer.sendRecord(Map.of("id", 1));
      }
    }

    List<String> instances =
        gateway.requests.stream()
            .filter(request -> !request.method().equals("GET"))
            .map(request -> request.getHeader("Producer-Instance"))
            .toList();
    assertThat(instances).hasSize(4).doesNotContainNull();
    assertThat(instances.get(1)).isEqualTo(instances.get(0)).isNotEqualTo(instances.get(2));
    assertThat(instances.get(3)).isEqualTo(instances.get(2));
  }

  @Test
  void registersProducerBeforeItsCreationReturns() {
    try (Producer producer = client.createProducer(options.setProducerId("p"))) {
      assertThat(gateway.registrations)
          .isNotEmpty()
          .allMatch(request -> request.getHeader("Producer-Id").equals("p"));
      assertThat(producer.flushRecords().acceptedCount()).isZero();
    }
    assertThat(gateway.requests.get(0).getHeader("Producer-Instance"))
        .isEqualTo(gateway.registrations.get(0).getHeader("Producer-Instance"));
  }

  @Test
  void sendsOneSubmissionIdWithAllAttempts() throws IOException {
    AtomicInteger requestCount = new AtomicInteger();
    try (FakeGateway failing =
        new FakeGateway(
            (request, exchange) ->
                FakeGateway.sendText(
                    exchange, requestCount.getAndIncrement() == 0 ? 503 : 201, "{}"))) {
      failing.createClient().submitJob("job", "");
      failing.createClient().submitJob("job", "");

      List<String> ids =
          failing.requests.stream().map(request -> request.getHeader("Submission-Id")).toList();
      assertThat(ids.get(1)).isNotNull().isEqualTo(ids.get(0)).isNotEqualTo(ids.get(2));
    }
  }

  @Test
  void revokesTokenByItsId() throws IOException {
    String tokens = "{\"tokens\": [{\"name\": \"north\", \"id\": \"12ab\"}]}";
    try (FakeGateway listing =
        new FakeGateway((request, exchange) -> FakeGateway.sendText(exchange, 200, tokens))) {
      listing.createClient().revokeToken("north");

      assertThat(listing.requests)
          .last()
          .extracting(request -> request.getHeader("Token-Id"))
          .isEqualTo("12ab");
    }
  }

  private void checkJobId(FakeGateway.Request request, HttpExchange exchange) throws IOException {
    String jobId = request.getHeader("Job-Id");
    if (jobId == null || jobId.equals(gateway.jobId.toString())) {
      FakeGateway.acceptRecords(request, exchange);
    } else {
      FakeGateway.sendText(exchange, 404, "{}");
    }
  }
}
