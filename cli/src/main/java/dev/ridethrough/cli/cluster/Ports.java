package dev.ridethrough.cli.cluster;

import dev.ridethrough.runtime.config.Endpoint;
import java.io.IOException;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Optional;

/** Probes the ports of this machine's nodes. */
public final class Ports {
  private static final int CONNECT_TIMEOUT_MILLIS = 1000;

  private Ports() {}

  /**
   * Returns why one of the node's ports cannot be bound, or nothing if all can. A broker's
   * migration port is left out, because a user's Kafka may have taken it over.
   */
  public static Optional<String> findConflict(NodeEntry node, LaunchSettings settings) {
    for (Endpoint endpoint : node.listBoundEndpoints()) {
      Endpoint listen = endpoint.withHost(settings.listenHost());
      try (ServerSocket socket = new ServerSocket()) {
        socket.bind(listen.resolveAddress());
      } catch (IOException e) {
        return Optional.of(
            "%s cannot listen on %s: %s".formatted(node.id(), listen, e.getMessage()));
      }
    }
    return Optional.empty();
  }

  static boolean isListening(Endpoint endpoint) {
    try (Socket socket = new Socket()) {
      socket.connect(endpoint.resolveAddress(), CONNECT_TIMEOUT_MILLIS);
      return true;
    } catch (IOException _) {
      return false;
    }
  }
}
