package dev.ridethrough.verification.cluster;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.ridethrough.verification.http.Json;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;

/** A schema registry on loopback that serves schemas without references by their ID. */
public final class MockRegistry implements AutoCloseable {
  private final List<Map<String, String>> schemas = new CopyOnWriteArrayList<>();
  private final HttpServer server;
  private volatile boolean isAvailable = true;

  public MockRegistry() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    server.createContext("/schemas/ids/", this::handleRequest);
    server.start();
  }

  public String getUrl() {
    return "http://127.0.0.1:" + server.getAddress().getPort();
  }

  /** Returns the bytes that precede the payload of a message with this schema. */
  public byte[] registerSchema(String type, String text) {
    schemas.add(Map.of("schemaType", type, "schema", text));
    return ByteBuffer.allocate(1 + Integer.BYTES).putInt(1, schemas.size() - 1).array();
  }

  /** Makes the next schemas reuse the IDs of the earlier ones. */
  public void deleteSchemas() {
    schemas.clear();
  }

  /** An unavailable registry closes each connection without a response. */
  public void setAvailable(boolean isAvailable) {
    this.isAvailable = isAvailable;
  }

  @Override
  public void close() {
    server.stop(0);
  }

  private void handleRequest(HttpExchange exchange) throws IOException {
    try (exchange) {
      if (isAvailable) {
        int id = Integer.parseInt(exchange.getRequestURI().getPath().replaceAll(".*/", ""));
        boolean isKnown = id < schemas.size();
        byte[] body =
            Json.MAPPER.writeValueAsBytes(isKnown ? schemas.get(id) : Map.of("error_code", 40403));
        exchange.sendResponseHeaders(isKnown ? 200 : 404, body.length);
        exchange.getResponseBody().write(body);
      }
    }
  }
}
