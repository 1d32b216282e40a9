package dev.ridethrough.runtime.node;

import dev.ridethrough.runtime.config.ConfigurationException;
import dev.ridethrough.runtime.config.Endpoint;
import dev.ridethrough.runtime.security.Credentials;
import org.jspecify.annotations.Nullable;

/**
 * The settings of one node.
 *
 * @param listen where the node serves HTTP
 * @param advertise that endpoint as other machines reach it
 * @param transportPort the port for messages from other nodes, or 0 for any free port
 * @param credentials enables TLS and authentication; required off loopback
 */
public record NodeConfig(
    String id,
    String rack,
    Endpoint listen,
    Endpoint advertise,
    int transportPort,
    String bootstrapServers,
    @Nullable Credentials credentials) {

  public NodeConfig {
    checkExposure(listen, credentials);
  }

  /** Throws {@link ConfigurationException} if {@code listen} would be open to other machines. */
  public static void checkExposure(Endpoint listen, @Nullable Credentials credentials) {
    if (credentials == null && !listen.isLoopback()) {
      throw new ConfigurationException(
          ("listen=%s is not a loopback address, so the node requires credentials; run"
                  + " `ridethrough credentials create` and pass --credentials")
              .formatted(listen));
    }
  }

  /** Returns the base URL of the node's HTTP server. */
  public String getUrl() {
    return formatUrl(advertise);
  }

  /** Returns the base URL of any node of this cluster. */
  public String formatUrl(Endpoint endpoint) {
    return (credentials == null ? "http://" : "https://") + endpoint;
  }

  /** Returns the settings of one of a process's nodes, which share its HTTP endpoint. */
  public NodeConfig selectThread(int threadIndex) {
    return new NodeConfig(
        threadIndex == 0 ? id : id + "." + threadIndex,
        rack,
        listen,
        advertise,
        transportPort == 0 ? 0 : transportPort + threadIndex,
        bootstrapServers,
        credentials);
  }

  public NodeConfig withTransportPort(int port) {
    return new NodeConfig(id, rack, listen, advertise, port, bootstrapServers, credentials);
  }
}
