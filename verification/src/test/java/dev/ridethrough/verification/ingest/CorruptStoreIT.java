package dev.ridethrough.verification.ingest;

import static dev.ridethrough.verification.ingest.CountingJob.HISTORY_MILLIS;
import static dev.ridethrough.verification.ingest.CountingJob.WINDOW_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.verification.Waits;
import dev.ridethrough.verification.cluster.BrokerProbe;
import dev.ridethrough.verification.cluster.ClusterOptions;
import dev.ridethrough.verification.cluster.Directories;
import dev.ridethrough.verification.cluster.LocalCluster;
import dev.ridethrough.verification.cluster.Node;
import dev.ridethrough.verification.cluster.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** In the block stores, the input of an open window is corrupted, and a new worker reads it. */
class CorruptStoreIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final int REQUEST_COUNT = 20;
  private static final int ROWS_PER_REQUEST = 10_000;

  /** Shorter than a block, so that each has a flipped bit. */
  private static final int PAYLOAD_STRIDE_BYTES = 4_099;

  /** Shorter than a marker, so that each marker and header has a flipped bit. */
  private static final int HEADER_STRIDE_BYTES = 7;

  @Test
  void countsEveryRowWhenOnlyARepairedReplicaIsIntact() throws IOException {
    try (LocalCluster cluster = LocalCluster.startCluster(ClusterOptions.ofSize(1, 3, 1, 3))) {
      CountingJob job =
          CountingJob.submitJob(
              cluster.getGateway(0), "corrupt", "partitions: 1", "producer_timeout: 10m");
      for (int sequence = 0; sequence < REQUEST_COUNT; sequence++) {
        sendRows(job, sequence);
      }
      cluster.killNodes(cluster.listNodes(Role.WORKER));
      List<Node> brokers = cluster.listNodes(Role.BROKER);

      // The refilled broker then has the only intact copy of each block.
      Node refilled = brokers.getLast();
      waitForReplication(cluster);
      restartBrokers(cluster);
      cluster.killNode(refilled.id());
      Directories.deleteTree(refilled.dataDirectory().resolve("blocks"));
      cluster.startNode(refilled.id());
      waitForReplication(cluster);
      List<Node> damaged = brokers.subList(0, 2);
      cluster.killNodes(damaged);
      flipBitsInSegments(damaged.getFirst(), PAYLOAD_STRIDE_BYTES);
      flipBitsInSegments(damaged.getLast(), HEADER_STRIDE_BYTES);
      cluster.startAllNodes();

      Waits.waitUntil(
          "the close",
          TIMEOUT,
          () ->
              job.gateway().postWatermark(job.name(), HISTORY_MILLIS + WINDOW_MILLIS).status()
                  == 200);
      assertThat(job.waitForRowCount(HISTORY_MILLIS)).isEqualTo(REQUEST_COUNT * ROWS_PER_REQUEST);
      for (Node broker : damaged) {
        Waits.waitUntil(
            "the repair of " + broker.id(),
            TIMEOUT,
            () ->
                cluster.getClient(broker).sumMetric("ridethrough_broker_repaired_entries_total")
                    >= REQUEST_COUNT);
      }
    }
  }

  /** An append needs only two stores, but a restarted store is ready only with all entries. */
  private static void restartBrokers(LocalCluster cluster) {
    cluster.killNodes(cluster.listNodes(Role.BROKER));
    cluster.startNodes(cluster.listNodes(Role.BROKER));
    waitForReplication(cluster);
  }

  private static void waitForReplication(LocalCluster cluster) {
    Waits.waitUntil("full replication", TIMEOUT, new BrokerProbe(cluster)::isFullyReplicated);
  }

  private static void sendRows(CountingJob job, int sequence) {
    String body =
        new Random(sequence)
            .longs(ROWS_PER_REQUEST)
            .mapToObj(id -> id + "," + HISTORY_MILLIS + ",1\n")
            .collect(Collectors.joining("", CountingJob.CSV_HEADER, ""));
    Waits.waitUntil(
        "the acknowledgement of sequence=" + sequence,
        TIMEOUT,
        () -> job.postCsv(body, CountingJob.createHeaders("producer", sequence)).status() == 200);
  }

  private static void flipBitsInSegments(Node broker, int strideBytes) throws IOException {
    try (var segments =
        Files.newDirectoryStream(broker.dataDirectory().resolve("blocks"), "*.segment")) {
      for (Path segment : segments) {
        byte[] bytes = Files.readAllBytes(segment);
        for (int index = 0; index < bytes.length; index += strideBytes) {
          bytes[index] ^= 1;
        }
        Files.write(segment, bytes);
      }
    }
  }
}
