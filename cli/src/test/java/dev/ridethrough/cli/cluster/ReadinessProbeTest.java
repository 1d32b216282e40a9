package dev.ridethrough.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ReadinessProbeTest {
  private static final String HOST = LaunchSettings.LOOPBACK_HOST;

  @Test
  void probesAllNodesConcurrently() throws Exception {
    HttpServer server = startServer(3);
    LaunchSettings settings = new LaunchSettings(HOST, HOST, null, null, null, Map.of(), null);
    String url = settings.formatUrl(server.getAddress().getPort());
    List<NodeEntry> nodes =
        Stream.of("first", "unready", "last")
            .map(id -> new NodeEntry(id, NodeRole.WORKER, "rack-0", null, url + "/" + id, id))
            .toList();
    ClusterDescriptor cluster = new ClusterDescriptor("", nodes, List.of(), "", 0, settings);
    try (ReadinessProbe probe = new ReadinessProbe(cluster, Duration.ofSeconds(30))) {
      assertThat(probe.listReadyNodes(nodes)).map(NodeEntry::id).containsExactly("first", "last");
    } finally {
      server.stop(0);
    }
  }

  /** The server answers no request until {@code requestCount} have arrived. */
  private static HttpServer startServer(int requestCount) throws IOException {
    List<HttpExchange> exchanges = new ArrayList<>();
    HttpServer server = HttpServer.create(new InetSocketAddress(HOST, 0), 0);
    server.createContext(
        "/",
        exchange -> {
          exchanges.add(exchange);
          if (exchanges.size() == requestCount) {
            for (HttpExchange pending : exchanges) {
              boolean isReady = !pending.getRequestURI().getPath().startsWith("/unready");
              pending.sendResponseHeaders(isReady ? 200 : 503, -1);
            }
          }
        });
    server.start();
    return server;
  }
}
