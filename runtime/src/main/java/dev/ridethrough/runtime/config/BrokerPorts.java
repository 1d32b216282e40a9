package dev.ridethrough.runtime.config;

import java.util.List;

/** Derives a broker's other endpoints from its HTTP endpoint, which the bootstrap servers list. */
public final class BrokerPorts {
  /** The distance between a broker's ports, which lets three brokers take consecutive ones. */
  private static final int PORT_STRIDE = 3;

  private BrokerPorts() {}

  /** Returns where the broker receives the log's messages. */
  public static Endpoint getTransportEndpoint(Endpoint broker) {
    return broker.withPort(broker.port() + 2 * PORT_STRIDE);
  }

  /** The inverse of {@link #getTransportEndpoint}. */
  public static Endpoint getHttpEndpoint(Endpoint transport) {
    return transport.withPort(transport.port() - 2 * PORT_STRIDE);
  }

  /** Returns the endpoint that is bound only while a Kafka log is migrated. */
  public static Endpoint getMigrationEndpoint(Endpoint broker) {
    return broker.withPort(broker.port() + PORT_STRIDE);
  }

  public static List<Endpoint> listEndpoints(Endpoint broker) {
    return List.of(broker, getMigrationEndpoint(broker), getTransportEndpoint(broker));
  }

  /** Throws {@link ConfigurationException} unless {@code broker} is one of the servers. */
  public static void requireListed(Endpoint broker, String bootstrapServers) {
    if (!Endpoint.parseEndpoints(bootstrapServers).contains(broker)) {
      throw new ConfigurationException(
          "the broker's address %s is not in bootstrap-servers=%s"
              .formatted(broker, bootstrapServers));
    }
  }

  /** Returns the transport addresses of the bootstrap servers, in their order. */
  public static List<String> listTransportAddresses(String bootstrapServers) {
    return Endpoint.parseEndpoints(bootstrapServers).stream()
        .map(broker -> getTransportEndpoint(broker).toString())
        .toList();
  }
}
