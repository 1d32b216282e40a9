package dev.ridethrough.runtime.config;

import dev.ridethrough.runtime.security.Credentials;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * The settings of one node. A node occupies two consecutive ports: the first serves HTTP (or Kafka
 * clients, on a broker), and the second serves the transport (or the controller quorum).
 *
 * @param listen the first endpoint that the node binds
 * @param advertise the first endpoint as other machines reach it
 * @param credentials enables TLS and authentication; required off loopback
 * @param kafkaConfigFile client properties for an external Kafka cluster
 */
public record NodeConfig(
    String id,
    String rack,
    Endpoint listen,
    Endpoint advertise,
    String bootstrapServers,
    @Nullable Credentials credentials,
    @Nullable Path kafkaConfigFile) {

  public NodeConfig {
    if (credentials == null && !listen.isLoopback()) {
      throw new ConfigurationException(
          ("listen=%s is not a loopback address, so the node requires credentials; run"
                  + " `ridethrough credentials create` and pass --credentials")
              .formatted(listen));
    }
  }

  /** Returns the base URL of the node's HTTP server. */
  public String getUrl() {
    return (credentials == null ? "http://" : "https://") + advertise;
  }
}
