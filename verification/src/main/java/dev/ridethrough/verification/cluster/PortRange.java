package dev.ridethrough.verification.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;

/**
 * 499 free loopback ports below the ephemeral range. A socket on the port after them reserves the
 * range against other test processes.
 */
public final class PortRange implements AutoCloseable {
  private static final int RANGE_SIZE = 500;
  private static final int FIRST_PORT = 10_000;
  private static final int PORT_LIMIT = 20_000;

  private final ServerSocket reservation;

  private PortRange(ServerSocket reservation) {
    this.reservation = reservation;
  }

  public static PortRange reserveRange() {
    for (int basePort = FIRST_PORT; basePort < PORT_LIMIT; basePort += RANGE_SIZE) {
      try {
        return reserveRange(basePort);
      } catch (IOException _) {
        // A port of this range is in use; try the next range.
      }
    }
    throw new IllegalStateException(
        "no range of %d free ports from %d to %d".formatted(RANGE_SIZE, FIRST_PORT, PORT_LIMIT));
  }

  public int getBasePort() {
    return reservation.getLocalPort() - (RANGE_SIZE - 1);
  }

  @Override
  public void close() {
    try {
      reservation.close();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private static PortRange reserveRange(int basePort) throws IOException {
    ServerSocket reservation = bindPort(basePort + RANGE_SIZE - 1);
    try {
      for (int port = basePort; port < reservation.getLocalPort(); port++) {
        bindPort(port).close();
      }
      return new PortRange(reservation);
    } catch (IOException exception) {
      reservation.close();
      throw exception;
    }
  }

  private static ServerSocket bindPort(int port) throws IOException {
    return new ServerSocket(port, 1, InetAddress.getLoopbackAddress());
  }
}
