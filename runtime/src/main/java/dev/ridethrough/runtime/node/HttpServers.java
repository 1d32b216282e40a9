package dev.ridethrough.runtime.node;

import com.sun.management.UnixOperatingSystemMXBean;
import dev.ridethrough.runtime.config.ConfigurationException;
import dev.ridethrough.runtime.security.Credentials;
import io.helidon.common.tls.Tls;
import io.helidon.webserver.WebServer;
import io.helidon.webserver.WebServerConfig;
import java.lang.management.ManagementFactory;
import java.util.function.Consumer;

/** Starts a node's HTTP server on its listen address, with TLS if it has credentials. */
public final class HttpServers {
  /** Linux would otherwise buffer 4 MiB outside the heap for each client that stops reading. */
  public static final int SEND_BUFFER_BYTES = 32 << 10;

  /** Holds a connection of each producer. A client whose SYN is dropped waits for up to 32 s. */
  private static final int ACCEPT_QUEUE_LENGTH = 4_096;

  private HttpServers() {}

  /**
   * Returns how many connections a server may accept. Helidon stops listening for good when the
   * process has no file descriptor left, and the node needs some for its peers and files.
   */
  public static int getConnectionLimit() {
    return ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system
        ? Math.clamp(system.getMaxFileDescriptorCount() / 4 * 3, 1, Integer.MAX_VALUE)
        : Integer.MAX_VALUE;
  }

  /** Returns once the server is listening. {@code customizer} adds the routes. */
  public static WebServer startServer(
      NodeConfig config, Consumer<WebServerConfig.Builder> customizer) {
    WebServerConfig.Builder builder =
        WebServer.builder()
            .address(config.listen().resolveAddress().getAddress())
            .port(config.listen().port())
            .maxTcpConnections(getConnectionLimit())
            .backlog(ACCEPT_QUEUE_LENGTH)
            // With Nagle's algorithm, a chunked response waits 40 ms for a delayed acknowledgement.
            .connectionOptions(
                options -> options.tcpNoDelay(true).socketSendBufferSize(SEND_BUFFER_BYTES))
            // The node's own hook drains it first, and needs the server until then.
            .shutdownHook(false);
    Credentials credentials = config.credentials();
    if (credentials != null) {
      builder.tls(Tls.builder().sslContext(credentials.getSslContext()).build());
    }
    customizer.accept(builder);
    WebServer server = builder.build().start();
    if (!server.isRunning()) {
      throw new ConfigurationException("cannot listen on %s".formatted(config.listen()));
    }
    return server;
  }
}
