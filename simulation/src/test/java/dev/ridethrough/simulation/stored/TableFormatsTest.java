package dev.ridethrough.simulation.stored;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.simulator.SimulatedCluster;
import dev.ridethrough.simulator.SimulatedProcess;
import dev.ridethrough.sql.ClusterSize;
import dev.ridethrough.sql.JobPlanner;
import dev.ridethrough.worker.WorkerNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.stream.LongStream;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A job with a partitioned and a copied table, whose rows change inside an open window. Never
 * change an existing sample.
 */
class TableFormatsTest {
  private static final Path DIRECTORY = Path.of("src/test/resources/stored-tables");
  private static final long START_MILLIS = SampleCluster.START_MILLIS;
  private static final int ITEMS = 0;
  private static final int SHOPS = 1;
  static final String JOB_FILE =
      SampleCluster.JOB_FILE.substring(0, SampleCluster.JOB_FILE.indexOf("queries:"))
          + """
          tables:
            items: {columns: {item: BIGINT, factor: INT, since: TIMESTAMP}, primary_key: item, valid_from: since}
            shops: {columns: {shop: VARCHAR, country: VARCHAR}, primary_key: shop}
          queries:
            totals:
              sql: >
                SELECT window_start, window_end, country, SUM(amount * factor) AS total
                FROM TABLE(TUMBLE(TABLE sales, DESCRIPTOR(ts), INTERVAL '10' SECOND)) AS s
                JOIN items ON s.item = items.item JOIN shops ON s.shop = shops.shop
                GROUP BY window_start, window_end, country
          """;

  private SampleCluster sample;

  static List<Path> listSamples() throws IOException {
    return LogSample.listSamples(DIRECTORY);
  }

  @ParameterizedTest
  @MethodSource("listSamples")
  void joinsWithTheVersionsOfSample(Path file) throws IOException {
    sample = new SampleCluster(LogSample.loadCluster(file));
    sample.cluster.getScheduler().runFor(1_000);
    sample.startWorker();
    sample.cluster.getScheduler().runFor(15_000);

    assertThat(sample.changeRows(2, SHOPS, List.of(List.of("Oslo", "Norge"))))
        .as("the stored response")
        .isEqualTo(START_MILLIS + 4);
    sample.postWindow(1);
    sample.closeWindow(1);

    assertThat(
            sample.listResults(0).stream()
                .flatMap(result -> result.groups().stream())
                .map(group -> group.key() + " " + group.rows().getFirst().values()))
        .containsExactly("[CH] [200]", "[NO] [15]", "[CH] [505]", "[Norge] [15]");
  }

  @ParameterizedTest
  @ValueSource(strings = {"records", "snapshots"})
  @EnabledIfSystemProperty(named = "samples.version", matches = "v\\d+")
  void writesSample(String name) throws IOException {
    sample = new SampleCluster(new SimulatedCluster(1));
    SimulatedProcess<WorkerNode> worker = sample.startWorker();
    sample.cluster.getScheduler().runFor(2_000);
    JobPlan plan = JobPlanner.planJob(JOB_FILE, new ClusterSize(1, 1));
    UUID jobId = sample.callGateway((node, callback) -> node.submitJob(JOB_FILE, plan, callback));
    sample.changeRows(
        0,
        ITEMS,
        List.of(List.of(1L, 2L, 0L), List.of(4L, 3L, 0L), List.of(1L, 5L, START_MILLIS + 10_000)));
    sample.changeRows(1, SHOPS, List.of(List.of("Oslo", "NO"), List.of("Zürich", "CH")));
    sample.postWindow(0);
    sample.changeRows(2, SHOPS, List.of(List.of("Oslo", "Norge")));
    if (name.equals("snapshots")) {
      sample.changeRows(
          3,
          ITEMS,
          LongStream.range(0, 6_000)
              .mapToObj(row -> List.<Object>of(100 + row % 20, 1L, 0L))
              .toList());
      sample.changeRows(4, SHOPS, Collections.nCopies(2_000, List.of("Bern", "CH")));
      sample.replaceRecordsBySnapshots(jobId);
      assertThat(
              sample.cluster.getBroker().listPartitions().stream()
                  .filter(partition -> partition.topic().contains(".table-"))
                  .map(
                      partition ->
                          sample
                              .cluster
                              .getBroker()
                              .findPartition(partition)
                              .getOffsetRange()
                              .startOffset()))
          .allMatch(offset -> offset > 0);
    }
    worker.killProcess();
    LogSample.writeSample(
        sample.cluster.getBroker(),
        DIRECTORY.resolve(System.getProperty("samples.version"), name + ".txt"));
  }
}
