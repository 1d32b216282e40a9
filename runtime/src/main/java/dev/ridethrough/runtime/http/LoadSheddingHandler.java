package dev.ridethrough.runtime.http;

import dev.ridethrough.core.node.MemoryPool;
import dev.ridethrough.gateway.serving.ErrorCode;
import dev.ridethrough.gateway.serving.ServingException;
import dev.ridethrough.runtime.api.RequestMemory;
import io.helidon.http.HeaderValues;
import io.helidon.http.Status;
import io.helidon.webserver.CloseConnectionException;
import io.helidon.webserver.http.Handler;
import io.helidon.webserver.http.ServerRequest;
import io.helidon.webserver.http.ServerResponse;

/**
 * Closes the connection after a request that {@code handler} refuses for lack of resources. An idle
 * connection holds memory too, and Helidon would leave the close to the client.
 */
public record LoadSheddingHandler(Handler handler) implements Handler {
  /** Returns a handler that holds a reservation of {@code memory} while {@code handler} runs. */
  public static Handler wrapWithReservation(
      RequestMemory memory, MemoryPool pool, Handler handler) {
    return new LoadSheddingHandler(
        (request, response) -> {
          try (MemoryPool.Reservation _ = memory.reserveMemory(pool)) {
            handler.handle(request, response);
          }
        });
  }

  @Override
  public void handle(ServerRequest request, ServerResponse response) throws Exception {
    try {
      handler.handle(request, response);
    } catch (ServingException e) {
      if (e.getCode() != ErrorCode.RESOURCE_EXHAUSTED) {
        throw e;
      }
      String detail = String.valueOf(e.getMessage());
      response.header(HeaderValues.CONNECTION_CLOSE);
      JsonResponses.sendProblem(response, Status.TOO_MANY_REQUESTS_429, detail);
      throw new CloseConnectionException(detail, e);
    }
  }
}
