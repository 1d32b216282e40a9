package dev.ridethrough.runtime.http;

import dev.ridethrough.core.node.MemoryPool;
import dev.ridethrough.gateway.serving.ErrorCode;
import dev.ridethrough.gateway.serving.ServingException;
import dev.ridethrough.runtime.api.RequestMemory;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;

/**
 * Closes the connection after a request that {@code handler} refuses for lack of resources. An idle
 * connection holds memory too.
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
  public void handle(ServerRequest request, ServerResponse response) throws IOException {
    try {
      handler.handle(request, response);
    } catch (ServingException e) {
      if (e.getCode() != ErrorCode.RESOURCE_EXHAUSTED || response.findStatus() != null) {
        throw e;
      }
      String detail = String.valueOf(e.getMessage());
      response.closeConnection();
      JsonResponses.sendProblem(response, HttpResponseStatus.TOO_MANY_REQUESTS, detail);
    }
  }
}
