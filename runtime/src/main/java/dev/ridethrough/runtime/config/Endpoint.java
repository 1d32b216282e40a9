package dev.ridethrough.runtime.config;

import java.net.InetSocketAddress;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import org.apache.kafka.common.utils.Utils;

/** A host name or IP address with a TCP port. */
public record Endpoint(String host, int port) {
  private static final int MAX_PORT = 65_535;

  public Endpoint {
    if (port < 0 || port > MAX_PORT) {
      throw new ConfigurationException("port=%d is outside 0..%d".formatted(port, MAX_PORT));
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

  /** Parses a comma-separated list. */
  public static List<Endpoint> parseEndpoints(String text) {
    return text.isEmpty()
        ? List.of()
        : Arrays.stream(text.split(",")).map(Endpoint::parseEndpoint).toList();
  }

  /** Formats a list as Kafka's {@code bootstrap.servers}. */
  public static String joinEndpoints(List<Endpoint> endpoints) {
    return endpoints.stream().map(Endpoint::toString).collect(Collectors.joining(","));
  }

  public Endpoint withHost(String otherHost) {
    return new Endpoint(otherHost, port);
  }

  public Endpoint withPort(int otherPort) {
    return new Endpoint(host, otherPort);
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
