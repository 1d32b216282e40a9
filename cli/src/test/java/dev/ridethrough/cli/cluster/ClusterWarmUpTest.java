package dev.ridethrough.cli.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.Collections;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class ClusterWarmUpTest {
  /** The first request fails, and each later one lists one more worker. */
  @Test
  void waitsForAllNodesAndThenSkipsClusterWithJob() throws IOException, InterruptedException {
    AtomicInteger requestCount = new AtomicInteger();
    HttpServer gateway =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    gateway.createContext(
        "/v1/cluster",
        exchange -> {
          int workerCount = requestCount.getAndIncrement();
          String worker =
              "{\"role\":\"worker\",\"status\":\"active\",\"url\":\"http://127.0.0.1\"}";
          byte[] body =
              "{\"jobs\":[{}],\"nodes\":[%s]}"
                  .formatted(String.join(",", Collections.nCopies(workerCount, worker)))
                  .getBytes(UTF_8);
          exchange.sendResponseHeaders(workerCount == 0 ? 503 : 200, body.length);
          exchange.getResponseBody().write(body);
          exchange.close();
        });
    gateway.start();
    try {
      URI url = URI.create("http://127.0.0.1:" + gateway.getAddress().getPort());

      assertThat(ClusterWarmUp.warmUpCluster(url, null, 3)).isFalse();
      assertThat(requestCount).as("four polls, and the check for jobs").hasValue(5);
    } finally {
      gateway.stop(0);
    }
  }
}
