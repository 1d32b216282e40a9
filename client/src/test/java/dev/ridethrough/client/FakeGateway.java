package dev.ridethrough.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** A loopback HTTP server that records requests and responds to them with a test's handler. */
final class FakeGateway implements AutoCloseable {
  record Request(String method, URI uri, Headers headers, String body) {
    boolean isRegistration() {
      return body.isEmpty()
          && getHeader("Producer-Id") != null
          && getHeader("Producer-Sequence") == null
          && getHeader("Producer-Watermark") == null;
    }

    String getHeader(String name) {
      return headers.getFirst(name);
    }
  }

  interface Handler {
    void handleRequest(Request request, HttpExchange exchange) throws Exception;
  }

  final List<Request> requests = new CopyOnWriteArrayList<>();

  /** The requests of {@code createProducer}, which the handler does not get. */
  final List<Request> registrations = new CopyOnWriteArrayList<>();

  /** The ID in the job's definition, whose requests reach neither the handler nor the list. */
  volatile UUID jobId = new UUID(1, 2);

  private final ExecutorService executor = Executors.newCachedThreadPool();
  private final HttpServer server;

  FakeGateway(Handler handler) throws IOException {
    server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    server.setExecutor(executor);
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            String body = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
            Request request =
                new Request(
                    exchange.getRequestMethod(),
                    exchange.getRequestURI(),
                    exchange.getRequestHeaders(),
                    body);
            if (request.uri().getPath().endsWith("/definition")) {
              sendText(
                  exchange,
                  200,
                  "{\"id\":\"" + jobId + "\",\"definition\":\"text\",\"version\":0}");
              return;
            }
            if (request.isRegistration()) {
              registrations.add(request);
              acceptRecords(request, exchange);
              return;
            }
            requests.add(request);
            handler.handleRequest(request, exchange);
          } catch (Exception cause) {
            throw new IOException(cause);
          }
        });
    server.start();
  }

  static void sendText(HttpExchange exchange, int statusCode, String body) throws IOException {
    exchange.sendResponseHeaders(statusCode, 0);
    exchange.getResponseBody().write(body.getBytes(UTF_8));
    exchange.getResponseBody().flush();
  }

  static void acceptRecords(Request request, HttpExchange exchange) throws IOException {
    sendText(exchange, 200, "{\"accepted\":" + request.body().strip().lines().count() + "}");
  }

  static void freezeThread() throws InterruptedException {
    new CountDownLatch(1).await();
  }

  URI getUrl() {
    return URI.create("http://127.0.0.1:" + server.getAddress().getPort());
  }

  RidethroughClient createClient() {
    return new RidethroughClient(new ClientOptions(List.of(getUrl())));
  }

  @Override
  public void close() {
    executor.shutdownNow();
    server.stop(0);
  }
}
