package dev.ridethrough.broker.ordered;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.log.LogCursor;
import dev.ridethrough.core.log.LogRecord;
import dev.ridethrough.core.node.Log;
import dev.ridethrough.simulator.SimulatedDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Starts a voter on the files of an earlier version. Never edit a sample; add one. */
class StoredVoterTest {
  /** The sample has a snapshot, later entries, a chunk and a payload. Values are all zeros. */
  @ParameterizedTest
  @ValueSource(strings = {"v1", "v1-final", "v2", "v2-final", "v3", "v4", "v4-final"})
  void opensSample(String version) throws IOException {
    OrderedCluster cluster = new OrderedCluster(1, 1);
    startOnSample(cluster, version);
    OrderedClient client =
        cluster.startClient("client0", new TopicHistory("unused")).getAgent().client;

    assertThat(cluster.<List<String>>awaitCall(client::listTopics))
        .containsExactly("results", "job.input", "copy");
    assertThat(client.getMetadata().findTopic("job.input").orElseThrow().trimTimeMillis())
        .isEqualTo(77);
    assertThat(
            cluster.<Log.OffsetRange>awaitCall(
                callback -> client.getOffsetRange("results", callback)))
        .isEqualTo(new Log.OffsetRange(5, 1_100));
    LogCursor cursor = client.openCursor("results", 0);
    for (int offset = 5; offset < 1_100; offset++) {
      assertThat(cluster.awaitRecord(cursor).value())
          .isEqualTo(new byte[offset % 350 == 0 ? 40_000 : offset]);
    }
    assertThat(cluster.awaitRecord(client.openCursor("copy", 0)))
        .extracting(LogRecord::offset, LogRecord::timestampMillis)
        .containsExactly(9L, 123L);
  }

  /** Nothing tells whether such a log is merely old, or one that a restore has discarded. */
  @Test
  void replacesALogWithoutTermIdsBesideAnUpgradedCluster() throws IOException {
    OrderedCluster cluster = new OrderedCluster(1, 1);
    startOnSample(cluster, "v1-final");
    cluster.waitUntilHealthy();
    cluster.prepareGrowth(3);
    cluster.addBroker();
    cluster.addBroker();
    cluster.waitUntilHealthy();
    cluster.scheduler.runFor(2_000);

    OrderedCluster.Machine machine = cluster.machines.getFirst();
    cluster.rackDelayMillis = 20;
    startOnSample(cluster, "v1-final");
    cluster.waitUntil("the sample's log", () -> machine.getStatus().commitIndex() > 0);
    cluster.waitUntil("an empty log", () -> machine.getStatus().commitIndex() == 0);
    cluster.waitUntilHealthy();
  }

  private static void startOnSample(OrderedCluster cluster, String version) throws IOException {
    OrderedCluster.Machine machine = cluster.machines.getFirst();
    cluster.cutPower(machine);
    machine.disk = new SimulatedDisk(cluster.scheduler);
    try (ZipInputStream zip =
        new ZipInputStream(
            StoredVoterTest.class.getResourceAsStream("/voter-disk-" + version + ".zip"))) {
      for (ZipEntry entry = zip.getNextEntry(); entry != null; entry = zip.getNextEntry()) {
        machine.disk.writeBytes(entry.getName(), 0, ByteBuffer.wrap(zip.readAllBytes()));
      }
    }
    cluster.startBroker(machine);
  }
}
