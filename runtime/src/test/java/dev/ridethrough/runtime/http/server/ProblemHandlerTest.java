package dev.ridethrough.runtime.http.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ridethrough.runtime.http.Handler;
import dev.ridethrough.runtime.http.NettyHttpServer;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class ProblemHandlerTest {
  @Test
  void answersAnIoFailureOfTheRouteWith500() throws Exception {
    HttpResponse<String> response =
        sendRequest(
            (_, _) -> {
              throw new IOException("secret");
            });

    assertThat(response.statusCode()).isEqualTo(500);
    assertThat(response.body()).contains("its log has the cause").doesNotContain("secret");
  }

  @Test
  void truncatesAResponseWhoseRouteFailsAfterItsStart() {
    Handler route =
        (_, response) -> {
          response.openBody(HttpResponseStatus.OK, "text/csv", () -> false).write(new byte[50_000]);
          throw new IllegalStateException();
        };

    assertThatThrownBy(() -> sendRequest(route)).isInstanceOf(IOException.class);
  }

  private static HttpResponse<String> sendRequest(Handler route) throws Exception {
    try (var server =
            new NettyHttpServer(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                null,
                new NettyHttpServer.Limits(1, 10),
                new ProblemHandler(route));
        HttpClient client = HttpClient.newHttpClient()) {
      URI uri = URI.create("http://localhost:%d/".formatted(server.getAddress().getPort()));
      return client.send(HttpRequest.newBuilder(uri).build(), HttpResponse.BodyHandlers.ofString());
    }
  }
}
