package dev.ridethrough.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ridethrough.runtime.api.ResultSource;
import dev.ridethrough.runtime.config.Endpoint;
import dev.ridethrough.runtime.node.NodeConfig;
import dev.ridethrough.runtime.security.Credentials;
import io.netty.channel.Channel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URLEncoder;
import java.nio.file.Path;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Serves a gateway's results over the PostgreSQL protocol. The gateway itself only handles TLS and
 * the login, and relays each session to its {@link QueryProcess}.
 */
public final class PostgresServer implements AutoCloseable {
  private final QueryProcess process;
  private final Channel listener;

  /**
   * Port 0 in {@code listen} is any free port. With credentials, a client needs TLS and a token.
   *
   * @param sourceOpener returns what a token may read, or throws; it may block
   */
  public PostgresServer(
      Endpoint listen,
      @Nullable Credentials credentials,
      Function<@Nullable String, ResultSource> sourceOpener,
      QueryLimits limits) {
    NodeConfig.checkExposure(listen, credentials);
    Map<UUID, ResultSource> sourcesByKey = new ConcurrentHashMap<>();
    process = new QueryProcess(sourcesByKey, limits);
    listener =
        Listener.startListener(
            NioServerSocketChannel.class,
            listen.resolveAddress(),
            credentials,
            new SessionRelay(process, sourceOpener, sourcesByKey));
  }

  /** Returns a libpq URI, with which a client verifies the server if that has credentials. */
  public static String formatUrl(Endpoint endpoint, @Nullable Path credentialsDirectory) {
    String url = "postgresql://ridethrough@%s/ridethrough".formatted(endpoint);
    if (credentialsDirectory == null) {
      return url;
    }
    String caFile = credentialsDirectory.resolve(Credentials.CA_CERTIFICATE_FILE).toString();
    return url
        + "?sslmode=verify-full&sslrootcert="
        + URLEncoder.encode(caFile, UTF_8).replace("+", "%20").replace("%2F", "/");
  }

  public int getPort() {
    return ((InetSocketAddress) listener.localAddress()).getPort();
  }

  @Override
  public void close() throws IOException {
    listener.eventLoop().shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    process.close();
  }
}
