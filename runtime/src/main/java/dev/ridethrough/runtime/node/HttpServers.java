package dev.ridethrough.runtime.node;

import dev.ridethrough.runtime.config.ConfigurationException;
import dev.ridethrough.runtime.config.NodeConfig;
import dev.ridethrough.runtime.security.Credentials;
import io.helidon.common.tls.Tls;
import io.helidon.webserver.WebServer;
import io.helidon.webserver.WebServerConfig;
import java.util.function.Consumer;

/** Starts a node's HTTP server on its listen address, with TLS if it has credentials. */
public final class HttpServers {
  /** Linux would otherwise buffer 4 MiB outside the heap for each client that stops reading. */
  private static final int SEND_BUFFER_BYTES = 256 << 10;

  private HttpServers() {}

  /** Returns once the server is listening. {@code customizer} adds the routes. */
  public static WebServer startServer(
      NodeConfig config, Consumer<WebServerConfig.Builder> customizer) {
    WebServerConfig.Builder builder =
        WebServer.builder()
            .address(config.listen().resolveAddress().getAddress())
            .port(config.listen().port())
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
