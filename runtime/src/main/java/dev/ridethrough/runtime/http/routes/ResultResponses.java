package dev.ridethrough.runtime.http.routes;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.ridethrough.gateway.serving.QueryHandle;
import dev.ridethrough.runtime.http.ServerResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.function.BooleanSupplier;

/** What the responses of pages and streams share. */
final class ResultResponses {
  static final String PATH = "/v1/jobs/{job}/queries/{query}/results";

  interface BodyWriter {
    void writeBody(OutputStream output) throws IOException;
  }

  private ResultResponses() {}

  /** Names the query in the response, so that a reader notices when it is replaced. */
  static void setQueryId(ServerResponse response, QueryHandle query) {
    response.setHeader("Query-Id", query.formatId());
    response.setHeader("Access-Control-Expose-Headers", "Query-Id");
  }

  static void sendBody(
      ServerResponse response,
      BooleanSupplier isNearMemoryLimit,
      String contentType,
      BodyWriter writer) {
    OutputStream output = response.openBody(HttpResponseStatus.OK, contentType, isNearMemoryLimit);
    try {
      writer.writeBody(output);
      output.close();
    } catch (IOException e) {
      throw new UncheckedIOException("the response is truncated", e);
    }
  }

  static void writeText(OutputStream output, String text) throws IOException {
    output.write(text.getBytes(US_ASCII));
  }
}
