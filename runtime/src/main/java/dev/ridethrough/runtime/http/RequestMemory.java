package dev.ridethrough.runtime.http;

import dev.ridethrough.core.node.MemoryPool;
import io.helidon.http.HeaderValues;
import io.helidon.http.Status;
import io.helidon.webserver.CloseConnectionException;
import io.helidon.webserver.http.Handler;
import io.helidon.webserver.http.ServerResponse;

/** An owner in the memory pool whose requests each reserve {@code requestBytes}, or get 429. */
public record RequestMemory(String owner, double poolShare, long requestBytes) {
  /** Returns a handler that holds a reservation while {@code handler} runs. */
  public Handler wrapHandler(MemoryPool pool, Handler handler) {
    return (request, response) -> {
      try (MemoryPool.Reservation memory = pool.createReservation(owner, poolShare)) {
        if (!memory.tryResize(requestBytes)) {
          refuseAndDisconnect(
              response,
              "the gateway has no memory for more %s; use another gateway, or increase its heap"
                  .formatted(owner));
        }
        handler.handle(request, response);
      }
    };
  }

  /**
   * Accounts for memory that a request cannot wait for. Blocked holders are disconnected instead.
   */
  MemoryPool.Reservation forceReservation(MemoryPool pool) {
    MemoryPool.Reservation memory = pool.createReservation(owner, poolShare);
    memory.forceResize(requestBytes);
    return memory;
  }

  /**
   * Answers 429, and always throws. An idle connection holds memory too, and Helidon would leave
   * the close to the client.
   */
  static void refuseAndDisconnect(ServerResponse response, String detail) {
    response.header(HeaderValues.CONNECTION_CLOSE);
    JsonResponses.sendProblem(response, Status.TOO_MANY_REQUESTS_429, detail);
    throw new CloseConnectionException(detail);
  }

  /** Returns whether the owner holds over three quarters of its limit. */
  boolean isNearLimit(MemoryPool pool) {
    return (countRequests(pool) + 1) * requestBytes
        > pool.getAvailableBytes(owner) * poolShare * 0.75;
  }

  int countRequests(MemoryPool pool) {
    return (int) (pool.getReservedBytesByOwner().getOrDefault(owner, 0L) / requestBytes);
  }
}
