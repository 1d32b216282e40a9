package dev.ridethrough.runtime.http.routes;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.ridethrough.gateway.serving.QueryHandle;
import dev.ridethrough.runtime.http.TimedOutputStream;
import io.helidon.http.HeaderNames;
import io.helidon.webserver.CloseConnectionException;
import io.helidon.webserver.http.ServerResponse;
import java.io.IOException;
import java.io.OutputStream;
import java.util.function.BooleanSupplier;

/** What the responses of pages and streams share. */
final class ResultResponses {
  static final String PATH = "/{job}/queries/{query}/results";

  interface BodyWriter {
    void writeBody(OutputStream output) throws IOException;
  }

  private ResultResponses() {}

  /** Names the query in the response, so that a reader notices when it is replaced. */
  static void setQueryId(ServerResponse response, QueryHandle query) {
    response.header("Query-Id", query.formatId());
    response.header(HeaderNames.ACCESS_CONTROL_EXPOSE_HEADERS, "Query-Id");
  }

  static void sendBody(
      ServerResponse response,
      BooleanSupplier isNearMemoryLimit,
      String contentType,
      BodyWriter writer) {
    response.header(HeaderNames.CONTENT_TYPE, contentType);
    OutputStream output = new TimedOutputStream(response, isNearMemoryLimit);
    try {
      writer.writeBody(output);
      output.close();
    } catch (IOException e) {
      throw new CloseConnectionException("the response is truncated", e);
    }
  }

  static void writeText(OutputStream output, String text) throws IOException {
    output.write(text.getBytes(US_ASCII));
  }
}
