package dev.ridethrough.runtime.http;

import java.io.IOException;

/** Answers a request on a virtual thread of its own, so it may block. */
@FunctionalInterface
public interface Handler {
  /** An exception that escapes from the server's handler closes the connection. */
  void handle(ServerRequest request, ServerResponse response) throws IOException;
}
