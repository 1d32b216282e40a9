package dev.ridethrough.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.http.HttpResponse.BodySubscribers;
import java.net.http.HttpTimeoutException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(40)
class AttemptTimeoutTest {
  @Test
  void endsAttemptAtUnreachableGatewayWhateverItsDoubledTimeout() throws Exception {
    try (FakeGateway gateway = new FakeGateway((request, exchange) -> FakeGateway.freezeThread())) {
      assertThatThrownBy(startAttemptAfterTimeouts(gateway)::awaitResult)
          .isInstanceOf(HttpTimeoutException.class);
    }
  }

  @Test
  void waitsLongerForSlowGatewayThatRespondsToProbes() throws Exception {
    FakeGateway.Handler handler =
        (request, exchange) -> {
          Thread.sleep(request.uri().getPath().equals("/healthz") ? 0 : 5_500);
          FakeGateway.sendText(exchange, 200, "{}");
        };
    try (FakeGateway gateway = new FakeGateway(handler)) {
      assertThat(startAttemptAfterTimeouts(gateway).awaitResult()).isEqualTo(200);
    }
  }

  @Test
  void readsResponseThatKeepsArrivingBeyondRequestTimeout() throws Exception {
    FakeGateway.Handler handler =
        (request, exchange) -> {
          FakeGateway.sendText(exchange, 200, "{\"jobs\":[{}]}");
          for (int index = 0; index < 35; index++) {
            Thread.sleep(100);
            exchange.getResponseBody().write(' ');
            exchange.getResponseBody().flush();
          }
        };
    try (FakeGateway gateway = new FakeGateway(handler)) {
      ClientOptions options =
          new ClientOptions(List.of(gateway.getUrl()))
              .setRequestTimeout(Duration.ofSeconds(3))
              .setRetryTimeout(Duration.ZERO);

      assertThat(new RidethroughClient(options).listJobs()).hasSize(1);
    }
  }

  /** The attempt has the longest timeout of the default settings, 64 s. */
  private static Attempt<Integer> startAttemptAfterTimeouts(FakeGateway gateway) {
    RetrySchedule schedule =
        new RetrySchedule(new GatewayPool(new ClientOptions(List.of(gateway.getUrl()))), 0);
    for (int index = 0; index < 4; index++) {
      schedule.recordFailure(0, new HttpTimeoutException("no response"));
    }
    CompletableFuture<Integer> statusCode = new CompletableFuture<>();
    return schedule.startAttempt(
        ApiRequest.withoutBody("GET", "/v1/jobs"),
        List.of(),
        response -> {
          statusCode.complete(response.statusCode());
          return BodySubscribers.discarding();
        },
        statusCode);
  }
}
