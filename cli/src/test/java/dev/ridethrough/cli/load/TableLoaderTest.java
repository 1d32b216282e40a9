package dev.ridethrough.cli.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.ridethrough.client.ClientOptions;
import dev.ridethrough.client.RidethroughClient;
import dev.ridethrough.core.plan.TablePlan;
import dev.ridethrough.sql.ClusterSize;
import dev.ridethrough.sql.JobPlanner;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TableLoaderTest {
  private final List<Long> rowCounts = new CopyOnWriteArrayList<>();

  @Test
  void limitsTheValuesInARequestOfShortRowsForAWideTable(@TempDir Path directory)
      throws IOException {
    String columns =
        IntStream.range(0, 99).mapToObj(", c%d: INT"::formatted).collect(Collectors.joining());
    String tables = "tables:\n  meters: {columns: {id: BIGINT%s}, primary_key: id}\n";
    TablePlan table =
        JobPlanner.planJob(
                PreparedInputTest.JOB_FILE + tables.formatted(columns), new ClusterSize(1, 1))
            .tables()
            .getFirst();
    Path path = Files.writeString(directory.resolve("rows.ndjson"), "{\"id\":1}\n".repeat(50_000));
    HttpServer server =
        HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0, "/", this::countRows);
    server.start();
    try {
      URI url = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
      RidethroughClient client =
          new RidethroughClient(
                  new ClientOptions(List.of(url)).setRequestTimeout(Duration.ofMinutes(1)))
              .withJobId(new UUID(1, 2));

      new TableLoader(client, "job", table, false)
          .loadFiles(List.of(InputFile.fromPath(path, null)));
    } finally {
      server.stop(0);
    }

    assertThat(rowCounts).containsExactly(20_000L, 20_000L, 10_000L, 0L);
  }

  private void countRows(HttpExchange exchange) throws IOException {
    try (exchange) {
      rowCounts.add(new String(exchange.getRequestBody().readAllBytes(), UTF_8).lines().count());
      exchange.sendResponseHeaders(200, 0);
      exchange.getResponseBody().write("{}".getBytes(UTF_8));
    }
  }
}
