package dev.ridethrough.runtime.http.server;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ridethrough.runtime.http.Handler;
import dev.ridethrough.runtime.http.JsonResponses;
import dev.ridethrough.runtime.http.NettyHttpServer;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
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

  @Test
  void reportsADisconnectWithinAJsonBodyAsAnIoFailure() throws Exception {
    record Body(List<String> values) {}
    CompletableFuture<Exception> failure = new CompletableFuture<>();
    Handler route =
        (_, response) -> {
          try {
            JsonResponses.streamJson(
                response, HttpResponseStatus.OK, new Body(Collections.nCopies(1 << 30, "value")));
          } catch (IOException | RuntimeException e) {
            failure.complete(e);
          }
        };

    try (NettyHttpServer server = startServer(route)) {
      InetSocketAddress address = server.getAddress();
      try (Socket socket = new Socket(address.getAddress(), address.getPort())) {
        socket
            .getOutputStream()
            .write("GET / HTTP/1.1\r\nHost: localhost\r\n\r\n".getBytes(US_ASCII));
        assertThat(socket.getInputStream().read()).isEqualTo('H');
      }

      assertThat(failure.get()).isInstanceOf(IOException.class);
    }
  }

  private static NettyHttpServer startServer(Handler route) throws Exception {
    return new NettyHttpServer(
        new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
        null,
        new NettyHttpServer.Limits(1, 10),
        new ProblemHandler(route));
  }

  private static HttpResponse<String> sendRequest(Handler route) throws Exception {
    try (NettyHttpServer server = startServer(route);
        HttpClient client = HttpClient.newHttpClient()) {
      URI uri = URI.create("http://localhost:%d/".formatted(server.getAddress().getPort()));
      return client.send(HttpRequest.newBuilder(uri).build(), HttpResponse.BodyHandlers.ofString());
    }
  }
}
