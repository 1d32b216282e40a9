package dev.ridethrough.runtime.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.helidon.webserver.WebServer;
import io.helidon.webserver.http.Handler;
import io.helidon.webserver.http.HttpRouting;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DirectBodyStreamTest {
  @Test
  void deliversConcurrentBodiesUnchangedOnReusedConnections() {
    Handler handler =
        (request, response) -> {
          byte[] body = new byte[(int) request.headers().contentLength().orElseThrow()];
          int byteCount = ReadBufferChain.openBody(request).readNBytes(body, 0, body.length);
          response.send(body, 0, byteCount);
        };
    WebServer server =
        WebServer.builder()
            .host("127.0.0.1")
            .routing(HttpRouting.builder().post("/echo", handler))
            .build()
            .start();
    URI uri = URI.create("http://127.0.0.1:%d/echo".formatted(server.port()));
    Random random = new Random(1);
    try (HttpClient client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      for (int round = 0; round < 3; round++) {
        IntStream.range(0, 48)
            .mapToObj(_ -> checkEcho(client, uri, random))
            .toList()
            .forEach(CompletableFuture::join);
      }
    } finally {
      server.stop();
    }
  }

  private static CompletableFuture<Void> checkEcho(HttpClient client, URI uri, Random random) {
    byte[] body = new byte[1 + random.nextInt(400_000)];
    random.nextBytes(body);
    HttpRequest request =
        HttpRequest.newBuilder(uri).POST(HttpRequest.BodyPublishers.ofByteArray(body)).build();
    return client
        .sendAsync(request, HttpResponse.BodyHandlers.ofByteArray())
        .thenAccept(response -> assertThat(response.body()).isEqualTo(body));
  }
}
