package dev.ridethrough.runtime.config;

import java.net.InetSocketAddress;
import org.apache.kafka.common.utils.Utils;

/** A host name or IP address with a TCP port. */
public record Endpoint(String host, int port) {
  private static final int MAX_PORT = 65_535;

  public Endpoint {
    if (port < 1 || port > MAX_PORT) {
      throw new ConfigurationException("port=%d is outside 1..%d".formatted(port, MAX_PORT));
    }
  }

  /** Parses {@code host:port}. An IPv6 address stands in square brackets. */
  public static Endpoint parseEndpoint(String text) {
    String host = Utils.getHost(text);
    Integer port = Utils.getPort(text);
    if (host == null || host.isEmpty() || port == null) {
      throw new ConfigurationException("address=%s is not of the form HOST:PORT".formatted(text));
    }
    return new Endpoint(host, port);
  }

  /** Returns the following port on the same host, which a node uses for its internal traffic. */
  public Endpoint getNextEndpoint() {
    return new Endpoint(host, port + 1);
  }

  /** Resolves the host name, which may block. */
  public InetSocketAddress resolveAddress() {
    InetSocketAddress address = new InetSocketAddress(host, port);
    if (address.isUnresolved()) {
      throw new ConfigurationException("host=%s cannot be resolved".formatted(host));
    }
    return address;
  }

  public boolean isLoopback() {
    return resolveAddress().getAddress().isLoopbackAddress();
  }

  @Override
  public String toString() {
    return Utils.formatAddress(host, port);
  }
}
