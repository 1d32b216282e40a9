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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Starts a voter on the files of an earlier version. Never edit a sample; add one. */
class StoredVoterTest {
  /** The sample has a snapshot, later entries, a chunk and a payload. Values are all zeros. */
  @ParameterizedTest
  @ValueSource(strings = {"v1", "v1-final", "v2", "v2-final", "v3", "v4"})
  void opensSample(String version) throws IOException {
    OrderedCluster cluster = new OrderedCluster(1, 1);
    OrderedCluster.Machine machine = cluster.getLeader();
    cluster.cutPower(machine);
    machine.disk = new SimulatedDisk(cluster.scheduler);
    try (ZipInputStream zip =
        new ZipInputStream(getClass().getResourceAsStream("/voter-disk-" + version + ".zip"))) {
      for (ZipEntry entry = zip.getNextEntry(); entry != null; entry = zip.getNextEntry()) {
        machine.disk.writeBytes(entry.getName(), 0, ByteBuffer.wrap(zip.readAllBytes()));
      }
    }
    cluster.startBroker(machine);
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
}
